package milvusapi

import (
	"bytes"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// The numbers of the fields of milvuspb.SearchRequest that differ between the searches of an application.
	filterNumber, vectorsNumber, guaranteeTimestampNumber = 5, 6, 11

	templateSlotCount = 1024
	// maxTemplateBytes is the largest encoding of a template that is cached.
	maxTemplateBytes = 1 << 10
)

// searchArguments are the fields of a search request that are not in its template.
type searchArguments struct {
	filter, placeholderGroup []byte
	guaranteeTimestamp       uint64
}

// appendDatabaseField appends the database of a call's metadata as db_name, which that of the request then overrides.
func appendDatabaseField(template []byte, headerValues []string) []byte {
	const databaseNumber = 2
	database := parseDatabaseHeader(headerValues)
	if database == "" {
		return template
	}
	return protowire.AppendString(protowire.AppendTag(template, databaseNumber, protowire.BytesType), database)
}

// splitSearchRequest appends all other fields of encoded to template. The arguments alias encoded.
func splitSearchRequest(encoded, template []byte) (_ []byte, arguments searchArguments, isValid bool) {
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return nil, arguments, false
		}
		var length int
		switch value := encoded[tagLength:]; {
		case number == filterNumber && wireType == protowire.BytesType:
			arguments.filter, length = protowire.ConsumeBytes(value)
			if !utf8.Valid(arguments.filter) {
				return nil, arguments, false
			}
		case number == vectorsNumber && wireType == protowire.BytesType:
			arguments.placeholderGroup, length = protowire.ConsumeBytes(value)
		case number == guaranteeTimestampNumber && wireType == protowire.VarintType:
			arguments.guaranteeTimestamp, length = protowire.ConsumeVarint(value)
		default:
			length = protowire.ConsumeFieldValue(number, wireType, value)
			template = append(template, encoded[:tagLength+max(length, 0)]...)
		}
		if length < 0 {
			return nil, arguments, false
		}
		encoded = encoded[tagLength+length:]
	}
	return template, arguments, true
}

// searchTemplate is a search without its arguments, decoded and checked for one state of a collection. An
// application sends few different ones. It is immutable.
type searchTemplate struct {
	encoded []byte
	request *milvuspb.SearchRequest
	// plan has no vectors and no filter.
	plan searchPlan
	// vectorPrefix precedes the vector in the placeholder_group that the SDKs send for one vector.
	vectorPrefix []byte
}

// templateCache keeps the latest template of each slot.
type templateCache struct {
	slots [templateSlotCount]atomic.Pointer[searchTemplate]
}

// findTemplate returns nil for a search that is invalid or needs more than one read, and if the backend would have
// to wait for the collection.
func (c *templateCache) findTemplate(backend InlineBackend, encoded []byte) *searchTemplate {
	slot := &c.slots[xxhash.Sum64(encoded)%templateSlotCount]
	cached := slot.Load()
	if cached != nil && bytes.Equal(cached.encoded, encoded) &&
		cached.plan.collection == backend.PeekCollection(cached.request.GetCollectionName()) {
		return cached
	}
	created := newSearchTemplate(backend, bytes.Clone(encoded))
	if created != nil && len(encoded) <= maxTemplateBytes {
		slot.Store(created)
	}
	return created
}

func newSearchTemplate(backend InlineBackend, encoded []byte) *searchTemplate {
	request := &milvuspb.SearchRequest{}
	if proto.Unmarshal(encoded, request) != nil || checkMessage(request) != nil || checkSearchFeatures(request) != nil {
		return nil
	}
	database := catalog.ParseDatabaseName(request.GetDbName())
	request.CollectionName = catalog.QualifyName(database, request.GetCollectionName())
	collection := backend.PeekCollection(request.GetCollectionName())
	if collection == nil || collection.GetDatabase() != database ||
		checkNotReleased(collection) != nil {
		return nil
	}
	t := &searchTemplate{encoded: encoded, request: request}
	if t.plan.parseSettings(collection, request) != nil {
		return nil
	}
	if t.plan.parameters.iterator.isIterator || t.plan.parameters.grouping.fieldName != "" ||
		t.plan.search.Offset > 0 || t.plan.output.hasRedundantKeys() || t.plan.output.hasMaskedKey(collection) {
		return nil
	}
	if schema.IsSparse(t.plan.search.Field) {
		return nil
	}
	vector := make([]byte, 4*t.plan.search.Field.GetDimension())
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{vector}},
	}})
	if err != nil {
		return nil
	}
	t.vectorPrefix = bytes.Clone(group[:len(group)-len(vector)])
	return t
}

// fillSearch sets search to what Server.Search would pass to its backend.
func (t *searchTemplate) fillSearch(
	reservation *Reservation, search *SearchRequest, arguments searchArguments,
) (err error) {
	*search = t.plan.search
	search.Strong = isStrongLevel(t.plan.collection, t.request, arguments.guaranteeTimestamp)
	vector, hasPrefix := bytes.CutPrefix(arguments.placeholderGroup, t.vectorPrefix)
	if hasPrefix && len(vector) == 4*int(search.Field.GetDimension()) {
		search.Vectors, err = checkQueryVectors(search.Field, column.Cast[float32](vector))
	} else {
		search.Vectors, err = decodeQueryVectors(search.Field, arguments.placeholderGroup)
	}
	if err != nil {
		return err
	}
	return t.plan.addFilter(reservation, search, string(arguments.filter), t.request.GetExprTemplateValues())
}
