package milvusapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/transport/precondition"
)

var errEqualEarlierSchemaWrite = NewError(ErrOutcomeUnknown, "this call wrote nothing, because it may be the resend "+
	"of an equal write that was applied before a field was added; to apply it again, repeat it with the same client")

// AddCollectionField appends a nullable field without rewriting a row. It succeeds also if an equal field has been
// added, since SDKs retry it.
func (s *Server) AddCollectionField(
	ctx context.Context, request *milvuspb.AddCollectionFieldRequest,
) (*commonpb.Status, error) {
	for attemptCount := 1; ; attemptCount++ {
		status, err := s.attemptFieldAddition(ctx, request)
		if !errors.Is(err, ErrConcurrentChange) || attemptCount == maxAlterAttempts {
			return status, err
		}
	}
}

func (s *Server) attemptFieldAddition(
	ctx context.Context, request *milvuspb.AddCollectionFieldRequest,
) (*commonpb.Status, error) {
	collection, err := s.findByNameOrID(ctx, request.GetCollectionName(), request.GetCollectionID())
	if err != nil {
		return nil, err
	}
	source := &schemapb.FieldSchema{}
	if err := proto.Unmarshal(request.GetSchema(), source); err != nil {
		return nil, newInvalidError("schema: %v", err)
	}
	field, err := decodeAddedField(source)
	if err != nil {
		return nil, fmt.Errorf("field %.255q: %w", source.GetName(), err)
	}
	change := &seguepb.AlterCollectionRequest{
		CollectionId: collection.GetCollection().GetId(), Attributes: map[string][]byte{},
		SchemaChange: &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}},
	}
	if reviseAddedField(change.Attributes, collection, field, source); len(change.Attributes) > 0 {
		// The attribute must not revise an equal field that an earlier release has added since.
		revision := collection.GetCollection().GetHeader().GetRevision()
		ctx = precondition.AppendValue(ctx, precondition.RecordRevisionKey, revision)
	}
	err = addFieldSettings(change.Attributes, &schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{source}},
		&seguepb.Schema{Fields: []*seguepb.Field{field}})
	if err != nil {
		return nil, err
	}
	return s.alterSchema(ctx, "adding a field", change)
}

// alterSchema stores change. If that has a SchemaChange, subject describes it in the refusal of an earlier generation.
func (s *Server) alterSchema(
	ctx context.Context, subject string, change *seguepb.AlterCollectionRequest,
) (*commonpb.Status, error) {
	if change.GetSchemaChange() != nil {
		if err := s.backend.RequireGeneration(ctx, schema.ChangeGeneration); err != nil {
			return nil, fmt.Errorf("%s: %w", subject, err)
		}
	}
	return toStatus(s.backend.AlterCollection(ctx, change))
}

func decodeAddedField(source *schemapb.FieldSchema) (*seguepb.Field, error) {
	if err := errors.Join(checkKnownFields(source), CheckNewFieldName(source.GetName())); err != nil {
		return nil, err
	}
	if dataType, _ := decodeType(source.GetDataType()); schema.IsSearchable(&seguepb.Field{Type: dataType}) {
		return nil, newUnsupportedError("adding a vector field to an existing collection")
	}
	field, err := decodeField(source)
	if err != nil {
		return nil, err
	}
	field.Dynamic = source.GetIsDynamic()
	return field, decodeFieldAnalyzer(field, source, false)
}

// listAddedFields returns the added fields that clients see, the oldest first.
func listAddedFields(collectionSchema *seguepb.Schema) (fields []*seguepb.Field) {
	for _, field := range collectionSchema.GetFields() {
		if schema.IsAdded(field) && !schema.IsHidden(field) {
			fields = append(fields, field)
		}
	}
	return fields
}

// getSchemaTimestamp differs between collections and increases with each added field, so a client with an outdated
// schema of a name gets ErrSchemaMismatch.
func getSchemaTimestamp(collection *Collection) uint64 {
	stored := collection.GetCollection()
	changeUnixMs := stored.GetCreatedUnixMs()
	for _, field := range listAddedFields(stored.GetSchema()) {
		changeUnixMs = max(changeUnixMs, field.GetAddedUnixMs())
	}
	return makeTimestamp(changeUnixMs) | stored.GetId()%(1<<logicalBits)
}

// removeFieldsFrom returns collection as clients saw it before field was added.
func removeFieldsFrom(collection *Collection, field *seguepb.Field) *Collection {
	earlier := proto.CloneOf(collection)
	getSchema(earlier).Fields = slices.DeleteFunc(getSchema(earlier).Fields, func(other *seguepb.Field) bool {
		return other.GetId() >= field.GetId() && !schema.IsHidden(other)
	})
	return earlier
}

// findEarlierSchema returns the earlier form of collection that has timestamp, or nil.
func findEarlierSchema(collection *Collection, timestamp uint64) *Collection {
	for _, field := range slices.Backward(listAddedFields(getSchema(collection))) {
		if earlier := removeFieldsFrom(collection, field); getSchemaTimestamp(earlier) == timestamp {
			return earlier
		}
	}
	return nil
}

// findDynamicColumn returns the index of the dynamic field's column in fieldsData, or -1.
func findDynamicColumn(collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData) int {
	return slices.IndexFunc(fieldsData, func(data *schemapb.FieldData) bool {
		return findWrittenField(collectionSchema, data).GetDynamic()
	})
}

// findAddedFieldAsKey returns the oldest added field whose name is a dynamic key of fieldsData, or nil.
func findAddedFieldAsKey(collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData) *seguepb.Field {
	fields := listAddedFields(collectionSchema)
	if len(fields) == 0 {
		return nil
	}
	index := findDynamicColumn(collectionSchema, fieldsData)
	if index < 0 {
		return nil
	}
	var oldest *seguepb.Field
	for _, object := range fieldsData[index].GetScalars().GetJsonData().GetData() {
		for key := range gjson.ParseBytes(object).ForEach {
			hasName := func(field *seguepb.Field) bool { return field.GetName() == key.Str }
			if match := slices.IndexFunc(fields, hasName); match >= 0 {
				oldest, fields = fields[match], fields[:match]
			}
		}
	}
	return oldest
}

// listRecentlyMaskingFields returns, the newest first, the added fields that can have been dynamic keys in the first
// attempt of a resend.
func listRecentlyMaskingFields(collectionSchema *seguepb.Schema) []*seguepb.Field {
	if collectionSchema.GetEpoch() == 0 || schema.FindDynamicField(collectionSchema) == nil {
		return nil
	}
	return listRecentlyAddedFields(collectionSchema)
}

// listRecentlyAddedFields returns, the newest first, the fields that the first attempt of a resend can precede.
func listRecentlyAddedFields(collectionSchema *seguepb.Schema) (fields []*seguepb.Field) {
	for _, field := range slices.Backward(listAddedFields(collectionSchema)) {
		if time.Since(time.UnixMilli(field.GetAddedUnixMs())) > contentHashPeriod {
			break
		}
		fields = append(fields, field)
	}
	return fields
}

// findRebuiltPut fails for a resend whose first attempt had the values of a recently added field as dynamic keys. An SDK
// builds such a resend if another thread has reloaded the schema.
func (s *Server) findRebuiltPut(
	ctx context.Context, backend ResendBackend, request *WriteRequest, fingerprint string,
) error {
	collection, hasValues := request.Collection, false
	for _, field := range listRecentlyMaskingFields(getSchema(collection)) {
		values := request.Rows.Find(field.GetId())
		if hasValues = hasValues ||
			values != nil && (request.MergeRows != nil || !isPadding(field, values)); !hasValues {
			continue
		}
		err := s.checkFingerprint(
			ctx,
			backend,
			removeFieldsFrom(collection, field),
			GetRequestedName(collection),
			"",
			fingerprint,
		)
		if errors.Is(err, errEqualFormerWrite) {
			return errEqualEarlierSchemaWrite
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isPadding reports whether each row has the value that field has in a row which omits it.
func isPadding(field *seguepb.Field, values *column.Column) bool {
	for row := range values.Len() {
		if !schema.IsPaddingValue(field, values.Bytes(row), values.IsNull(row)) {
			return false
		}
	}
	return true
}
