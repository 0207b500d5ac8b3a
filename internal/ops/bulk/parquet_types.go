package bulk

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	flatbuffers "github.com/google/flatbuffers/go"
)

// This file refuses the Parquet columns whose stored values have no meaning without their type.

// Vtable offsets and a member of the union Type, from Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderSlot = 8
	schemaFieldsSlot  = 6
	fieldNameSlot     = 4
	fieldTypeSlot     = 8
	fieldChildrenSlot = 14
	fieldMetadataSlot = 16
	metadataValueSlot = 6
	durationType      = 18
)

const uuidExtensionName = "arrow.uuid"

func newColumnTypeError(columnName, typeName string) error {
	return fmt.Errorf("column %q: no field can hold the type %s; convert the column to numbers, strings or JSON, "+
		"or see --ignore", columnName, typeName)
}

// checkColumnType refuses fixed-size binary values and each extension type but UUID, also inside a list or a struct.
func checkColumnType(columnName string, dataType arrow.DataType, types *leafTypes) error {
	if types.hasInt96() {
		return nil
	}
	switch dataType := dataType.(type) {
	case *arrow.FixedSizeBinaryType:
		return newColumnTypeError(columnName, dataType.String()+" (such as an interval or a 128-bit integer)")
	case arrow.ExtensionType:
		if dataType.ExtensionName() != uuidExtensionName {
			return newColumnTypeError(columnName, dataType.ExtensionName())
		}
	case arrow.NestedType:
		for index, child := range dataType.Fields() {
			if err := checkColumnType(columnName, child.Type, types.getChild(index)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkArrowSchema examines the value of the metadata key ARROW:schema, which alone shows durations and periods.
// The Arrow library refuses a whole schema for one unknown type. This function panics on a damaged one.
func (s *parquetSource) checkArrowSchema(encoded string, options *ImportOptions) error {
	data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
	if err != nil || len(data) == 0 {
		return err
	}
	// An optional continuation marker and the length precede the message.
	data = bytes.TrimPrefix(data, []byte{0xff, 0xff, 0xff, 0xff})[4:]
	table := flatbuffers.Table{Bytes: data, Pos: flatbuffers.GetUOffsetT(data)}
	table.Union(&table, flatbuffers.UOffsetT(table.Offset(messageHeaderSlot)))
	for _, columnField := range listTables(table, schemaFieldsSlot) {
		name := getTableString(columnField, fieldNameSlot)
		if _, isUsed := options.mapName(name); !isUsed {
			continue
		}
		if typeName := findTimeSpanType(columnField); typeName != "" {
			return newColumnTypeError(name, typeName)
		}
	}
	return nil
}

// findTimeSpanType returns the name of a duration or period type among a field and its descendants, or "".
func findTimeSpanType(root flatbuffers.Table) string {
	// The size bounds the walk of a damaged schema with a cycle.
	for index, fields := 0, []flatbuffers.Table{root}; index < len(fields) && len(fields) < len(root.Bytes); index++ {
		if fields[index].GetByteSlot(fieldTypeSlot, 0) == durationType {
			return "duration"
		}
		for _, pair := range listTables(fields[index], fieldMetadataSlot) {
			if value := getTableString(pair, metadataValueSlot); value == "pandas.period" {
				return value
			}
		}
		fields = append(fields, listTables(fields[index], fieldChildrenSlot)...)
	}
	return ""
}

func getTableString(table flatbuffers.Table, slot flatbuffers.VOffsetT) string {
	if offset := table.Offset(slot); offset != 0 {
		return table.String(table.Pos + flatbuffers.UOffsetT(offset))
	}
	return ""
}

func listTables(table flatbuffers.Table, slot flatbuffers.VOffsetT) (elements []flatbuffers.Table) {
	offset := flatbuffers.UOffsetT(table.Offset(slot))
	for index := 0; offset != 0 && index < table.VectorLen(offset); index++ {
		position := table.Indirect(table.Vector(offset) + flatbuffers.UOffsetT(index*flatbuffers.SizeUOffsetT))
		elements = append(elements, flatbuffers.Table{Bytes: table.Bytes, Pos: position})
	}
	return elements
}
