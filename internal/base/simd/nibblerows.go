package simd

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// A nibble row is a vector with 4 bits per element, for random access. Byte i of each 32 has the elements i and 32 + i of
// 64. A header of two words follows.
const (
	nibbleRowBlock, nibbleRowHeaderSize = 64, 8
	// MaxQueuedNibbleRows bounds the rows of a NibbleRowQueue.
	MaxQueuedNibbleRows = 256
	// nibbleRowLookahead rows are loading while one is scored.
	nibbleRowLookahead = 16
)

// GetNibbleRowDimension returns the padded number of elements of a nibble row.
func GetNibbleRowDimension(dimension int) int {
	return (dimension + nibbleRowBlock - 1) &^ (nibbleRowBlock - 1)
}

// GetNibbleRowSize returns the bytes of a nibble row.
func GetNibbleRowSize(dimension int) int {
	return GetNibbleRowDimension(dimension)/2 + nibbleRowHeaderSize
}

// QuantizeNibbles sets the elements of row to values * inverseStep, rounded to the nearest of -7.5, -6.5, ..., 7.5. It
// returns the inner product of values and the elements, and the squared norm of those. The length of values is a result
// of GetNibbleRowDimension.
func QuantizeNibbles(values []float32, inverseStep float32, row []byte) (dot, squaredNorm float32) {
	return activeLevel.quantizeNibbles(values, inverseStep, row[:len(values)/2])
}

func quantizeNibblesPortable(values []float32, inverseStep float32, row []byte) (dot, squaredNorm float32) {
	clear(row)
	for index, value := range values {
		nibble := int32(min(max(value*inverseStep+8, 0), 15)) & 15
		element := float32(nibble) - nibbleCenter
		row[index/64*32+index%32] |= byte(nibble) << (index / 32 % 2 * 4)
		dot, squaredNorm = dot+value*element, squaredNorm+element*element
	}
	return dot, squaredNorm
}

// SetNibbleRowHeader stores what NibbleRowScore returns.
func SetNibbleRowHeader(row []byte, bias float32, factors uint32) {
	header := row[len(row)-nibbleRowHeaderSize:]
	binary.LittleEndian.PutUint32(header, math.Float32bits(bias))
	binary.LittleEndian.PutUint32(header[4:], factors)
}

// NibbleRowScore is the result for one row. The kernel depends on the offsets of its fields.
type NibbleRowScore struct {
	Bias    float32
	Factors uint32
	// DoubledDot is twice the inner product of the query and the elements.
	DoubledDot int32
}

// NibbleRowQueue scores rows at any addresses, and overlaps their cache misses. The zero value is empty.
type NibbleRowQueue struct {
	rows   [MaxQueuedNibbleRows + nibbleRowLookahead]*byte
	scores [MaxQueuedNibbleRows]NibbleRowScore
	count  int
}

// AddRow queues row, which has the size for the query of the next ScoreRows.
func (q *NibbleRowQueue) AddRow(row []byte) {
	q.rows[:MaxQueuedNibbleRows][q.count] = &row[0]
	q.count++
}

// ScoreRows empties the queue, and returns a score for each row, which is valid until the next call. The length of
// query is a result of GetNibbleRowDimension. Its elements are in [-127, 127], and querySum is their sum.
func (q *NibbleRowQueue) ScoreRows(query []int8, querySum int32) []NibbleRowScore {
	scores := q.scores[:q.count]
	if q.count > 0 {
		for _, row := range q.rows[:min(q.count, nibbleRowLookahead)] {
			Prefetch(unsafe.Slice(row, GetNibbleRowSize(len(query))))
		}
		// The prefetch of a nil pointer walks the page tables.
		for index := range nibbleRowLookahead {
			q.rows[q.count+index] = q.rows[0]
		}
		activeLevel.scoreNibbleRows(q.rows[:q.count], query, 2*nibbleCenter*querySum, scores)
		clear(q.rows[:q.count+nibbleRowLookahead])
	}
	q.count = 0
	return scores
}

func scoreNibbleRowsPortable(rows []*byte, query []int8, offset int32, scores []NibbleRowScore) {
	for index, first := range rows {
		row, dot := unsafe.Slice(first, GetNibbleRowSize(len(query))), int32(0)
		for offset, pair := range row[:len(query)/2] {
			element := offset/32*64 + offset%32
			dot += int32(pair&15)*int32(query[element]) + int32(pair>>4)*int32(query[element+32])
		}
		header := row[len(query)/2:]
		scores[index] = NibbleRowScore{
			math.Float32frombits(
				binary.LittleEndian.Uint32(header),
			),
			binary.LittleEndian.Uint32(header[4:]),
			2*dot - offset,
		}
	}
}
