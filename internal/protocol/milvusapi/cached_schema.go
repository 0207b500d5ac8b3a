package milvusapi

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// An SDK builds some requests from a cached schema, and sends no schema timestamp with them. These checks refuse
// such a request if the schema of an earlier collection of its name would have produced it too.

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

// checkOmittedFields refuses a row-based write of the Go client that omits a field which an earlier collection
// lacked, since that client discards the values of unknown fields. The client then reloads the schema and builds the
// request again. An intended omission equals a request that was built before that reload, so it is accepted only from
// a client that has never had the earlier schema.
func (s *Server) checkOmittedFields(ctx context.Context, collection *Collection, request putRequest) error {
	name := GetRequestedName(collection)
	omittedNames := slices.DeleteFunc(
		catalog.ListAddedFields(collection.GetCollection(), name),
		func(name string) bool {
			hasName := func(data *schemapb.FieldData) bool {
				return findWrittenField(getSchema(collection), data).GetName() == name
			}
			return slices.ContainsFunc(request.GetFieldsData(), hasName)
		},
	)
	if len(omittedNames) == 0 || request.GetSchemaTimestamp() != 0 || s.isLookup() {
		return nil
	}
	// After a reload, the client would discard the values that ConvertRows refuses.
	isRemoved := func(data *schemapb.FieldData) bool { return hasUndeclaredValue(getSchema(collection), data) }
	if schema.FindDynamicField(getSchema(collection)) == nil &&
		slices.ContainsFunc(request.GetFieldsData(), isRemoved) {
		return nil
	}
	revision, isFound := catalog.FindSchemaRevision(collection.GetCollection(), name)
	if !isGoSDKCall(ctx) || isFound && s.getConnectRevision(ctx) >= revision {
		return nil
	}
	return NewError(ErrSchemaMismatch, "the request omits the fields %q, which an earlier collection named %q lacked, "+
		"and the client may have cached that schema. To omit them, create a new client without DisableConn, or use a "+
		"column-based write", omittedNames, name)
}

// hasUndeclaredValue reports whether data has a field or a dynamic key that is no field of collectionSchema.
func hasUndeclaredValue(collectionSchema *seguepb.Schema, data *schemapb.FieldData) bool {
	if !data.GetIsDynamic() {
		return findWrittenField(collectionSchema, data) == nil
	}
	for _, object := range data.GetScalars().GetJsonData().GetData() {
		for key := range gjson.ParseBytes(object).ForEach {
			if schema.FindFieldByName(collectionSchema, key.Str) == nil {
				return true
			}
		}
	}
	return false
}

// isEmptyDynamicColumn reports whether data is the column that a client with a dynamic field in its cached schema
// sends for rows without dynamic keys.
func isEmptyDynamicColumn(data *schemapb.FieldData) bool {
	objects := data.GetScalars().GetJsonData().GetData()
	hasKeys := func(object []byte) bool { return string(object) != "{}" }
	return data.GetIsDynamic() && len(objects) > 0 && !slices.ContainsFunc(objects, hasKeys)
}
