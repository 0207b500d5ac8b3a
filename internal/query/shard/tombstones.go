package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// maxTombstonePartCount bounds the passes of a load over the keys of its segments.
const maxTombstonePartCount = 64

// applyTombstones marks the covered rows of segments, of which number i reflects the tombstones below
// appliedSequences[i]. A merge takes several times the memory that a load retains, so the tombstones are divided
// into as many parts as the budget of ctx requires.
func (l *loader) applyTombstones(ctx context.Context, segments []liveSegment, appliedSequences []uint64) error {
	if len(segments) == 0 {
		return nil
	}
	streams, err := l.openTombstones(&l.next.version, slices.Min(appliedSequences))
	if err != nil {
		return err
	}
	tombstoneCount, tombstoneEnd := 0, uint64(0)
	for _, stream := range streams {
		tombstoneCount += stream.Count
	}
	for _, file := range l.next.manifest.GetContents().GetTombstoneFiles() {
		tombstoneEnd = max(tombstoneEnd, file.GetEndSequence())
	}
	for start, partCount := 0, 1; start < tombstoneCount; {
		end := start + (tombstoneCount+partCount-1)/partCount
		part := sliceStreams(streams, start, end)
		// The reservation includes the pass, so that other loads wait for its memory instead of failing.
		err := memory.RunAllocation(ctx, memory.Essential, keyindex.EstimateMergeBytes(part), func() error {
			merged := keyindex.MergeStreams(part, column.MaxDataBytes)
			return l.forEachSegment(ctx, func(ctx context.Context, index int) error {
				if appliedSequences[index] >= tombstoneEnd {
					return nil
				}
				return l.markCoveredRows(ctx, &segments[index], merged)
			})
		})
		switch {
		case err == nil:
			start = end
		case errors.Is(err, memory.ErrExhausted) && partCount < maxTombstonePartCount:
			partCount *= 2
		default:
			return err
		}
	}
	return nil
}

// markCoveredRows replaces the deletes of segment before it changes those of the current state.
func (l *loader) markCoveredRows(ctx context.Context, segment *liveSegment, tombstones *keyindex.Tombstones) error {
	isShared := l.previous != nil &&
		slices.ContainsFunc(
			l.previous.segments,
			func(other liveSegment) bool { return other.deletes == segment.deletes },
		)
	return segment.forEachCoveredRow(ctx, tombstones, func(row uint32) {
		if segment.deletes.isMarked(row) {
			return
		}
		if isShared {
			// The manifest is ahead of the log. The current views must keep this row, because
			// they do not have the row that replaced it.
			segment.deletes, isShared = segment.deletes.clone(segment.reader.RowCount()), false
		}
		segment.deletes.markDeleted(row)
	})
}

// sliceStreams returns the tombstones with an index in [start, end), counted through all streams.
func sliceStreams(streams []tombstone.Stream, start, end int) (part []tombstone.Stream) {
	for _, stream := range streams {
		if first, last := max(start, 0), min(end, stream.Count); first < last {
			part = append(part, sliceStream(stream, first, last))
		}
		start, end = start-stream.Count, end-stream.Count
	}
	return part
}

func sliceStream(stream tombstone.Stream, start, end int) tombstone.Stream {
	if end-start == stream.Count {
		return stream
	}
	part := tombstone.Stream{Layout: stream.Layout, Count: end - start}
	part.Visit = func(visit func([]byte, schema.Position)) {
		index := 0
		stream.Visit(func(key []byte, position schema.Position) {
			if start <= index && index < end {
				visit(key, position)
			}
			index++
		})
	}
	part.Visit(func(key []byte, _ schema.Position) { part.KeyBytes += len(key) })
	return part
}
