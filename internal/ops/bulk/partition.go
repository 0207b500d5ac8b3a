package bulk

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// nullPartition is the directory value for which Hive, Spark and pyarrow read a null.
const nullPartition = "__HIVE_DEFAULT_PARTITION__"

// partition is a column whose value, for every row of a file, is in the name of a directory: "name=text".
type partition struct {
	inputColumn
	text string
}

// findPartitions returns the partitions of the directories above a file, from the outermost on. It ends at the first
// other directory that is not among the innermost depth ones.
func findPartitions(path string, depth int, options *ImportOptions) ([]partition, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	var partitions []partition
	for directory := filepath.Dir(absolutePath); ; directory, depth = filepath.Dir(directory), depth-1 {
		escapedName, escapedText, isPartition := strings.Cut(filepath.Base(directory), "=")
		if !isPartition || escapedName == "" {
			if depth > 0 {
				continue
			}
			slices.Reverse(partitions)
			return partitions, nil
		}
		columnName, nameError := url.PathUnescape(escapedName)
		text, textError := url.PathUnescape(escapedText)
		name, isUsed := options.mapName(columnName)
		inner := slices.IndexFunc(partitions, func(other partition) bool { return other.name == name })
		switch err := errors.Join(nameError, textError); {
		case !isUsed:
		case err != nil:
			return nil, fmt.Errorf("partition directory %q: %w; see --ignore", filepath.Base(directory), err)
		case !utf8.ValidString(name) || !utf8.ValidString(text):
			return nil, fmt.Errorf("partition directory %q is not valid UTF-8; see --ignore", filepath.Base(directory))
		case inner >= 0 && partitions[inner].text != text:
			return nil, fmt.Errorf(
				"the directories give %q the values %q and %q; see --ignore",
				name,
				text,
				partitions[inner].text,
			)
		case inner < 0:
			partitions = append(partitions, partition{inputColumn{name: name}, text})
		}
	}
}

// listPartitions returns the partitions of each of options.Paths. A column has one type for all files: a number or
// a boolean if each value reads back as its text, and otherwise a string.
func listPartitions(options *ImportOptions, pathDepths map[string]int) (map[string][]partition, error) {
	partitionsByPath, types := map[string][]partition{}, map[string]schemapb.DataType{}
	for _, path := range options.Paths {
		partitions, err := findPartitions(path, pathDepths[path], options)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		partitionsByPath[path] = partitions
		for _, found := range partitions {
			switch previous, dataType := types[found.name], inferPartitionType(found.text); {
			case previous == schemapb.DataType_None:
				types[found.name] = dataType
			case dataType != schemapb.DataType_None && dataType != previous:
				types[found.name] = schemapb.DataType_VarChar
			}
		}
	}
	for _, partitions := range partitionsByPath {
		for index := range partitions {
			partitions[index].dataType = types[partitions[index].name]
		}
	}
	return partitionsByPath, nil
}

func inferPartitionType(text string) schemapb.DataType {
	integer, _ := strconv.ParseInt(text, 10, 64)
	float, _ := strconv.ParseFloat(text, 64)
	switch {
	case text == nullPartition:
		return schemapb.DataType_None
	case text == "true" || text == "false":
		return schemapb.DataType_Bool
	case text == strconv.FormatInt(integer, 10):
		return schemapb.DataType_Int64
	case schema.CheckFinite(float) == nil && text == string(jsonvalue.AppendFloat(nil, float, 64)):
		return schemapb.DataType_Double
	}
	return schemapb.DataType_VarChar
}

func (p partition) formatJSON() string {
	if p.dataType == schemapb.DataType_VarChar {
		return string(jsonvalue.AppendString(nil, p.text))
	}
	return p.text
}

// appendPartition adds the value of a partition to the current row. The type of a field overrides the inferred one.
func (b *rowBuilder) appendPartition(source partition) error {
	output, err := b.findTarget(source.name)
	switch {
	case err != nil || source.text == nullPartition:
		return err
	case output == nil:
		b.addDynamicMember(string(jsonvalue.AppendString(nil, source.name)), ":", source.formatJSON())
		return nil
	case output.field.GetType() == schema.TypeString:
		output.values.Append([]byte(source.text))
		return nil
	case output.field.GetType() == schema.TypeJSON:
		return b.appendJSONValue(output, source.formatJSON())
	case source.text == "":
		return errors.New("the value is empty")
	}
	return appendJSONScalar(output.values, output.field.GetType(), strings.ToLower(source.text))
}
