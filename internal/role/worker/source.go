package worker

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
)

// assignmentBlockRows is the unit of parallel list assignment, and of its cancellation.
const assignmentBlockRows = 2048

// indexedField is a vector field with an active codebook. The first one orders the rows of a run.
type indexedField struct {
	reference *seguepb.CodebookReference
	codebook  *ivf.Codebook
	// columnIndex is the field's index in segment.NewBatch.
	columnIndex int
}

// rowSource is one input of a sorted run: a segment, or some rows of the log.
type rowSource struct {
	rowCount int
	// rowBytes is the average stored size of a row.
	rowBytes int
	// liveRows lists the rows to write, in ascending order.
	liveRows []uint32
	// keys is set only in a rewrite.
	keys *column.Column
	// vectors is indexed like segment.NewBatch. A scalar column's entry has Dimension 0.
	vectors []column.Vectors
	// readColumns replaces each of columns by the scalar column with its field ID. Decoding one can copy it, so it is
	// called only when the run reaches the source.
	readColumns func(columns []*column.Column) error
	// lists[i] has the list of each row under indexed field i, or is nil until assignLists.
	lists [][]uint32
}

func (a *attempt) loadIndexedFields(ctx context.Context) ([]indexedField, error) {
	var fields []indexedField
	layout := segment.NewBatch(a.schema)
	for _, field := range a.schema.GetFields() {
		reference := schema.FindActiveCodebook(a.task.GetCollection(), field.GetId())
		if reference == nil {
			continue
		}
		columnIndex, err := segment.FindColumnIndex(a.schema, layout, field.GetId(), true)
		if err != nil {
			return nil, fmt.Errorf("%w: codebook %d: %w", ErrInvalidTask, reference.GetId(), err)
		}
		codebook, err := a.loadCodebook(ctx, reference)
		if err != nil {
			return nil, err
		}
		fields = append(fields, indexedField{reference, codebook, columnIndex})
	}
	return fields, nil
}

// assignLists computes, in parallel, the lists that the sources do not have yet.
func (a *attempt) assignLists(ctx context.Context, fields []indexedField, sources []*rowSource) error {
	var jobs []func()
	for _, source := range sources {
		for fieldIndex, field := range fields {
			if source.lists[fieldIndex] != nil {
				continue
			}
			source.lists[fieldIndex] = make([]uint32, source.rowCount)
			for firstRow := 0; firstRow < source.rowCount; firstRow += assignmentBlockRows {
				lists := source.lists[fieldIndex][firstRow:min(firstRow+assignmentBlockRows, source.rowCount)]
				jobs = append(
					jobs,
					func() { field.codebook.Assign(source.vectors[field.columnIndex], firstRow, lists) },
				)
			}
		}
	}
	return a.threads.runJobs(ctx, len(jobs), func(index int) error {
		jobs[index]()
		return nil
	})
}

// rowAddress names a row of a source.
type rowAddress struct{ source, row uint32 }

// sortedRun is the live rows of sources, ordered by list.
type sortedRun struct {
	sources []*rowSource
	rows    []rowAddress
	// listEnds[list] is the index in rows at which the list ends. It is nil without an indexed field.
	listEnds []int
}

// sortRows is a stable counting sort by the lists of the first indexed field. It reads no vector.
func sortRows(fields []indexedField, sources []*rowSource) sortedRun {
	listCount, getList := 1, func(*rowSource, uint32) uint32 { return 0 }
	if len(fields) > 0 {
		listCount, getList = fields[0].codebook.ListCount(), func(source *rowSource, row uint32) uint32 { return source.lists[0][row] }
	}
	cursors := make([]int, listCount+1)
	for _, source := range sources {
		for _, row := range source.liveRows {
			cursors[getList(source, row)+1]++
		}
	}
	for list := range listCount {
		cursors[list+1] += cursors[list]
	}
	run := sortedRun{sources: sources, rows: make([]rowAddress, cursors[listCount])}
	for sourceIndex, source := range sources {
		for _, row := range source.liveRows {
			list := getList(source, row)
			run.rows[cursors[list]] = rowAddress{uint32(sourceIndex), row}
			cursors[list]++
		}
	}
	if len(fields) > 0 {
		run.listEnds = cursors[:listCount]
	}
	return run
}

// splitRows cuts the run into parts of equal size, as near to targetBytes as their count allows. A
// cut moves to the nearest list boundary, unless that is more than half a part away: a list that
// large is split, so that memory stays bounded when many vectors are identical.
func (r *sortedRun) splitRows(targetBytes int) [][]rowAddress {
	totalBytes := 0
	for _, source := range r.sources {
		totalBytes += len(source.liveRows) * source.rowBytes
	}
	partCount := max((totalBytes+(targetBytes-1)/2)/targetBytes, 1)
	var parts [][]rowAddress
	start, idealEnd, consumedBytes := 0, 0, 0
	for part := 1; part <= partCount; part++ {
		idealStart := idealEnd
		for idealEnd < len(r.rows) && (part == partCount || consumedBytes < totalBytes/partCount*part) {
			consumedBytes += r.sources[r.rows[idealEnd].source].rowBytes
			idealEnd++
		}
		if end := r.findNearestListEnd(idealEnd, (idealEnd-idealStart)/2); end > start {
			parts, start = append(parts, r.rows[start:end]), end
		}
	}
	return parts
}

// findNearestListEnd returns the list boundary within maxDistance of row that is nearest, or row.
func (r *sortedRun) findNearestListEnd(row, maxDistance int) int {
	next, _ := slices.BinarySearch(r.listEnds, row)
	nearest := row
	for _, end := range r.listEnds[max(next-1, 0):min(next+1, len(r.listEnds))] {
		if distance := max(end-row, row-end); distance <= maxDistance {
			nearest, maxDistance = end, distance
		}
	}
	return nearest
}
