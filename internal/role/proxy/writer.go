package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	appendRetryDelay = 50 * time.Millisecond
	// minWriteWeight is the memory that a write is charged beyond its columns.
	minWriteWeight = 16 << 10
	// maxEncodedBytes leaves room for the log's overhead per record, so that no log finds its part too large.
	maxEncodedBytes = wal.MaxAppendBytes - 1<<20
)

// logAppender is the part of wal.Client that writes.
type logAppender interface {
	CheckAppend(ctx context.Context, log uint32) error
	Append(ctx context.Context, log uint32, records []wal.Record) (uint64, error)
}

// writer splits mutations by shard and appends them to the logs.
type writer struct {
	logs              logAppender
	acquireGeneration func(context.Context) (format.Generation, error)
	codecs            format.Codecs[record.Codec]
	metrics           *metrics
	config            Config
	inFlight          limiter
	queue             writeQueue
}

// logPart is the share of a write that goes to one log.
type logPart struct {
	log     uint32
	records []wal.Record
	err     error
}

func newWriter(
	logs logAppender, acquireGeneration func(context.Context) (format.Generation, error),
	codecs format.Codecs[record.Codec], metrics *metrics, config Config,
) *writer {
	return &writer{
		logs: logs, acquireGeneration: acquireGeneration, codecs: codecs, metrics: metrics, config: config,
		inFlight: limiter{capacity: int64(config.MaxWriteBytes)},
	}
}

func (w *writer) Write(ctx context.Context, collection *milvusapi.Collection, mutation record.Mutation) error {
	weight := minWriteWeight
	for index := range mutation.Rows {
		weight += len(mutation.Rows[index].Data)
	}
	queued := w.queue.tryAddWrite(readClock(), w.inFlight.used.Load())
	if queued == nil {
		w.metrics.write.overloaded.Inc()
		return milvusapi.NewError(milvusapi.ErrUnavailable, "overload: no row was written, because earlier writes are queueing; retry after a backoff")
	}
	defer func() { w.queue.removeWrite(queued, readClock(), weight) }()
	if !w.inFlight.tryAcquire(weight) {
		w.metrics.write.overloaded.Inc()
		return milvusapi.NewError(milvusapi.ErrUnavailable, "overload: the proxy is at its limit of %d bytes of concurrent writes", w.config.MaxWriteBytes)
	}
	defer w.inFlight.release(weight)
	startTime := time.Now()
	parts, err := w.prepareParts(ctx, collection, mutation)
	if err == nil {
		err = w.appendParts(ctx, parts)
	}
	w.metrics.write.recordResult(time.Since(startTime), err)
	if err == nil {
		w.metrics.writtenRows.Add(float64(mutation.Rows.Len()))
	}
	return err
}

// prepareParts checks that every log admits the write, and encodes one record for each shard.
func (w *writer) prepareParts(ctx context.Context, collection *milvusapi.Collection, mutation record.Mutation) ([]*logPart, error) {
	collectionRecord := collection.GetCollection()
	shards := collectionRecord.GetShards()
	if !coversHashSpace(shards) {
		return nil, newIncompleteError(collection)
	}
	rowsByShard := splitRows(shards, mutation.Rows.Keys())
	var parts []*logPart
	findPart := func(log uint32) int {
		return slices.IndexFunc(parts, func(part *logPart) bool { return part.log == log })
	}
	for index, shard := range shards {
		if len(rowsByShard[index]) > 0 && findPart(shard.GetLog()) < 0 {
			if err := w.logs.CheckAppend(ctx, shard.GetLog()); err != nil {
				return nil, newRefusal(err)
			}
			parts = append(parts, &logPart{log: shard.GetLog()})
		}
	}
	generation, err := w.acquireGeneration(ctx)
	if err != nil {
		return nil, newRefusal(err)
	}
	codec, err := w.codecs.FindForGeneration(generation)
	if err != nil {
		return nil, newRefusal(err)
	}
	encodedBytes := 0
	for index, rows := range rowsByShard {
		if len(rows) == 0 {
			continue
		}
		shardMutation := mutation
		if len(rows) < mutation.Rows.Len() {
			shardMutation.Rows = mutation.Rows.Select(rows)
		}
		data, err := codec.Encode(collectionRecord.GetSchema(), shardMutation)
		if err != nil {
			return nil, fmt.Errorf("encode the log record: %w", err)
		}
		if encodedBytes += len(data); encodedBytes > maxEncodedBytes {
			return nil, milvusapi.NewError(milvusapi.ErrInvalid, "the encoded rows exceed the limit of %d bytes", maxEncodedBytes)
		}
		part := parts[findPart(shards[index].GetLog())]
		part.records = append(part.records, wal.Record{
			CollectionID: collectionRecord.GetId(), Range: shards[index].GetRange(), RowCount: len(rows), Version: codec.Version(), Data: data,
		})
	}
	return parts, nil
}

// splitRows returns the ascending rows of each shard, with only the last row of each key.
func splitRows(shards []*seguepb.Shard, keys *column.Column) [][]uint32 {
	rowsByShard := make([][]uint32, len(shards))
	// The map's keys are substrings of one copy of the column, which saves an allocation per row.
	text, end := string(keys.Data), len(keys.Data)
	seen := make(map[string]struct{}, keys.Len())
	for row := keys.Len() - 1; row >= 0; row-- {
		key := keys.Bytes(row)
		if keys.Width == 0 {
			end = int(keys.Offsets[row+1])
		}
		previousCount := len(seen)
		if seen[text[end-len(key):end]] = struct{}{}; len(seen) > previousCount {
			index := findShardIndex(shards, key)
			rowsByShard[index] = append(rowsByShard[index], uint32(row))
		}
		end -= len(key)
	}
	for _, rows := range rowsByShard {
		slices.Reverse(rows)
	}
	return rowsByShard
}

// appendParts returns a refusal only if no log can have accepted its part. Once one may have, the
// refused parts are sent again until the retry timeout, and any remaining failure is ErrOutcomeUnknown.
func (w *writer) appendParts(ctx context.Context, parts []*logPart) error {
	w.appendInParallel(ctx, parts)
	if len(parts) > 0 && !slices.ContainsFunc(parts, func(part *logPart) bool { return !errors.Is(part.err, wal.ErrNotLogged) }) {
		return newRefusal(parts[0].err)
	}
	for deadline := time.Now().Add(w.config.RetryTimeout); ; {
		refused := slices.DeleteFunc(slices.Clone(parts), func(part *logPart) bool {
			return !errors.Is(part.err, wal.ErrNotLogged) || errors.Is(part.err, wal.ErrCollectionDropped) || errors.Is(part.err, wal.ErrInvalidRecords)
		})
		if len(refused) == 0 || time.Now().After(deadline) || !syncutil.Sleep(ctx, appendRetryDelay) {
			break
		}
		w.appendInParallel(ctx, refused)
	}
	for _, part := range parts {
		if part.err != nil {
			return milvusapi.NewError(milvusapi.ErrOutcomeUnknown, "some rows may have been written: %v", part.err)
		}
	}
	return nil
}

func (w *writer) appendInParallel(ctx context.Context, parts []*logPart) {
	var group sync.WaitGroup
	for index, part := range parts {
		appendPart := func() { _, part.err = w.logs.Append(ctx, part.log, part.records) }
		if index < len(parts)-1 {
			group.Go(appendPart)
		} else {
			appendPart()
		}
	}
	group.Wait()
}

// newRefusal returns the error of a write that no log has accepted. A dropped collection is a
// transient failure: after newer routing, the name is unknown or belongs to another collection.
func newRefusal(cause error) error {
	if errors.Is(cause, wal.ErrInvalidRecords) {
		return milvusapi.NewError(milvusapi.ErrInvalid, "%v", cause)
	}
	return milvusapi.NewError(milvusapi.ErrUnavailable, "no row was written: %v", cause)
}
