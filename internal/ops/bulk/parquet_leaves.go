package bulk

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	parquetschema "github.com/apache/arrow-go/v18/parquet/schema"
)

// leafTypes is the tree of a column's Parquet types that its Arrow arrays do not show. nil has none of them.
type leafTypes struct {
	isJSON, isInt96 bool
	children        []*leafTypes
}

// newLeafTypes takes the schema of the file as it is stored.
func newLeafTypes(storedSchema *parquetschema.Schema, field *pqarrow.SchemaField) *leafTypes {
	types := &leafTypes{}
	if field.IsLeaf() && len(field.Children) == 0 {
		leaf := storedSchema.Column(field.ColIndex)
		types.isJSON = leaf.LogicalType().Equals(parquetschema.JSONLogicalType{})
		types.isInt96 = leaf.PhysicalType() == parquet.Types.Int96
	}
	for index := range field.Children {
		types.children = append(types.children, newLeafTypes(storedSchema, &field.Children[index]))
	}
	return types
}

func (l *leafTypes) getChild(index int) *leafTypes {
	if l == nil || index >= len(l.children) {
		return nil
	}
	return l.children[index]
}

func (l *leafTypes) hasJSON() bool { return l != nil && l.isJSON }

func (l *leafTypes) hasInt96() bool { return l != nil && l.isInt96 }

// declareInt96AsBytes makes the library read each INT96 leaf as 12 bytes, which have the same encodings. It would
// convert the timestamps to nanoseconds, which cover only the years 1677 to 2262.
func declareInt96AsBytes(file *metadata.FileMetaData) error {
	// FIXED_LEN_BYTE_ARRAY in parquet.thrift. The library does not export the type of that constant.
	const fixedLengthType = 7
	elements := file.GetSchema()
	for _, element := range elements {
		if element.Type != nil && parquet.Type(*element.Type) == parquet.Types.Int96 {
			*element.Type, element.TypeLength = fixedLengthType, new(int32(parquet.Int96SizeBytes))
		}
	}
	root, err := parquetschema.FromParquet(elements)
	if err != nil {
		return err
	}
	file.Schema = parquetschema.NewSchema(root.(*parquetschema.GroupNode))
	return nil
}

// formatInt96 returns the text of a timestamp that has the nanoseconds of a day, and then that Julian day.
func formatInt96(value []byte) (string, error) {
	const unixEpochDay, day = 2440588, 24 * time.Hour
	// Some writers divide a time before 1970 toward zero, so the remainder can be negative.
	timeOfDay := time.Duration(binary.LittleEndian.Uint64(value))
	if timeOfDay.Abs() >= day {
		return "", fmt.Errorf("the INT96 timestamp is %d ns after midnight, which exceeds a day", timeOfDay)
	}
	dayCount := int64(binary.LittleEndian.Uint32(value[8:])) - unixEpochDay
	timestamp := time.Unix(dayCount*int64(day/time.Second), int64(timeOfDay)).UTC()
	return timestamp.Format(time.RFC3339Nano), checkYear(timestamp)
}
