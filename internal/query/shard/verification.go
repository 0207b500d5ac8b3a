package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// The methods of this file that return no error report damage through the replica's filecache.Group, so that the
// enclosing filecache.RunGuarded fails.
const (
	// verifiedStepBytes is about the size that is verified between two checkpoints.
	verifiedStepBytes = 256 << 10
	// verifiedBytesPerNanosecond estimates the speed of the checksum.
	verifiedBytesPerNanosecond = 8
	// Sorting a row and verifying its block alone cost as much as the checksum of singleRowBytes consecutive bytes.
	singleRowBytes = 6 * filecache.BlockBytes
)

// getVerifier returns nil for unflushed rows that are not spilled.
func (s *RowSet) getVerifier() *filecache.BlockVerifier {
	switch {
	case s.segment != nil:
		return &s.segment.verifier
	case s.spilled != nil:
		return &s.spilled.verifier
	}
	return nil
}

// VerifyValue returns filecache.ErrDamaged unless the stored form of one value has its original bytes.
func (s *RowSet) VerifyValue(columnIndex, row int) error {
	if !s.needsVerification(columnIndex) {
		return nil
	}
	return s.verifyValues(columnIndex, row, row+1)
}

// VerifyLocation is VerifyValue without the value's own bytes: it checks its offsets and its null flag.
func (s *RowSet) VerifyLocation(columnIndex, row int) error {
	if !s.needsVerification(columnIndex) {
		return nil
	}
	return s.verifyLocations(&s.Table.Columns[columnIndex], row, row+1)
}

// AddColdValue adds one value to batch. It adds a null as an empty value.
func (s *RowSet) AddColdValue(batch *filecache.ColdBatch, columnIndex, row int) {
	if s.segment == nil || s.Table.Columns[columnIndex].IsNull(row) {
		batch.AddValue(nil, nil, 0)
		return
	}
	batch.AddValue(&s.segment.verifier, s.GetValue(columnIndex, row), s.getPriority(columnIndex))
}

// RecordRead adds data, which aliases a file of the rows or the heap, to log.
func (s *RowSet) RecordRead(log *filecache.ReadLog, data []byte, checkpoint *preempt.Checkpoint) {
	verifier := s.getVerifier()
	if verifier == nil {
		return
	}
	if byteCount := log.AddRead(verifier, data); byteCount > 0 {
		checkpoint.ShouldStop(time.Duration(byteCount / verifiedBytesPerNanosecond))
	}
}

// RecordKey adds the stored form of a key to log.
func (s *RowSet) RecordKey(log *filecache.ReadLog, row int, checkpoint *preempt.Checkpoint) {
	keys := s.GetKeys()
	if keys.Width == 0 {
		s.RecordRead(log, column.Cast[byte](keys.Offsets[row:row+2]), checkpoint)
	}
	s.RecordRead(log, keys.Bytes(row), checkpoint)
}

// VerifyIndex checks the row map and the codes of a segment's vector index.
func (s *RowSet) VerifyIndex(columnIndex int, checkpoint *preempt.Checkpoint) {
	layout := s.Vectors[columnIndex].Index.GetLayout()
	s.verifyBytesInSteps(column.Cast[byte](layout.Rows), checkpoint)
	s.verifyBytesInSteps(layout.Codes, checkpoint)
}

// VerifyRerankedRows checks what ivf.Source.AddCompactRows reads of the segment: its refined rows, or else its vectors.
func (s *RowSet) VerifyRerankedRows(columnIndex int, checkpoint *preempt.Checkpoint) {
	if data := s.Vectors[columnIndex].GetRefinedRows(); data != nil {
		s.verifyBytesInSteps(data, checkpoint)
	} else {
		s.VerifyColumn(columnIndex, checkpoint)
	}
}

func (s *RowSet) verifyBytesInSteps(data []byte, checkpoint *preempt.Checkpoint) {
	for part := range slices.Chunk(data, verifiedStepBytes) {
		duration := time.Duration(len(part) / verifiedBytesPerNanosecond)
		if checkpoint.ShouldStop(duration) || s.segment.verifier.VerifyBytes(part) != nil {
			return
		}
	}
}

// VerifyColumn implements filter.Verifier.
func (s *RowSet) VerifyColumn(columnIndex int, checkpoint *preempt.Checkpoint) {
	if s.needsVerification(columnIndex) {
		s.verifyInSteps(columnIndex, 0, s.GetKeys().Len(), checkpoint)
	}
}

// VerifyRows implements filter.Verifier. Rows that are less than a block apart are verified as one range.
func (s *RowSet) VerifyRows(columnIndex int, rows []uint32, checkpoint *preempt.Checkpoint) {
	if len(rows) == 0 || !s.needsVerification(columnIndex) {
		return
	}
	valueBytes := s.estimateValueBytes(columnIndex)
	first, maxGap := slices.Min(rows), uint32(filecache.BlockBytes/valueBytes+1)
	if last := slices.Max(rows); int(last-first) <= len(rows)*(singleRowBytes/valueBytes+1) {
		s.verifyInSteps(columnIndex, int(first), int(last)+1, checkpoint)
		return
	}
	slices.Sort(rows)
	for index, row := range rows {
		if index > 0 && row-rows[index-1] > maxGap {
			s.verifyInSteps(columnIndex, int(first), int(rows[index-1])+1, checkpoint)
			first = row
		}
	}
	s.verifyInSteps(columnIndex, int(first), int(rows[len(rows)-1])+1, checkpoint)
}

// hasKey reports whether row, which the key index lists for the hash of key, has that key. A difference is rare
// unless the stored key is damaged.
func (s *RowSet) hasKey(row uint32, key []byte) bool {
	if bytes.Equal(s.GetKeys().Bytes(int(row)), key) {
		return true
	}
	_ = s.VerifyValue(0, int(row))
	return false
}

// estimateValueBytes returns at least 1.
func (s *RowSet) estimateValueBytes(columnIndex int) int {
	meanBytes := len(s.Table.Columns[columnIndex].Data) / max(s.GetKeys().Len(), 1)
	return max(meanBytes, int(s.Vectors[columnIndex].Vectors.RowBytes), 1)
}

func (s *RowSet) verifyInSteps(columnIndex, first, end int, checkpoint *preempt.Checkpoint) {
	valueBytes := s.estimateValueBytes(columnIndex)
	for first < end {
		rowCount := min(end-first, verifiedStepBytes/valueBytes+1)
		duration := time.Duration((filecache.BlockBytes + rowCount*valueBytes) / verifiedBytesPerNanosecond)
		if checkpoint.ShouldStop(duration) || s.verifyValues(columnIndex, first, first+rowCount) != nil {
			return
		}
		first += rowCount
	}
}

// verifyValues checks the rows [first, end) of a column in a file.
func (s *RowSet) verifyValues(columnIndex, first, end int) error {
	values, verifier := &s.Table.Columns[columnIndex], s.getVerifier()
	if len(values.Data) == 0 && s.Vectors[columnIndex].Vectors.Dimension > 0 {
		return s.verifyVectors(columnIndex, first, end)
	}
	storedFirst, storedEnd := values.GetStoredRow(first), values.GetStoredRow(end-1)+1
	data := values.Data[storedFirst*values.Width : storedEnd*values.Width]
	if values.Width == 0 {
		data = values.Data[values.Offsets[storedFirst]:values.Offsets[storedEnd]]
	}
	return cmp.Or(s.verifyLocations(values, first, end), verifier.VerifyBytes(data))
}

// verifyLocations checks the offsets and the null flags of the rows [first, end).
func (s *RowSet) verifyLocations(values *column.Column, first, end int) error {
	if s.segment == nil {
		// Those of unflushed rows are on the heap.
		return nil
	}
	var offsets, nullFlags []byte
	if values.Width == 0 {
		offsets = column.Cast[byte](values.Offsets[first : end+1])
	}
	if len(values.Nulls) > 0 {
		nullFlags = values.Nulls[first:end]
	}
	return cmp.Or(s.segment.verifier.VerifyBytes(offsets), s.segment.verifier.VerifyBytes(nullFlags))
}

func (s *RowSet) verifyVectors(columnIndex, first, end int) (err error) {
	vectors := &s.Vectors[columnIndex].Vectors
	for first < end && err == nil {
		page := first >> vectors.PageShift
		data := vectors.Pages[page][(first-page<<vectors.PageShift)*int(vectors.RowBytes):]
		rowCount := min(end, (page+1)<<vectors.PageShift) - first
		err = s.getVerifier().VerifyBytes(data[:rowCount*int(vectors.RowBytes)])
		first += rowCount
	}
	return err
}
