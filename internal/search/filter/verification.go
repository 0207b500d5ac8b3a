package filter

import "github.com/segue-db/segue/internal/base/preempt"

// A column is verified whole if a Selection has read more than 1/denseReadRatio of its values.
const denseReadRatio = 16

// Verifier checks that the stored values of a table are unchanged. It reports damage to the table's owner, which
// must then discard every result.
type Verifier interface {
	// VerifyRows may reorder rows.
	VerifyRows(columnIndex int, rows []uint32, checkpoint *preempt.Checkpoint)
	VerifyColumn(columnIndex int, checkpoint *preempt.Checkpoint)
}

// readLog lists the values that a Selection has read. The zero value records nothing.
type readLog struct {
	// rowsByColumn has at most maxRowCount rows for each column index.
	rowsByColumn [][]uint32
	maxRowCount  int
}

func (l *readLog) addRow(columnIndex, row int) {
	if l.maxRowCount > 0 {
		l.addRows(columnIndex, row, row+1)
	}
}

func (l *readLog) addRows(columnIndex, first, end int) {
	if l.maxRowCount == 0 {
		return
	}
	for len(l.rowsByColumn) <= columnIndex {
		l.rowsByColumn = append(l.rowsByColumn, nil)
	}
	rows := &l.rowsByColumn[columnIndex]
	for row := first; row < end && len(*rows) < l.maxRowCount; row++ {
		*rows = append(*rows, uint32(row))
	}
}

// RecordReads enables VerifyReads until the next Bind, if the table has a Verifier.
func (s *Selection) RecordReads() {
	if s.verifier != nil {
		s.reads.maxRowCount = s.rowCount/denseReadRatio + 1
	}
}

// AddRead adds a value that the caller has read to those of VerifyReads.
func (s *Selection) AddRead(columnIndex int, row uint32) { s.reads.addRow(columnIndex, int(row)) }

// VerifyReads passes the values that were read since its last call to the table's Verifier.
func (s *Selection) VerifyReads() {
	for columnIndex, rows := range s.reads.rowsByColumn {
		if len(rows) == s.reads.maxRowCount {
			s.verifier.VerifyColumn(columnIndex, s.checkpoint)
		} else {
			s.verifier.VerifyRows(columnIndex, rows, s.checkpoint)
		}
		s.reads.rowsByColumn[columnIndex] = rows[:0]
	}
}
