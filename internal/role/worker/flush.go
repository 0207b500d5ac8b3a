package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
	"github.com/segue-db/segue/internal/storage/wal"
)

// logPartBytes is the volume of records that one job decodes into one rowSource.
const logPartBytes = 4 << 20

var errFlushLimit = errors.New("the flush has reached its memory limit")

// logPart is the decoded form of consecutive records, without the rows outside the shard.
type logPart struct {
	// rows has the inserted and upserted rows, in the columns of segment.NewBatch.
	rows column.Batch
	// tombstones has the key and position of every row and of every delete.
	tombstones tombstone.Set
}

// flushLog runs a FlushTask.
func (a *attempt) flushLog(ctx context.Context) (*seguepb.TaskResult, error) {
	endSequence := a.task.GetFlush().GetEndSequence()
	if start := a.task.GetInputs().GetFlushSequence(); endSequence < start {
		return nil, fmt.Errorf(
			"%w: flush.end_sequence %d is below inputs.flush_sequence %d",
			ErrInvalidTask,
			endSequence,
			start,
		)
	}
	groups, earlyEndSequence, err := a.readLogEntries(ctx, endSequence)
	if err != nil || len(groups) == 0 {
		return &seguepb.TaskResult{}, err
	}
	endSequence = cmp.Or(earlyEndSequence, endSequence)
	fields, err := a.loadIndexedFields(ctx)
	if err != nil {
		return nil, err
	}
	releaseMemory, err := a.flushMemory.reserveEntries(ctx, groups)
	if err != nil {
		return nil, err
	}
	defer releaseMemory()
	partsByGroup := make([][]logPart, len(groups))
	err = a.threads.runJobs(ctx, len(groups), func(index int) (err error) {
		partsByGroup[index], err = a.decodeEntries(groups[index])
		groups[index] = nil
		return err
	})
	if err != nil {
		return nil, err
	}
	parts := slices.Concat(partsByGroup...)
	sets := make([]tombstone.Set, len(parts))
	for index := range parts {
		sets[index] = parts[index].tombstones
	}
	storedPositions, err := a.listStoredPositions(ctx)
	if err != nil {
		return nil, err
	}
	var tombstones *keyindex.Tombstones
	sources := make([]*rowSource, len(parts))
	err = a.threads.runJob(ctx, func() error {
		tombstones = keyindex.MergeTombstones(sets, a.maxColumnBytes)
		for index := range parts {
			sources[index] = a.newLogSource(parts[index].rows, len(fields), tombstones, storedPositions)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	var result *seguepb.TaskResult
	var tombstoneFiles []*seguepb.TombstoneFile
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		tombstoneFiles, err = a.writeTombstones(ctx, tombstones.ListSets(), endSequence)
		return err
	})
	group.Go(func() (err error) {
		result, err = a.writeRun(ctx, fields, sources, endSequence)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result.TombstoneFiles, result.EarlyEndSequence = tombstoneFiles, earlyEndSequence
	return result, nil
}

// listStoredPositions returns the positions of the flushed chunks' rows that the run must omit.
func (a *attempt) listStoredPositions(ctx context.Context) (map[schema.Position]bool, error) {
	if !a.task.GetFlush().GetOmitsStoredRows() {
		return nil, nil
	}
	var mutex sync.Mutex
	stored, start, end := map[schema.Position]bool{}, a.task.GetInputs().
		GetFlushSequence(),
		a.task.GetFlush().
			GetEndSequence()
	err := a.visitSegments(ctx, func(ctx context.Context, _ int, input *seguepb.Segment) error {
		reader, err := a.openRemoteSegment(ctx, input)
		if err != nil {
			return err
		}
		_, positions, err := a.readKeys(reader)
		mutex.Lock()
		defer mutex.Unlock()
		for _, position := range positions {
			if start <= position.Sequence() && position.Sequence() < end {
				stored[position] = true
			}
		}
		return err
	})
	return stored, err
}

// readLogEntries returns the shard's records below endSequence, in groups of about logPartBytes. If the task may end
// early, it stops after the chunk with which they reach the memory limit, and returns the sequence of the next record.
func (a *attempt) readLogEntries(
	ctx context.Context, endSequence uint64,
) (groups [][]wal.Entry, earlyEndSequence uint64, err error) {
	shard, groupBytes, totalBytes, limitBytes := a.task.GetShard(), logPartBytes, 0, math.MaxInt
	if a.task.GetFlush().GetMayEndEarly() {
		limitBytes = int(a.flushMemory.getLimitBytes())
	}
	var lastSequence uint64
	selector := wal.Selector{Log: shard.GetLog(), CollectionID: a.task.GetCollection().GetId(), Range: shard.GetRange()}
	err = a.log.ReadRange(
		ctx,
		selector,
		a.task.GetInputs().GetFlushSequence(),
		endSequence,
		func(batch wal.Batch) error {
			for _, entry := range batch.Entries {
				if sequence := entry.Position.Sequence(); totalBytes >= limitBytes && sequence > lastSequence {
					earlyEndSequence = sequence
					return errFlushLimit
				}
				lastSequence, totalBytes = entry.Position.Sequence(), totalBytes+len(entry.Data)
				if groupBytes >= logPartBytes {
					groups, groupBytes = append(groups, nil), 0
				}
				groups[len(groups)-1] = append(groups[len(groups)-1], entry)
				groupBytes += len(entry.Data)
			}
			return nil
		},
	)
	if errors.Is(err, errFlushLimit) {
		err = nil
	}
	return groups, earlyEndSequence, err
}

// decodeEntries starts a part at each record that lacks more fields than the preceding one. So the paddings are at the
// start of their columns, where they take no memory.
func (a *attempt) decodeEntries(entries []wal.Entry) (parts []logPart, _ error) {
	mutations := make([]record.Mutation, len(entries))
	first, previousPaddingCount := 0, len(a.schema.GetFields())
	for index, entry := range entries {
		mutation, err := record.Decode(a.env.Codecs.Records, a.schema, entry.Data)
		if err == nil && mutation.Rows.Len() != entry.RowCount {
			err = format.NewCorruptError(
				format.KindRecord,
				"row count is %d, and its chunk states %d",
				mutation.Rows.Len(),
				entry.RowCount,
			)
		}
		if err != nil {
			return nil, fmt.Errorf(
				"log %d, sequence %d: %w",
				a.task.GetShard().GetLog(),
				entry.Position.Sequence(),
				err,
			)
		}
		if mutations[index] = mutation; mutation.Operation == record.Delete {
			continue
		}
		paddingCount := countPaddings(mutation.Rows)
		if paddingCount > previousPaddingCount {
			parts, first = append(parts, a.buildLogPart(entries[first:index], mutations[first:index])), index
		}
		previousPaddingCount = paddingCount
	}
	return append(parts, a.buildLogPart(entries[first:], mutations[first:])), nil
}

func countPaddings(rows column.Batch) (paddingCount int) {
	for index := range rows {
		if rows[index].RepeatCount > 0 {
			paddingCount++
		}
	}
	return paddingCount
}

// buildLogPart takes the mutation of each of entries.
func (a *attempt) buildLogPart(entries []wal.Entry, mutations []record.Mutation) logPart {
	part, putCount := logPart{rows: segment.NewBatch(a.schema)}, 0
	part.tombstones.Keys = *part.rows.Keys()
	valueBytes := make([]int, len(part.rows))
	for _, mutation := range mutations {
		if mutation.Operation == record.Delete {
			continue
		}
		putCount += mutation.Rows.Len()
		for index := range mutation.Rows {
			valueBytes[index] += len(mutation.Rows[index].Data)
		}
	}
	originalFieldCount := schema.CountOriginalFields(a.schema)
	for index := range part.rows {
		if index < originalFieldCount || index == len(part.rows)-1 {
			part.rows[index].Data = make([]byte, 0, max(putCount*part.rows[index].Width, valueBytes[index]))
		}
	}
	for index, mutation := range mutations {
		for row := range mutation.Rows.Len() {
			key, position := mutation.Rows.Keys().Bytes(row), entries[index].Position+schema.Position(row)
			if !a.isInShard(key) {
				continue
			}
			part.tombstones.Keys.Append(key)
			part.tombstones.Positions = append(part.tombstones.Positions, position)
			if mutation.Operation == record.Delete {
				continue
			}
			for columnIndex := range mutation.Rows {
				if values := &part.rows[columnIndex]; columnIndex < originalFieldCount {
					values.AppendRow(&mutation.Rows[columnIndex], row)
				} else {
					values.AppendCompressed(&mutation.Rows[columnIndex], row)
				}
			}
			part.rows[len(part.rows)-1].AppendInt64(int64(position))
		}
	}
	return part
}

func (a *attempt) newLogSource(
	rows column.Batch,
	indexedFieldCount int,
	tombstones *keyindex.Tombstones,
	storedPositions map[schema.Position]bool,
) *rowSource {
	source := &rowSource{
		rowCount: rows.Len(), vectors: make([]column.Vectors, len(rows)), lists: make([][]uint32, indexedFieldCount),
		readColumns: func(columns []*column.Column) error {
			for _, values := range columns {
				*values = *rows.Find(values.FieldID)
			}
			return nil
		},
	}
	for index := range rows {
		source.rowBytes += (columnar.GetBlockSize(&rows[index]) + rows[index].CountRepeatedBytes()) / max(rows.Len(), 1)
		if columnar.IsVectorField(a.schema, rows[index].FieldID) {
			source.vectors[index] = column.WrapVectors(
				columnar.GetVectorEncoding(a.schema, rows[index].FieldID),
				&rows[index],
			)
		}
	}
	for row, position := range column.Cast[schema.Position](rows.Find(schema.PositionFieldID).Data) {
		if !tombstones.CoversRow(rows.Keys().Bytes(row), position) && !storedPositions[position] {
			source.liveRows = append(source.liveRows, uint32(row))
		}
	}
	return source
}
