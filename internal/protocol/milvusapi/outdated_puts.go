package milvusapi

import (
	"context"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/schema"
)

// After ErrSchemaMismatch, an SDK reloads its schema and builds the call again, but only once. If another field has been
// added meanwhile, the proxy adapts the second request to the current schema itself.

// outdatedPut is a request that was built before a field was added to its collection.
type outdatedPut struct {
	request    putRequest
	collection *Collection
	// hasMaskedKey is set if such a field has the name of one of its dynamic keys.
	hasMaskedKey bool
}

// checkSchemaTimestamp returns ErrSchemaMismatch if the client must reload its schema and build the request again.
// Otherwise it returns the request to write.
func (s *Server) checkSchemaTimestamp(
	ctx context.Context, collection *Collection, request putRequest,
) (putRequest, error) {
	timestamp := request.GetSchemaTimestamp()
	if timestamp == getSchemaTimestamp(collection) {
		return request, nil
	}
	if s.isLookup() {
		// The first attempt can have been adapted. If that fails, the rows are invalid for this schema.
		adapted, _ := moveMaskedValues(getSchema(collection), request)
		return adapted, nil
	}
	if timestamp != 0 && findEarlierSchema(collection, timestamp) == nil {
		return nil, NewError(ErrSchemaMismatch, "the request was built for another collection named %q",
			request.GetCollectionName())
	}
	hasMaskedKey := findAddedFieldAsKey(getSchema(collection), request.GetFieldsData()) != nil
	// pymilvus reloads its schema if a row has an unknown field.
	if !hasMaskedKey && (timestamp == 0 || strings.Contains(getHeader(ctx, userAgentHeader), "grpc-python")) {
		return request, nil
	}
	if s.call.adaptsRows {
		if adapted, isAdapted := moveMaskedValues(getSchema(collection), request); isAdapted {
			return adapted, nil
		}
	}
	s.call.outdatedPut = &outdatedPut{request, collection, hasMaskedKey}
	return nil, NewError(ErrSchemaMismatch, "a field was added to collection %q after the request was built",
		request.GetCollectionName())
}

// hasEveryValue is false if the SDK may have discarded the values of the fields that its schema lacks.
func (p *outdatedPut) hasEveryValue(ctx context.Context) bool {
	return schema.FindDynamicField(getSchema(p.collection)) != nil || isNodeSDK(getHeader(ctx, userAgentHeader))
}

// recordMismatch reports whether the connection has had ErrSchemaMismatch for the same rows and an earlier schema.
func (p *outdatedPut) recordMismatch(ctx context.Context) (isRebuilt bool) {
	if !canConfirmDelivery(ctx) {
		return false
	}
	// An SDK encodes the keys and the vectors alike for any schema, but in any order of fields.
	hash := uint64(getCollectionID(p.collection))
	for _, data := range p.request.GetFieldsData() {
		if field := findWrittenField(
			getSchema(p.collection),
			data,
		); field.GetPrimaryKey() ||
			schema.IsSearchable(field) {
			encoded, _ := proto.Marshal(data) // It has been decoded.
			hash += xxhash.Sum64(encoded)
		}
	}
	return getConnectionHistory(ctx).recordMismatch(hash, p.request.GetSchemaTimestamp())
}
