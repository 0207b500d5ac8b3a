package milvusapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A transport selects the database of a call, and qualifies the names in its request once. The methods of Server and
// the Backend then see only the directory's names, and responses remove the prefix.

// DatabaseHeader is the gRPC metadata that selects a database.
const DatabaseHeader = "dbname"

// qualifiedFields are the fields of requests that name a collection or an alias of the selected database.
var qualifiedFields = []protoreflect.Name{"collection_name", "collectionName", "collection_names", "alias", "oldName"}

type databaseKey struct{}

// getDatabase returns the selected database, which is empty for the default one.
func getDatabase(ctx context.Context) string {
	database, _ := ctx.Value(databaseKey{}).(string)
	return database
}

// GetDatabaseHeader returns the database that the metadata of a gRPC call names. It is empty for the default one.
func GetDatabaseHeader(ctx context.Context) string {
	return parseDatabaseHeader(metadata.ValueFromIncomingContext(ctx, DatabaseHeader))
}

// parseDatabaseHeader returns a name that no database has if the values differ.
func parseDatabaseHeader(values []string) string {
	if len(values) > 1 {
		values = slices.Compact(slices.Clone(values))
	}
	return catalog.ParseDatabaseName(strings.Join(values, ","))
}

// IsClusterMethod reports whether method works in any selected database, and has no names to qualify.
func IsClusterMethod(method string) bool { return clusterMethods[method] }

// SelectDatabase returns the context of an authorized call of method within the named database. It fails unless the
// caller has the method's privilege there, and the database has recently existed.
func (s *Server) SelectDatabase(ctx context.Context, method, name string) (context.Context, error) {
	database := catalog.ParseDatabaseName(name)
	if database != getDatabase(ctx) {
		ctx = context.WithValue(ctx, databaseKey{}, database)
	}
	if IsClusterMethod(method) {
		return ctx, nil
	}
	err := access.CheckDatabase(ctx, database)
	if err == nil && database != "" && s.backend.GetRouting().GetDatabases()[database] == nil {
		_, err = s.findDatabase(ctx, database)
	}
	return ctx, err
}

// QualifyName returns the directory's form of the name of a collection or an alias in the selected database.
func (s *Server) QualifyName(ctx context.Context, name string) (string, error) {
	if database := getDatabase(ctx); database != "" || !strings.Contains(name, ".") {
		return catalog.QualifyName(database, name), nil
	}
	if database := catalog.FindDatabase(s.backend.GetRouting().GetDatabases(), name); database != "" {
		return "", newInvalidError("the name %.255q has a period; select the database %q instead", name, database)
	}
	return name, nil
}

// getLocalName reverses QualifyName.
func getLocalName(ctx context.Context, name string) string {
	return catalog.UnqualifyName(getDatabase(ctx), name)
}

// qualifyRequest selects the database of a gRPC call, and replaces the names in request.
func (s *Server) qualifyRequest(ctx context.Context, method string, request proto.Message) (context.Context, error) {
	name := GetDatabaseHeader(ctx)
	if named, hasName := request.(interface{ GetDbName() string }); hasName {
		name = cmp.Or(named.GetDbName(), name)
	}
	ctx, err := s.SelectDatabase(ctx, method, name)
	if err != nil || IsClusterMethod(method) {
		return ctx, err
	}
	qualifyValue := func(value protoreflect.Value) protoreflect.Value {
		qualified, nameError := s.QualifyName(ctx, value.String())
		err = cmp.Or(err, nameError)
		return protoreflect.ValueOfString(qualified)
	}
	message := request.ProtoReflect()
	for _, fieldName := range qualifiedFields {
		switch field := message.Descriptor().Fields().ByName(fieldName); {
		case field == nil || !message.Has(field):
		case field.IsList():
			for list, index := message.Get(field).List(), 0; index < list.Len(); index++ {
				list.Set(index, qualifyValue(list.Get(index)))
			}
		default:
			message.Set(field, qualifyValue(message.Get(field)))
		}
	}
	return ctx, err
}

// findRenameTarget returns the name that a rename gives, which can be in another database.
func (s *Server) findRenameTarget(
	ctx context.Context,
	request *milvuspb.RenameCollectionRequest,
) (access.Scope, error) {
	ctx, err := s.SelectDatabase(ctx, "RenameCollection", cmp.Or(request.GetNewDBName(), getDatabase(ctx)))
	return access.Scope{Database: getDatabase(ctx), Collection: request.GetNewName()},
		cmp.Or(err, checkName("collection", request.GetNewName()))
}
