package coordinator

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Every proxy and log owner receives the databases after each change of the directory.
const (
	maxDatabaseCount = 4096
	maxDatabaseBytes = 2048
)

// ChangeDatabase implements seguepb.CoordinatorServer.
func (c *coordinator) ChangeDatabase(
	ctx context.Context, request *seguepb.ChangeDatabaseRequest,
) (*seguepb.CatalogChange, error) {
	return callEditor(ctx, c, (*catalogEditor).changeDatabase, request)
}

func (e *catalogEditor) changeDatabase(ctx context.Context, request *seguepb.ChangeDatabaseRequest) (uint64, error) {
	name := request.GetName()
	if name == catalog.DefaultDatabase || strings.Contains(name, ".") ||
		!catalog.CollectionNamePattern.MatchString(name) {
		return 0, newInvalidError("the database name is %.255q, expected an identifier other than %q",
			name, catalog.DefaultDatabase)
	}
	if err := e.requireGeneration(ctx, catalog.DatabaseGeneration, "a database"); err != nil {
		return 0, err
	}
	// Calls on this name are ordered like those on a collection, none of which can have it.
	target := callTarget{name: name + "."}
	return 0, e.changeNames(ctx, target, func(ctx context.Context) error {
		mutate := func(directory *seguepb.Directory) error { return applyDatabaseChange(directory, request) }
		switch err := mutate(proto.CloneOf(e.mirror.GetDirectory())); {
		case err == nil:
			if err := e.calls.checkRepetition(ctx, target.name); err != nil {
				return err
			}
			if err := e.history.checkResend(ctx, 0); err != nil {
				return err
			}
		case !errors.Is(err, catalog.ErrUnchanged):
			return err
		}
		if err := e.history.recordCall(ctx, 0, target.name); err != nil {
			return err
		}
		_, err := e.mirror.UpdateDirectory(ctx, mutate)
		return err
	})
}

// applyDatabaseChange runs within the swap, because a restore names its collection without the editor's slot.
func applyDatabaseChange(directory *seguepb.Directory, request *seguepb.ChangeDatabaseRequest) error {
	name, database := request.GetName(), directory.GetDatabases()[request.GetName()]
	switch request.GetChange() {
	case seguepb.DatabaseChange_DATABASE_CHANGE_CREATE:
		return addDatabase(directory, request)
	case seguepb.DatabaseChange_DATABASE_CHANGE_DROP:
		if database == nil {
			return catalog.ErrUnchanged
		}
		// Every alias of a database names one of its collections.
		if names := catalog.ListDatabaseNames(directory.GetCollections(), name); len(names) > 0 {
			return status.Errorf(codes.FailedPrecondition,
				"database %q is not empty; drop its %d collections first, such as %q",
				name, len(names), catalog.UnqualifyName(name, names[0]))
		}
		delete(directory.Databases, name)
		return nil
	}
	if database == nil {
		return catalog.NewMissingDatabaseError(name)
	}
	properties := map[string]string{}
	maps.Copy(properties, database.GetProperties())
	for _, key := range request.GetRemovedProperties() {
		delete(properties, key)
	}
	if maps.Copy(properties, request.GetProperties()); maps.Equal(properties, database.GetProperties()) {
		return catalog.ErrUnchanged
	}
	database.Properties = properties
	return checkDatabaseSize(database)
}

// addDatabase accepts a repeated creation, since SDKs retry it.
func addDatabase(directory *seguepb.Directory, request *seguepb.ChangeDatabaseRequest) error {
	name := request.GetName()
	if existing := directory.GetDatabases()[name]; existing != nil {
		for key, value := range request.GetProperties() {
			if stored, isSet := existing.GetProperties()[key]; !isSet || stored != value {
				return status.Errorf(codes.AlreadyExists, "database %q has another value of %q", name, key)
			}
		}
		return catalog.ErrUnchanged
	}
	for _, targetIDs := range []map[string]uint64{directory.GetCollections(), directory.GetAliases()} {
		if names := catalog.ListDatabaseNames(targetIDs, name); len(names) > 0 {
			return status.Errorf(
				codes.FailedPrecondition,
				"the default database has the name %q, which would move to database %q; rename it first",
				names[0],
				name,
			)
		}
	}
	if len(directory.GetDatabases()) >= maxDatabaseCount {
		return status.Errorf(
			codes.FailedPrecondition,
			"the cluster has %d databases, which is the limit",
			maxDatabaseCount,
		)
	}
	if directory.Databases == nil {
		directory.Databases = map[string]*seguepb.Database{}
	}
	directory.LastDatabaseId = max(directory.GetLastDatabaseId(), catalog.DefaultDatabaseID) + 1
	directory.Databases[name] = &seguepb.Database{
		Id: directory.GetLastDatabaseId(), CreatedUnixMs: time.Now().UnixMilli(), Properties: request.GetProperties(),
	}
	return checkDatabaseSize(directory.Databases[name])
}

func checkDatabaseSize(database *seguepb.Database) error {
	if size := proto.Size(database); size > maxDatabaseBytes {
		return newInvalidError(
			"the properties of the database take %d bytes, and the limit is %d",
			size,
			maxDatabaseBytes,
		)
	}
	return nil
}

// checkAliasDatabase fails if the collection has moved to another database since the proxy has resolved it.
func checkAliasDatabase(directory *seguepb.Directory, request *seguepb.SetAliasRequest) error {
	name := findCollectionName(directory, request.GetCollectionId())
	prefix, _, isQualified := strings.Cut(request.GetAlias(), ".")
	if !isQualified {
		prefix = ""
	}
	if catalog.FindDatabase(directory.GetDatabases(), name) != prefix {
		return status.Errorf(codes.FailedPrecondition, "alias %q and collection %q are in different databases",
			request.GetAlias(), name)
	}
	return nil
}
