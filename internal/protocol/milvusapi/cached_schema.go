package milvusapi

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/storage/catalog"
)

// An SDK builds some requests from a cached schema, and sends no schema timestamp with them. These checks refuse
// such a request if the schema of an earlier collection of its name would have produced it too.

// maxSchemaRefreshCount bounds schemaRefreshes. A forgotten client refreshes its schema once more.
const maxSchemaRefreshCount = 16384

// getClientIdentifier returns the value that an SDK has received from Connect, or 0 for any other client.
func getClientIdentifier(ctx context.Context) int64 {
	identifier, _ := strconv.ParseInt(getHeader(ctx, "identifier"), 10, 64)
	return identifier
}

// keyListPattern matches one list of numbers or strings.
var keyListPattern = regexp.MustCompile(`(?s)^\[(?:[^]"']|"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*')*]$`)

// checkKeyFilter refuses the filter that an SDK builds from a list of keys, if it names the key of an earlier
// collection. That name would select other rows.
func checkKeyFilter(ctx context.Context, collection *Collection, text string) error {
	name := GetRequestedName(collection)
	for _, keyName := range catalog.ListPreviousKeys(collection.GetCollection(), name) {
		list, hasKey := strings.CutPrefix(text, keyName+" in ")
		if hasKey && keyListPattern.MatchString(list) && getHeader(ctx, "user-agent") != "" {
			return NewError(ErrSchemaMismatch, "%q was the primary key of an earlier collection named %q. Restart the "+
				"client to clear its schema cache, or put the filter in parentheses if it is intended", keyName, name)
		}
	}
	return nil
}

// schemaUse is one client's use of a collection under one name.
type schemaUse struct {
	clientIdentifier, collectionID int64
	name                           string
}

func newSchemaUse(ctx context.Context, collection *Collection) schemaUse {
	return schemaUse{getClientIdentifier(ctx), getCollectionID(collection), GetRequestedName(collection)}
}

// schemaRefreshes tracks the Go clients that have been told to refresh a schema. The zero value is empty.
type schemaRefreshes struct {
	mutex sync.Mutex
	// isRefreshed is false after a refusal, and true once DescribeCollection has followed it.
	isRefreshed map[schemaUse]bool
}

// checkOmittedFields refuses a row-based write of the Go client that omits a field which an earlier collection
// lacked, since that client discards the values of unknown fields. The client then describes the collection and
// builds the request again, and its omissions are accepted from then on.
func (r *schemaRefreshes) checkOmittedFields(ctx context.Context, collection *Collection, request putRequest) error {
	addedNames := catalog.ListAddedFields(collection.GetCollection(), GetRequestedName(collection))
	omittedNames := slices.DeleteFunc(addedNames, func(name string) bool {
		hasName := func(data *schemapb.FieldData) bool { return data.GetFieldName() == name }
		return slices.ContainsFunc(request.GetFieldsData(), hasName)
	})
	if len(omittedNames) == 0 || request.GetSchemaTimestamp() != 0 {
		return nil
	}
	use := newSchemaUse(ctx, collection)
	if use.clientIdentifier == 0 || !strings.Contains(getHeader(ctx, "user-agent"), "grpc-go") {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRefreshed[use] {
		return nil
	}
	if r.isRefreshed == nil || len(r.isRefreshed) >= maxSchemaRefreshCount {
		r.isRefreshed = map[schemaUse]bool{}
	}
	r.isRefreshed[use] = false
	return NewError(ErrSchemaMismatch, "the request omits the fields %q, which an earlier collection named %q lacked; "+
		"describe the collection and repeat the call", omittedNames, use.name)
}

// recordDescription is called when a client has described collection.
func (r *schemaRefreshes) recordDescription(ctx context.Context, collection *Collection) {
	use := newSchemaUse(ctx, collection)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, wasRefused := r.isRefreshed[use]; wasRefused {
		r.isRefreshed[use] = true
	}
}
