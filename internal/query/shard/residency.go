package shard

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// maxNarrowValueBytes is the mean size of a value up to which a column has filecache.IndexPriority.
const maxNarrowValueBytes = 64

// columnRanges is the file ranges of one column of a segment.
type columnRanges struct {
	// values is empty for a column on the heap, and index for one without a vector index or a term index.
	values, index []*filecache.Range
}

// residentColumns caches the state of the ranges of one manifest's segments. It is immutable.
type residentColumns struct {
	// version is the filecache.GetResidencyVersion from before the ranges were read.
	version uint64
	// searched has the columns whose ranges were marked as used, and resident those that are resident in every segment.
	searched, resident filter.ColumnSet
}

func areResident(ranges []*filecache.Range) bool {
	return !slices.ContainsFunc(ranges, func(r *filecache.Range) bool { return !r.IsResident() })
}

func (c columnRanges) listRanges() []*filecache.Range { return slices.Concat(c.index, c.values) }

// getPriority returns that of the values of a segment's column.
func (s *RowSet) getPriority(columnIndex int) filecache.Priority {
	switch vectors := &s.Vectors[columnIndex]; {
	case len(vectors.Vectors.Pages) == 0 && s.estimateValueBytes(columnIndex) <= maxNarrowValueBytes:
		return filecache.IndexPriority
	case len(vectors.Vectors.Pages) > 0 && (vectors.Index == nil || !vectors.Index.HasRefiner()):
		return filecache.RerankPriority
	}
	return filecache.ResultPriority
}

// findValueRanges returns the ranges of a column in files.
func (s *openSegment) findValueRanges(files []*filecache.File, columnIndex int) []*filecache.Range {
	values := &s.Table.Columns[columnIndex]
	parts, locations := [][]byte{values.Data}, [][]byte{values.Nulls, column.Cast[byte](values.Offsets)}
	parts = append(parts, s.Vectors[columnIndex].Vectors.Pages...)
	priority := s.getPriority(columnIndex)
	if priority == filecache.IndexPriority {
		return filecache.FindRanges(files, priority, append(parts, locations...)...)
	}
	// With its location in memory, a value on the disk costs one read.
	return append(filecache.FindRanges(files, priority, parts...),
		filecache.FindRanges(files, filecache.IndexPriority, locations...)...)
}

// PrepareSegments follows a first load with Config.DefersOptionalWork. It copies the columns that searches use into memory, and advises the kernel
// of the rest. Reads are right without it, and may run meanwhile.
func (r *Replica) PrepareSegments(ctx context.Context) error {
	view, isLoaded := r.AcquireView()
	if !isLoaded {
		return ErrNotLoaded
	}
	defer view.Release()
	ctx = preempt.WithPool(ctx, r.config.Pool)
	checkpoint := preempt.NewCheckpoint(ctx)
	return checkpoint.RunJobs(len(view.segments), func(index int, _ *preempt.Checkpoint) error {
		return r.runGuarded(func() error {
			r.copySearchedRanges(ctx, view.segments[index].openSegment, view)
			r.advisePaging(ctx, view.segments[index], &view.version)
			return ctx.Err()
		})
	})
}

// copySearchedRanges makes a column of a new segment resident if searches use that column of the segments of view, or
// of the replica's peers. One segment that is not resident would make each search record its reads of all others.
func (r *Replica) copySearchedRanges(ctx context.Context, added *openSegment, view *View) {
	for columnIndex, ranges := range added.ranges {
		useTime := r.getPeerUseTime(added.Table.Columns[columnIndex].FieldID)
		if ownUseTime := view.getUseTime(columnIndex); ownUseTime.After(useTime) {
			useTime = ownUseTime
		}
		for _, searched := range ranges.listRanges() {
			searched.MarkUsed(useTime)
			searched.MakeResident(ctx)
		}
	}
}

// getUseTime returns when a search has last used a column of the segments.
func (v *View) getUseTime(columnIndex int) (useTime time.Time) {
	for _, segment := range v.segments {
		if columnIndex >= len(segment.ranges) {
			continue
		}
		for _, r := range segment.ranges[columnIndex].listRanges() {
			if r.GetUseTime().After(useTime) {
				useTime = r.GetUseTime()
			}
		}
	}
	return useTime
}

// FindResidentColumns returns the columns whose values and vector indexes need no verification in any part, as long as
// filecache.GetEvictionCount keeps the value that it had before the call. It asks for searched to become resident.
func (v *View) FindResidentColumns(searched filter.ColumnSet) filter.ColumnSet {
	resident := v.findResidentSegmentColumns(searched)
	if spilled := v.GetUnflushedPart().spilled; spilled != nil {
		resident &^= spilled.columns
	}
	return resident
}

func (v *View) findResidentSegmentColumns(searched filter.ColumnSet) filter.ColumnSet {
	version, cached := filecache.GetResidencyVersion(), v.residentColumns.Load()
	if cached != nil && cached.version == version {
		if searched&^cached.searched == 0 {
			return cached.resident
		}
		searched |= cached.searched
	}
	result, now := &residentColumns{version, searched, ^filter.ColumnSet(0)}, time.Now()
	for _, segment := range v.segments {
		for columnIndex, ranges := range segment.ranges {
			for _, r := range ranges.listRanges() {
				if searched&filter.GetColumnSet(columnIndex) != 0 {
					r.MarkUsed(now)
				}
				if !r.IsResident() {
					result.resident &^= filter.GetColumnSet(columnIndex)
				}
			}
		}
	}
	v.residentColumns.Store(result)
	return result.resident
}

// needsVerification reports whether the values of a column that were read before the call can be damaged.
// A padding is on the heap, and has no ranges.
func (s *RowSet) needsVerification(columnIndex int) bool {
	if s.segment == nil {
		return s.spilled.hasColumn(columnIndex)
	}
	return !areResident(s.segment.getValueRanges(columnIndex))
}

// getValueRanges accepts a column that was added after the segment's load.
func (s *openSegment) getValueRanges(columnIndex int) []*filecache.Range {
	if columnIndex >= len(s.ranges) {
		return nil
	}
	return s.ranges[columnIndex].values
}
