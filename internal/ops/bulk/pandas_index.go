package bulk

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
)

// unnamedIndexPrefix begins the column name that pyarrow gives to each level of a pandas index without a name.
const unnamedIndexPrefix = "__index_level_"

// rangeIndex is a pandas index that is stored only in the metadata.
type rangeIndex struct {
	name        string
	start, step int64
	// length differs from the row count if the rows were filtered or divided into files.
	length int64
}

// isUnmappedIndex reports whether a column is an unnamed pandas index that no flag names. Such an index can hold the
// rows' identifiers or their positions in an earlier data frame, and the file does not say which.
func (o *ImportOptions) isUnmappedIndex(columnName string) bool {
	return strings.HasPrefix(columnName, unnamedIndexPrefix) && o.Renames[columnName] == "" && o.KeyField != columnName
}

func newUnnamedIndexError(columnName string) error {
	return fmt.Errorf("the file has an unnamed pandas index; to import it, pass --rename %[1]s=FIELD, "+
		"and to omit it, pass --ignore %[1]s", columnName)
}

func listRangeIndexes(pandasMetadata string, rowCount int64, options *ImportOptions) (indexes []rangeIndex, _ error) {
	for _, index := range gjson.Get(pandasMetadata, "index_columns").Array() {
		start, stop, step := index.Get("start").Int(), index.Get("stop").Int(), index.Get("step").Int()
		if step == 0 {
			continue
		}
		columnName := cmp.Or(index.Get("name").String(), unnamedIndexPrefix+"0__")
		name, isUsed := options.mapName(columnName)
		length := (stop - start + step - step/max(step, -step)) / step
		switch {
		case !isUsed:
		case !options.isUnmappedIndex(columnName):
			indexes = append(indexes, rangeIndex{name, start, step, length})
		case length == rowCount && rowCount > 0 && (start != 0 || step != 1):
			// Any other range is the default index, or describes the rows of another file.
			return nil, newUnnamedIndexError(columnName)
		}
	}
	return indexes, nil
}
