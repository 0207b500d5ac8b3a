package shard

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/text"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/wal"
)

// termColumn is the column whose inverted index serves the searches of a sparse vector field.
type termColumn struct {
	columnIndex int
	// searchedIndex is the column of the sparse vector field.
	searchedIndex int
	// analyzer is nil if the column holds sparse vectors.
	analyzer *seguepb.Analyzer
}

// GetTermColumnIndex returns the index in RowSet.Terms for a sparse vector field.
func GetTermColumnIndex(collection *seguepb.Schema, field *seguepb.Field) int {
	if function := field.GetBm25Function(); function != nil {
		return filter.GetColumnIndex(collection, function.GetInputFieldId())
	}
	return filter.GetColumnIndex(collection, field.GetId())
}

// listTermColumns repeats a column that is the input of several functions.
func listTermColumns(collection *seguepb.Schema) (columns []termColumn) {
	for _, field := range collection.GetFields() {
		if schema.IsSparse(field) {
			input := schema.FindField(collection, field.GetBm25Function().GetInputFieldId())
			columns = append(columns, termColumn{
				GetTermColumnIndex(
					collection,
					field,
				),
				filter.GetColumnIndex(collection, field.GetId()),
				input.GetAnalyzer(),
			})
		}
	}
	return columns
}

// termIndexKey is the key of filecache.File.Derive for the index of a field.
type termIndexKey struct {
	fieldID  uint32
	analyzer string
}

// indexTerms sets the Terms of a segment. The heap holds an index only during its build.
func (l *loader) indexTerms(ctx context.Context, target *openSegment) error {
	target.Terms = make([]*text.Index, len(target.Table.Columns))
	checkpoint, rangesByColumn := preempt.NewCheckpoint(ctx), map[int][]*filecache.Range{}
	for _, source := range listTermColumns(l.getSchema()) {
		if values := &target.Table.Columns[source.columnIndex]; target.Terms[source.columnIndex] == nil {
			demandBytes := text.EstimateBuildBytes(source.analyzer, values, &checkpoint)
			err := memory.RunAllocation(ctx, memory.Essential, demandBytes, func() error {
				target.Terms[source.columnIndex] = text.BuildIndex(source.analyzer, values, &checkpoint)
				target.VerifyColumn(source.columnIndex, &checkpoint)
				if err := cmp.Or(checkpoint.Err(), l.files.GetDamage()); err != nil {
					return err
				}
				rangesByColumn[source.columnIndex] = l.moveTerms(target, source)
				return nil
			})
			if err != nil {
				return err
			}
		}
		target.ranges[source.searchedIndex].index = rangesByColumn[source.columnIndex]
	}
	return nil
}

// moveTerms moves a built index to the cache disk, and returns its ranges.
func (l *loader) moveTerms(target *openSegment, source termColumn) []*filecache.Range {
	key := termIndexKey{target.Table.Columns[source.columnIndex].FieldID, source.analyzer.String()}
	var verifier filecache.BlockVerifier
	stored := target.Terms[source.columnIndex].MoveArrays(
		func(sizeBytes int, generate func(emit func([]byte))) []byte {
			return target.firstFile.Derive(key, sizeBytes, generate)
		},
		// Damage fails the replica's group.
		func(data []byte) { _ = verifier.VerifyBytes(data) },
	)
	verifier = l.files.NewBlockVerifier(target.firstFile)
	return filecache.FindRanges([]*filecache.File{target.firstFile}, filecache.IndexPriority, stored)
}

// EstimateTermBytes returns about what the terms of batch add to CountUnflushedBytes. If all are distinct, that is
// many times EstimateBatchBytes.
func (r *Replica) EstimateTermBytes(batch wal.Batch) (byteCount int64) {
	// A smaller batch adds at most 3 MiB, and usually has the factor of repeated terms.
	const minSampledBytes, usualFactor = 64 << 10, 2
	sources, view := listTermColumns(r.config.Schema), r.view.Load()
	if len(sources) == 0 || view == nil {
		return 0
	}
	if batchBytes := EstimateBatchBytes(batch); batchBytes < minSampledBytes {
		return usualFactor * batchBytes
	}
	columns := make([]column.Column, len(sources))
	for _, entry := range batch.Entries {
		// Apply reports an invalid entry.
		mutation, _ := r.decodeEntry(view.GetSchema(), entry, batch.EndSequence)
		for index, source := range sources {
			for row := 0; source.columnIndex < len(mutation.Rows) && row < mutation.Rows.Len(); row++ {
				columns[index].Append(mutation.Rows[source.columnIndex].Bytes(row))
			}
		}
	}
	for index, source := range sources {
		byteCount += int64(text.EstimateGrowthBytes(source.analyzer, &columns[index]))
	}
	return byteCount
}

// CountLiveTerms returns the number of terms in the live texts of a column of Terms.
func (p *Part) CountLiveTerms(columnIndex int, checkpoint *preempt.Checkpoint) uint64 {
	lengthSums := p.Terms[columnIndex].GetLengthSums()
	termCount := lengthSums[p.RowCount]
	for word := 0; p.deletes.count > 0 && 64*word < p.RowCount; word++ {
		mask := p.deletes.bitmap[word].Load()
		if checkpoint.ShouldStop(time.Duration(1 + 3*bits.OnesCount64(mask))) {
			break
		}
		for ; mask != 0; mask &= mask - 1 {
			if row := 64*word + bits.TrailingZeros64(mask); row < p.RowCount && p.IsDeleted(uint32(row)) {
				termCount -= lengthSums[row+1] - lengthSums[row]
			}
		}
	}
	return termCount
}

// CountLiveRowsWithTerm returns the document frequency of term in a column of Terms.
func (p *Part) CountLiveRowsWithTerm(columnIndex int, term []byte, checkpoint *preempt.Checkpoint) uint64 {
	const chunkPostings = 4096
	postings := p.Terms[columnIndex].FindPostings(term, p.RowCount)
	rowCount := uint64(len(postings))
	for chunk := range slices.Chunk(postings, chunkPostings) {
		if p.deletes.count == 0 || checkpoint.ShouldStop(time.Duration(len(chunk))) {
			break
		}
		rowCount -= p.deletes.countDeleted(chunk)
		p.Terms[columnIndex].VerifyPostings(chunk, checkpoint)
	}
	return rowCount
}

// countDeleted is the sum of isDeleted over postings. It needs no branch for a row unless the copy is outdated.
func (d *deleteSet) countDeleted(postings []text.Posting) (rowCount uint64) {
	bitmap := d.bitmap
	for _, posting := range postings {
		rowCount += bitmap[posting.Row/64].Load() >> (posting.Row % 64) & 1
	}
	if rowCount == 0 || d.newestCount.Load() == d.count {
		return rowCount
	}
	rowCount = 0
	for _, posting := range postings {
		if d.isDeleted(posting.Row) {
			rowCount++
		}
	}
	return rowCount
}
