package wal

import (
	"context"
	"maps"
	"slices"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// absentProbeCount is the number of consecutive absent keys that end a log. With two, one lost chunk is not an end.
const absentProbeCount = 2

// findEnd returns a sequence that is above every chunk written before the call, and at most the log's
// end. knownEnd is an earlier end, or 0. A listing only selects the keys to probe: it may omit new
// chunks and show deleted ones. The result is validated against the trim point.
func (b bucketLog) findEnd(ctx context.Context, knownEnd uint64) (uint64, error) {
	var trimPoint, storedEnd uint64
	err := runAll(ctx,
		func(ctx context.Context) (err error) { trimPoint, err = b.readTrimPoint(ctx); return err },
		func(ctx context.Context) (err error) { storedEnd, err = b.catalog.ReadLogEnd(ctx, b.log); return err },
	)
	if err != nil {
		return 0, err
	}
	end, err := b.findListedEnd(ctx, max(knownEnd, trimPoint, storedEnd))
	if err != nil {
		return 0, err
	}
	return b.probeEnd(ctx, end)
}

// restoreEnd is findEnd after restoreLastChunks. Only its result is above every acknowledged chunk that is lost.
func (b bucketLog) restoreEnd(ctx context.Context, knownEnd uint64) (uint64, error) {
	end, err := b.findEnd(ctx, knownEnd)
	if err != nil {
		return 0, err
	}
	return b.restoreLastChunks(ctx, end)
}

// restoreRecentEnd is restoreEnd in fewer round trips, for a knownEnd that is recent. The probes find the end of an
// intact log; only the listing and the stored end pass a gap of several lost chunks.
func (b bucketLog) restoreRecentEnd(ctx context.Context, knownEnd uint64) (uint64, error) {
	var probedEnd, listedEnd, storedEnd uint64
	var hasCopy bool
	err := runAll(ctx,
		func(ctx context.Context) (err error) {
			hasCopy, err = b.catalog.HasChunkCopy(ctx, b.log, knownEnd)
			return err
		},
		func(ctx context.Context) (err error) { probedEnd, err = b.probeEnd(ctx, knownEnd); return err },
		func(ctx context.Context) (err error) { listedEnd, err = b.findListedEnd(ctx, knownEnd); return err },
		func(ctx context.Context) (err error) { storedEnd, err = b.catalog.ReadLogEnd(ctx, b.log); return err },
	)
	end := max(probedEnd, listedEnd, storedEnd)
	if err != nil || end == knownEnd && !hasCopy {
		return end, err
	}
	return b.restoreLastChunks(ctx, end)
}

// excludeLastFences lowers end past the fences just below it, at most to knownEnd. A fence has no record. If it is lost
// before the predecessor's lease ends, that owner can still acknowledge a chunk at its key.
func (b bucketLog) excludeLastFences(ctx context.Context, knownEnd, end uint64) (uint64, error) {
	for ; end > max(knownEnd, firstSequence+1); end-- {
		prefix, _, err := b.probeChunk(ctx, end-1)
		if err != nil || len(prefix) != chunk.FenceSize {
			return end, err
		}
	}
	return end, nil
}

// findListedEnd returns the sequence after the last listed chunk that a GET confirms, and at least from.
func (b bucketLog) findListedEnd(ctx context.Context, from uint64) (uint64, error) {
	for end, cursor := from, from; ; {
		objects, err := b.listChunks(ctx, cursor)
		if err != nil || len(objects) == 0 {
			return end, err
		}
		sequences := make([]uint64, len(objects))
		for i, object := range objects {
			sequences[i] = object.Sequence
		}
		lastIndex := len(sequences) - 1
		confirmedEnd, err := b.probeSequences(ctx, sequences[lastIndex:])
		if err == nil && confirmedEnd == 0 {
			confirmedEnd, err = b.probeSequences(ctx, sequences[:lastIndex])
		}
		end = max(end, confirmedEnd)
		if err != nil || len(objects) < listPageSize {
			return end, err
		}
		if end, err = b.skipChunks(ctx, end, listPageSize/2); err != nil {
			return 0, err
		}
		cursor = max(end, sequences[lastIndex]+1)
	}
}

// probeEnd is findEnd without a listing. It takes a few requests if knownEnd is recent.
func (b bucketLog) probeEnd(ctx context.Context, knownEnd uint64) (uint64, error) {
	// The probes widen, so that they overtake an owner that keeps writing.
	for end, probeCount := knownEnd, absentProbeCount; ; probeCount = min(2*probeCount, readConcurrency) {
		sequences := make([]uint64, probeCount)
		for i := range sequences {
			sequences[i] = end + uint64(i)
		}
		probedEnd := end + uint64(probeCount)
		confirmedEnd, err := b.probeSequences(ctx, sequences)
		if err != nil {
			return 0, err
		}
		end = max(end, confirmedEnd)
		switch {
		case end+absentProbeCount <= probedEnd:
			trimPoint, err := b.readTrimPoint(ctx)
			if err != nil || trimPoint <= end {
				return end, err
			}
			end = trimPoint
		case probeCount == readConcurrency:
			if end, err = b.skipChunks(ctx, end, readConcurrency); err != nil {
				return 0, err
			}
		}
	}
}

// probeSequences returns the sequence after the highest existing chunk among sequences, or 0.
func (b bucketLog) probeSequences(ctx context.Context, sequences []uint64) (uint64, error) {
	ends := make([]uint64, len(sequences)+1)
	err := runParallel(ctx, len(sequences), func(ctx context.Context, i int) error {
		_, exists, err := b.probeChunk(ctx, sequences[i])
		if exists {
			ends[i] = sequences[i] + 1
		}
		return err
	})
	return slices.Max(ends), err
}

// skipChunks raises a lower bound of the end by exponential search, until at most minStep chunks remain.
func (b bucketLog) skipChunks(ctx context.Context, end, minStep uint64) (uint64, error) {
	growing := true
	for step := minStep; step >= minStep; {
		_, exists, err := b.probeChunk(ctx, end+step)
		if err != nil {
			return 0, err
		}
		if exists {
			end += step + 1
		}
		growing = growing && exists
		if growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return end, nil
}

// findEnd returns a read index from the bucket.
func (l *logClient) findEnd(ctx context.Context) (uint64, error) {
	knownEnd := l.feed.getKnownEnd()
	end, err := l.findEndWithFences(ctx, knownEnd)
	if err != nil {
		return 0, err
	}
	return l.bucket.excludeLastFences(ctx, knownEnd, end)
}

func (l *logClient) findEndWithFences(ctx context.Context, knownEnd uint64) (uint64, error) {
	if l.IsFresh(l.bucket.log, knownEnd) {
		return l.bucket.restoreRecentEnd(ctx, knownEnd)
	}
	// An older end may have been trimmed since, and the trim point that would show it may be lost.
	end, err := l.bucket.restoreEnd(ctx, knownEnd)
	if err != nil {
		return 0, err
	}
	flushSequence, err := l.bucket.readAnyFlushSequence(ctx)
	if err != nil || flushSequence <= end {
		return end, err
	}
	return l.bucket.restoreEnd(ctx, flushSequence)
}

// readAnyFlushSequence returns the flush sequence of one live shard of the log, or 0 if it has none.
// Every live shard holds the trim point, so no chunk at or above the result was trimmed before the call.
func (b bucketLog) readAnyFlushSequence(ctx context.Context) (uint64, error) {
	directory, err := b.catalog.ReadDirectory(ctx)
	if err != nil {
		return 0, ignoreDamage(err)
	}
	for collectionIDs := range slices.Chunk(slices.Sorted(maps.Values(directory.GetCollections())), readConcurrency) {
		flushSequences := make([]uint64, len(collectionIDs))
		err := runParallel(ctx, len(collectionIDs), func(ctx context.Context, i int) (err error) {
			flushSequences[i], err = b.readCollectionFlushSequence(ctx, collectionIDs[i])
			return err
		})
		if flushSequence := slices.Max(flushSequences); err != nil || flushSequence != 0 {
			return flushSequence, err
		}
	}
	return 0, nil
}

// readCollectionFlushSequence is readAnyFlushSequence for the shards of one collection.
func (b bucketLog) readCollectionFlushSequence(ctx context.Context, collectionID uint64) (uint64, error) {
	collection, err := b.catalog.ReadCollection(ctx, collectionID)
	if err != nil {
		return 0, ignoreDamage(err)
	}
	for _, shard := range collection.GetShards() {
		if shard.GetLog() != b.log {
			continue
		}
		manifest, err := b.catalog.ReadManifest(ctx, collectionID, shard.GetId())
		if ignoreDamage(err) != nil {
			return 0, err
		}
		// A sealed shard that the record lists still holds the trim point. If a split has replaced it
		// since, its flush sequence was valid at the earlier read of the record.
		if err == nil {
			return manifest.GetContents().GetFlushSequence(), nil
		}
	}
	return 0, nil
}

// ignoreDamage returns nil for a missing or corrupt object, and otherwise err.
func ignoreDamage(err error) error {
	if catalog.IsUnreadable(err) {
		return nil
	}
	return err
}
