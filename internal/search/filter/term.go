package filter

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

// leafTime is the work of a simple condition on one row, for a Checkpoint.
const leafTime = 10 * time.Nanosecond

// evaluator is the input of predicates and terms. Once checkpoint has stopped, their results are arbitrary.
type evaluator struct {
	columns    column.Batch
	checkpoint *preempt.Checkpoint
	reads      readLog
}

// term computes a value from a row.
type term interface {
	evaluate(e *evaluator, row int) value
}

func (v value) evaluate(*evaluator, int) value { return v }

// reference reads a field, or a path in a JSON or array field.
type reference struct {
	// key identifies the field and the path.
	key referenceKey
	// columnIndex is the field's index in schema.NewBatch.
	columnIndex int
	dataType    seguepb.DataType
	path        []*seguepb.PathStep
	// form is that of the elements of an array field.
	form numberForm
	// analyzer is set for a text field. Its elements are its terms.
	analyzer *seguepb.Analyzer
}

type referenceKey struct {
	fieldID uint32
	path    string
	// isElements marks the target that indexes the elements of the array at path.
	isElements bool
}

func (r *reference) evaluate(e *evaluator, row int) value {
	values := &e.columns[r.columnIndex]
	if e.checkpoint.ShouldStop(estimateLoadTime(values, row)) {
		return value{}
	}
	e.reads.addRow(r.columnIndex, row)
	return r.load(values, row)
}

// estimateLoadTime includes one pass over the value.
func estimateLoadTime(values *column.Column, row int) time.Duration {
	return leafTime + time.Duration(len(values.Bytes(row)))
}

func (r *reference) isInteger() bool {
	return seguepb.DataType_DATA_TYPE_INT8 <= r.dataType && r.dataType <= seguepb.DataType_DATA_TYPE_INT64
}

func (r *reference) load(values *column.Column, row int) value {
	if values.IsNull(row) {
		return value{}
	}
	switch r.dataType {
	case seguepb.DataType_DATA_TYPE_BOOL:
		return makeBoolean(values.Data[values.GetStoredRow(row)] != 0)
	case seguepb.DataType_DATA_TYPE_FLOAT:
		return makeFloat(float64(float32(values.Float64(row))))
	case seguepb.DataType_DATA_TYPE_DOUBLE:
		return makeFloat(values.Float64(row))
	case seguepb.DataType_DATA_TYPE_STRING:
		return makeString(viewString(values.Bytes(row)))
	case seguepb.DataType_DATA_TYPE_JSON, seguepb.DataType_DATA_TYPE_ARRAY:
		return extractJSON(viewString(values.Bytes(row)), r.path, r.form)
	}
	return makeInteger(values.Int64(row))
}

type arithmetic struct {
	operator    seguepb.FilterOperator
	left, right term
}

func (a *arithmetic) evaluate(e *evaluator, row int) value {
	if e.checkpoint.ShouldStop(leafTime) {
		return value{}
	}
	return calculate(a.operator, a.left.evaluate(e, row), a.right.evaluate(e, row))
}

type arrayLength struct{ subject term }

func (a *arrayLength) evaluate(e *evaluator, row int) value {
	array := a.subject.evaluate(e, row)
	if array.kind != kindArray {
		return value{}
	}
	length := int64(0)
	array.forEachElement(func(value) bool {
		length++
		return true
	})
	return makeInteger(length)
}

// valueSet holds distinct constants.
type valueSet struct {
	// scalars are normalized, so that equal values are identical.
	scalars []value
	// lookup maps each of scalars to its index. A set of at most maxLinearSetSize has none.
	lookup map[value]int
	arrays []value
}

const maxLinearSetSize = 8

func newValueSet(values []value) *valueSet {
	set := &valueSet{scalars: make([]value, 0, len(values))}
	if len(values) > maxLinearSetSize {
		set.lookup = make(map[value]int, len(values))
	}
	for _, v := range values {
		switch {
		case v.kind == kindArray:
			set.arrays = append(set.arrays, v)
		case set.find(v, nil) < 0:
			if set.lookup != nil {
				set.lookup[v.normalize()] = len(set.scalars)
			}
			set.scalars = append(set.scalars, v.normalize())
		}
	}
	return set
}

// estimateEqualityTime is for equalValues, which parses the text of two arrays.
func estimateEqualityTime(left, right value) time.Duration {
	return leafTime * time.Duration(1+len(left.text)+len(right.text))
}

// find returns the index of v in scalars followed by arrays, or -1.
func (s *valueSet) find(v value, checkpoint *preempt.Checkpoint) int {
	if v.kind == kindArray {
		for index, array := range s.arrays {
			if checkpoint.ShouldStop(estimateEqualityTime(v, array)) {
				break
			}
			if equalValues(v, array, 0) {
				return len(s.scalars) + index
			}
		}
		return -1
	}
	if v = v.normalize(); s.lookup != nil {
		if index, found := s.lookup[v]; found {
			return index
		}
		return -1
	}
	for index, scalar := range s.scalars {
		if scalar == v {
			return index
		}
	}
	return -1
}

// maxPatternLength bounds a like pattern, because matching takes up to len(pattern) * len(text) steps.
const maxPatternLength = 4096

// matchPattern implements "like": % matches any characters, _ matches one, and a backslash makes
// the next character literal.
func matchPattern(pattern, text string, checkpoint *preempt.Checkpoint) bool {
	// After a mismatch, the last % consumes one more character. Earlier ones need no retry.
	retryPattern, retryText := -1, 0
	for p, t := 0, 0; ; {
		switch {
		case p < len(pattern) && pattern[p] == '%':
			if p++; p == len(pattern) {
				return true
			}
			retryPattern, retryText = p, t
			continue
		case t == len(text):
			return p == len(pattern)
		case p < len(pattern) && pattern[p] == '_':
			_, size := utf8.DecodeRuneInString(text[t:])
			p, t = p+1, t+size
			continue
		case p < len(pattern):
			if pattern[p] == '\\' && p+1 < len(pattern) {
				p++
			}
			if pattern[p] == text[t] {
				p, t = p+1, t+1
				continue
			}
		}
		if retryPattern < 0 || checkpoint.ShouldStop(time.Duration(p-retryPattern+1)) {
			return false
		}
		_, size := utf8.DecodeRuneInString(text[retryText:])
		retryText += size
		if first := pattern[retryPattern]; first != '_' && first != '\\' {
			// The first byte of a character occurs only at the start of one.
			offset := strings.IndexByte(text[retryText:], first)
			if offset < 0 {
				return false
			}
			retryText += offset
		}
		p, t = retryPattern, retryText
	}
}

// getPatternPrefix returns a string with which every match of pattern starts.
func getPatternPrefix(pattern string) string {
	if end := strings.IndexAny(pattern, `%_\`); end >= 0 {
		return pattern[:end]
	}
	return pattern
}
