package schema

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// The hidden fields.
const (
	PartitionField = seguepb.HiddenField_HIDDEN_FIELD_PARTITION
	WriteTimeField = seguepb.HiddenField_HIDDEN_FIELD_WRITE_TIME
)

const (
	// ChangeGeneration is the first generation in which a schema can change.
	ChangeGeneration = 3
	// MaxFieldCount bounds the fields of a collection, without the dynamic one and the hidden ones.
	MaxFieldCount = 64
	// MaxPartitionCount includes the default partition.
	MaxPartitionCount = 1024
	// MaxAddedDefaultBytes bounds the default of an added field, which replicas repeat for each row of a segment.
	MaxAddedDefaultBytes = 256
)

// IsAdded reports whether stored rows can lack field.
func IsAdded(field *seguepb.Field) bool { return field.GetAddedUnixMs() != 0 }

// IsHidden reports whether clients neither see nor name field.
func IsHidden(field *seguepb.Field) bool {
	return field.GetHidden() != seguepb.HiddenField_HIDDEN_FIELD_NONE
}

// FindHiddenField returns nil if the schema has never needed the field.
func FindHiddenField(schema *seguepb.Schema, kind seguepb.HiddenField) *seguepb.Field {
	if schema.GetEpoch() == 0 {
		return nil
	}
	return findFirst(schema, func(field *seguepb.Field) bool { return field.GetHidden() == kind })
}

// FindPartition returns the named partition with name, or nil.
func FindPartition(schema *seguepb.Schema, name string) *seguepb.Partition {
	for _, partition := range schema.GetPartitions() {
		if partition.GetName() == name {
			return partition
		}
	}
	return nil
}

// CountOriginalFields returns the number of fields that every stored row has.
func CountOriginalFields(schema *seguepb.Schema) int {
	if index := slices.IndexFunc(schema.GetFields(), IsAdded); index >= 0 {
		return index
	}
	return len(schema.GetFields())
}

// ListDefinedFields returns copies of the fields as the creation of an equal collection would define them.
func ListDefinedFields(schema *seguepb.Schema) (fields []*seguepb.Field) {
	for _, field := range schema.GetFields() {
		if !IsHidden(field) && !field.GetDynamic() {
			fields = append(fields, proto.CloneOf(field))
		}
	}
	if dynamic := FindDynamicField(schema); dynamic != nil {
		fields = append(fields, proto.CloneOf(dynamic))
	}
	for index, field := range fields {
		field.Id, field.AddedUnixMs = uint32(FirstFieldID+index), 0
	}
	return fields
}

// CountChanges returns a number that each change of the schema of record, and each split of a shard, increases. It is 0
// before the first. record may be nil.
func CountChanges(record *seguepb.CollectionRecord) uint64 {
	var usedIDCount int
	for _, shard := range record.GetShards() {
		usedIDCount = max(usedIDCount, int(shard.GetId())+1)
	}
	// A split uses two further IDs, and adds one shard.
	splitCount := max(usedIDCount-len(record.GetShards()), 0)
	return record.GetSchema().GetEpoch() + record.GetSchema().GetLastPartitionId() + uint64(splitCount)
}

// ApplyChange leaves a record that has the change as it is. readingsMs is that of SetTTL, with the local clock first.
func ApplyChange(record *seguepb.CollectionRecord, change *seguepb.SchemaChange, readingsMs ...int64) error {
	nowMs := readingsMs[0]
	switch typed := change.GetChange().(type) {
	case *seguepb.SchemaChange_AddedField:
		return addField(record.GetSchema(), proto.CloneOf(typed.AddedField), max(nowMs, record.GetCreatedUnixMs()+1))
	case *seguepb.SchemaChange_CreatedPartition:
		return createPartition(record.GetSchema(), typed.CreatedPartition, nowMs)
	case *seguepb.SchemaChange_DroppedPartition:
		dropPartition(record, typed.DroppedPartition)
	case *seguepb.SchemaChange_TtlSeconds:
		return SetTTL(record, typed.TtlSeconds, readingsMs...)
	}
	return nil
}

func addField(schema *seguepb.Schema, field *seguepb.Field, nowMs int64) error {
	if existing := FindFieldByName(schema, field.GetName()); existing != nil {
		field.Id, field.AddedUnixMs = existing.GetId(), existing.GetAddedUnixMs()
		if IsAdded(existing) && proto.Equal(existing, field) {
			return nil
		}
		return fmt.Errorf("the collection already has a field named %q", field.GetName())
	}
	fieldCount := len(slices.DeleteFunc(ListDefinedFields(schema), (*seguepb.Field).GetDynamic))
	switch {
	case IsSearchable(field):
		return errors.New("a vector field cannot be added to an existing collection")
	case field.GetPrimaryKey() || field.GetPartitionKey() || field.GetDynamic() || IsHidden(field):
		return errors.New("an added field cannot be a primary key, a partition key or the dynamic field")
	case !field.GetNullable():
		return errors.New("an added field must be nullable")
	case len(field.GetDefaultValue()) > MaxAddedDefaultBytes:
		return fmt.Errorf("the default value has %d bytes, and the limit for an added field is %d",
			len(field.GetDefaultValue()), MaxAddedDefaultBytes)
	case fieldCount >= MaxFieldCount:
		return fmt.Errorf("the collection has %d fields, which is the limit", fieldCount)
	}
	appendField(schema, field, nowMs)
	return nil
}

func appendField(schema *seguepb.Schema, field *seguepb.Field, nowMs int64) {
	field.Id, field.AddedUnixMs = 0, nowMs
	for _, existing := range schema.GetFields() {
		field.Id = max(field.Id, existing.GetId()+1)
		field.AddedUnixMs = max(field.AddedUnixMs, existing.GetAddedUnixMs()+1)
	}
	schema.Fields = append(schema.Fields, field)
	schema.Epoch++
}

// ensureHiddenField gives the existing rows defaultValue.
func ensureHiddenField(schema *seguepb.Schema, kind seguepb.HiddenField, defaultValue, nowMs int64) {
	if FindHiddenField(schema, kind) != nil {
		return
	}
	field := &seguepb.Field{Name: "$partition", Type: TypeInt64, Hidden: kind, DefaultValue: EncodeInt64(defaultValue)}
	if kind == WriteTimeField {
		field.Name = "$write_time"
	}
	appendField(schema, field, nowMs)
}

// createPartition raises the epoch only for the first one, because a further partition invalidates no request.
func createPartition(schema *seguepb.Schema, name string, nowMs int64) error {
	switch {
	case FindPartition(schema, name) != nil:
		return nil
	case findFirst(schema, (*seguepb.Field).GetPartitionKey) != nil:
		return errors.New("a collection with a partition key cannot have named partitions")
	case len(schema.GetPartitions())+1 >= MaxPartitionCount:
		return fmt.Errorf("the collection has %d partitions, which is the limit", MaxPartitionCount)
	}
	ensureHiddenField(schema, PartitionField, 0, nowMs)
	schema.LastPartitionId++
	schema.Partitions = append(schema.Partitions,
		&seguepb.Partition{Id: schema.GetLastPartitionId(), Name: name, CreatedUnixMs: nowMs})
	return nil
}

func dropPartition(record *seguepb.CollectionRecord, name string) {
	schema := record.GetSchema()
	if index := slices.Index(schema.GetPartitions(), FindPartition(schema, name)); index >= 0 {
		schema.Partitions = slices.Delete(schema.Partitions, index, index+1)
		schema.Epoch++
		ensureRowRemoval(record).Revision++
	}
}

func ensureRowRemoval(record *seguepb.CollectionRecord) *seguepb.RowRemoval {
	if record.RowRemoval == nil {
		record.RowRemoval = &seguepb.RowRemoval{}
	}
	return record.RowRemoval
}
