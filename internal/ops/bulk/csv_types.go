package bulk

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// numberPattern is JSON's. So "007" and "+1" stay text.
var numberPattern = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?$`)

// cellKinds is a set of the forms of CSV values.
type cellKinds uint16

const (
	// markerCell is one of missingValueMarkers.
	markerCell cellKinds = 1 << iota
	boolCell
	jsonCell
	integerCell
	// longIntegerCell is an Int64 that a Double might round.
	longIntegerCell
	doubleCell
	// longDecimalCell is a number that a Double would round.
	longDecimalCell
	// codeCell is digits around one E, which is a part number more often than a number.
	codeCell
	textCell

	numberCells = integerCell | longIntegerCell | doubleCell | longDecimalCell | codeCell
)

// classifyCell returns no kind for a blank cell.
func classifyCell(cell string) cellKinds {
	switch trimmed := trimCell(cell); {
	case trimmed == "" && strings.TrimSpace(cell) == "":
		return 0
	case trimmed == "":
		return markerCell
	case strings.EqualFold(trimmed, "true") || strings.EqualFold(trimmed, "false"):
		return boolCell
	case (trimmed[0] == '{' || trimmed[0] == '[') && isValidJSON(trimmed):
		return jsonCell
	case numberPattern.MatchString(trimmed):
		return classifyNumber(trimmed)
	}
	return textCell
}

func classifyNumber(number string) cellKinds {
	if !strings.ContainsAny(number, ".eE") {
		if _, err := strconv.ParseInt(number, 10, 64); err != nil {
			return textCell
		} else if len(number) > maxDoubleDigits {
			return longIntegerCell
		}
		return integerCell
	}
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return textCell
	}
	// Programs print a Double with the fewest digits that identify it, or with a fixed number such as 17 or 19.
	kind, digits := doubleCell, getSignificantDigits(number)
	isShort := len(digits) <= maxDoubleDigits && math.Abs(value) > 1e-300
	if !isShort && digits != getSignificantDigits(strconv.FormatFloat(value, 'e', -1, 64)) &&
		digits != getSignificantDigits(strconv.FormatFloat(value, 'e', len(digits)-1, 64)) {
		kind = longDecimalCell
	}
	if !strings.ContainsAny(number, ".+-") {
		return codeCell | kind&longDecimalCell
	}
	return kind
}

func getSignificantDigits(number string) string {
	if index := strings.IndexAny(number, "eE"); index >= 0 {
		number = number[:index]
	}
	return strings.Trim(strings.Replace(number, ".", "", 1), "-0")
}

// getDataType returns the narrowest type that holds each value, or DataType_None if there is none.
func (kinds cellKinds) getDataType() schemapb.DataType {
	switch values := kinds &^ markerCell; {
	case kinds == 0:
		return schemapb.DataType_None
	case values == boolCell:
		return schemapb.DataType_Bool
	case values == jsonCell:
		return schemapb.DataType_JSON
	case values == 0:
		// NA is also a country code.
	case values&^numberCells != 0 || values&codeCell != 0 && values&doubleCell == 0:
	case values&longDecimalCell != 0:
		return schemapb.DataType_JSON
	case values&doubleCell == 0:
		return schemapb.DataType_Int64
	case values&longIntegerCell == 0:
		return schemapb.DataType_Double
	}
	return schemapb.DataType_VarChar
}

// getKeyType returns Int64 also for a Double, since pandas writes 3.0 in a column with nulls.
func (kinds cellKinds) getKeyType() schemapb.DataType {
	dataType := kinds.getDataType()
	if kinds&codeCell == 0 && (dataType == schemapb.DataType_Int64 || dataType == schemapb.DataType_Double) {
		return schemapb.DataType_Int64
	}
	return schemapb.DataType_VarChar
}
