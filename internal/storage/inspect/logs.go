package inspect

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

// flushRange bounds the flush sequences of a log's live shards.
type flushRange struct{ min, max uint64 }

// readTrimPoints reads that of each log. Without an intact cluster record, no log is checked.
func (c *checker) readTrimPoints(ctx context.Context) error {
	cluster, err := c.catalog.ReadCluster(ctx)
	if err != nil && !isDamaged(err) {
		return fmt.Errorf("read the cluster record: %w", err)
	}
	for log := range cluster.GetLogCount() {
		trimPoint, err := c.catalog.ReadTrimPoint(ctx, log)
		if err == nil {
			c.trimPoints[log] = trimPoint
		}
		if err := c.recordError(catalog.FormatTrimKey(log), err); err != nil {
			return err
		}
	}
	return nil
}

// addFlushSequences counts a lost manifest as flush sequence 0, so that its shard needs the whole log.
func (c *checker) addFlushSequences(records catalog.CollectionRecords) {
	if records.Dropped {
		return
	}
	for _, shard := range records.Collection.GetShards() {
		sequence := records.Manifests[shard.GetId()].GetContents().GetFlushSequence()
		known := c.getFlushRange(shard.GetLog())
		c.flushRanges[shard.GetLog()] = flushRange{min(known.min, sequence), max(known.max, sequence)}
	}
}

func (c *checker) getFlushRange(log uint32) flushRange {
	if known, hasShards := c.flushRanges[log]; hasShards {
		return known
	}
	return flushRange{min: math.MaxUint64}
}

// checkLog verifies that the chunks from the trim point to the log's end are present and intact.
func (c *checker) checkLog(ctx context.Context, log uint32) error {
	flushes, from := c.getFlushRange(log), c.trimPoints[log]
	isOutdated, err := c.checkTrimPoint(ctx, log, flushes.min)
	if err != nil {
		return err
	}
	if isOutdated {
		from = flushes.min
	}
	verification, err := wal.VerifyLog(ctx, c.store, log, from, flushes.max)
	if err != nil {
		return err
	}
	c.maxVersions[format.KindRecord] = max(c.maxVersions[format.KindRecord], verification.MaxRecordVersion)
	c.result.VerifiedObjectCount += verification.IntactChunkCount
	c.result.VerifiedBytes += verification.IntactBytes
	for _, fault := range verification.Faults {
		problem := newProblem(catalog.FormatChunkKey(log, fault.Sequence), fault.Err)
		if fault.Sequence < flushes.min {
			c.addWarning(problem.Key, "every shard has flushed this chunk, which is damaged: %s", problem.Error)
		} else {
			c.result.Problems = append(c.result.Problems, problem)
		}
	}
	return c.checkRequestArchives(ctx, log)
}

// checkRequestArchives only warns: no read depends on these objects, and a later trim deletes them.
func (c *checker) checkRequestArchives(ctx context.Context, log uint32) error {
	faults, err := wal.FindCorruptArchives(ctx, c.store, log)
	for key, fault := range faults {
		c.addWarning(key, "the log's next owner cannot load these request IDs to recognize resends: %v", fault)
	}
	return err
}

// checkTrimPoint reports a trim point that is not above a deleted chunk of those below flushedEnd.
func (c *checker) checkTrimPoint(ctx context.Context, log uint32, flushedEnd uint64) (isOutdated bool, err error) {
	sequence := c.trimPoints[log]
	objects, err := c.catalog.ListChunks(ctx, log, sequence, 0)
	if err != nil {
		return false, err
	}
	for len(objects) > 0 && objects[0].Sequence == sequence {
		objects, sequence = objects[1:], sequence+1
	}
	// The first unlisted chunk has existed if a shard has flushed it, or if a later one is listed.
	if sequence >= flushedEnd || flushedEnd == math.MaxUint64 && len(objects) == 0 {
		return false, nil
	}
	_, err = objstore.ReadRange(ctx, c.store, catalog.FormatChunkKey(log, sequence), 0, make([]byte, 1))
	if !errors.Is(err, objstore.ErrNotFound) {
		return false, err
	}
	trimPoint, err := c.catalog.ReadTrimPoint(ctx, log)
	if err != nil || trimPoint > sequence {
		return false, err
	}
	c.addProblem(catalog.FormatTrimKey(log),
		"the trim point is missing or outdated: it is %d, but flushed chunk %d is deleted", trimPoint, sequence)
	return true, nil
}
