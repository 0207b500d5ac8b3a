package worker

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// rewriteSegments runs a RewriteTask.
func (a *attempt) rewriteSegments(ctx context.Context) (*seguepb.TaskResult, error) {
	fields, err := a.loadIndexedFields(ctx)
	if err != nil {
		return nil, err
	}
	inputs := make([]rewriteInput, len(a.task.GetInputs().GetSegments()))
	err = a.visitSegments(ctx, func(ctx context.Context, index int, input *seguepb.Segment) (err error) {
		inputs[index], err = a.loadRewriteInput(ctx, input, fields)
		return err
	})
	if err != nil {
		return nil, err
	}
	sources, err := a.selectLiveRows(ctx, inputs)
	if err != nil {
		return nil, err
	}
	return a.writeRun(ctx, fields, sources, a.task.GetInputs().GetFlushSequence())
}

// rewriteInput is a segment whose source has no liveRows yet.
type rewriteInput struct {
	source    *rowSource
	keys      column.Column
	positions []schema.Position
}

// selectLiveRows returns the sources of inputs with their liveRows.
func (a *attempt) selectLiveRows(ctx context.Context, inputs []rewriteInput) ([]*rowSource, error) {
	keyFilter, err := a.buildKeyFilter(ctx, inputs)
	if err != nil {
		return nil, err
	}
	tombstones, err := a.loadTombstones(ctx, keyFilter)
	if err != nil {
		return nil, err
	}
	sources := make([]*rowSource, len(inputs))
	return sources, a.visitSegments(ctx, func(ctx context.Context, index int, _ *seguepb.Segment) error {
		return a.threads.runJob(ctx, func() error {
			input := &inputs[index]
			liveRows := make([]uint32, 0, len(input.positions))
			for row, position := range input.positions {
				if key := input.keys.Bytes(row); a.isInShard(key) && !tombstones.CoversRow(key, position) {
					liveRows = append(liveRows, uint32(row))
				}
			}
			sources[index], input.source.liveRows, input.source.keys = input.source, liveRows, &input.keys
			return nil
		})
	})
}

// buildKeyFilter returns nil unless most tombstones have other keys than inputs. A loaded shard has a tombstone for each
// of its rows, so without a filter, each rewrite of a part would index the keys of the whole.
func (a *attempt) buildKeyFilter(ctx context.Context, inputs []rewriteInput) (*keyindex.KeyFilter, error) {
	rowCount, tombstoneCount := 0, uint64(0)
	for _, input := range inputs {
		rowCount += input.keys.Len()
	}
	for _, file := range a.listNeededTombstones() {
		tombstoneCount += file.GetTombstoneCount()
	}
	if tombstoneCount <= 2*uint64(rowCount) {
		return nil, nil
	}
	keyFilter := keyindex.NewKeyFilter(rowCount)
	return &keyFilter, a.visitSegments(ctx, func(ctx context.Context, index int, _ *seguepb.Segment) error {
		return a.threads.runJob(ctx, func() error {
			keyFilter.AddKeys(&inputs[index].keys)
			return nil
		})
	})
}

func (a *attempt) loadRewriteInput(
	ctx context.Context, input *seguepb.Segment, fields []indexedField,
) (result rewriteInput, err error) {
	reader, err := a.openMappedSegment(ctx, input)
	if err != nil {
		return result, err
	}
	layout, sizeBytes := segment.NewBatch(a.schema), 0
	for _, file := range input.GetFiles() {
		sizeBytes += int(file.GetSizeBytes())
	}
	rowBytes := sizeBytes/max(reader.RowCount(), 1) + schema.CountPaddingBytes(schema.ListPaddedFields(a.schema, input))
	source := &rowSource{
		rowCount: reader.RowCount(), rowBytes: rowBytes, readColumns: reader.readColumns,
		vectors: make([]column.Vectors, len(layout)), lists: make([][]uint32, len(fields)),
	}
	for index, field := range fields {
		if source.lists[index], err = a.readStoredLists(ctx, input, field); err != nil {
			return result, err
		}
	}
	result.source = source
	err = a.threads.runJob(ctx, func() (err error) {
		for index := range layout {
			if columnar.IsVectorField(a.schema, layout[index].FieldID) {
				if source.vectors[index], err = reader.ReadVectors(layout[index].FieldID); err != nil {
					return err
				}
			}
		}
		result.keys, result.positions, err = a.readKeys(reader)
		return err
	})
	return result, err
}

// readStoredLists returns the list of each row of input, or nil if input has no index under field's codebook.
func (a *attempt) readStoredLists(
	ctx context.Context,
	input *seguepb.Segment,
	field indexedField,
) (lists []uint32, err error) {
	position := slices.IndexFunc(input.GetIndexes(), func(stored *seguepb.IndexReference) bool {
		return stored.GetFieldId() == field.reference.GetFieldId() && stored.GetCodebookId() == field.reference.GetId()
	})
	if position < 0 {
		return nil, nil
	}
	file := input.GetIndexes()[position].GetFile()
	codec, err := a.env.Codecs.Indexes.Find(file.GetVersion())
	if err != nil {
		return nil, err
	}
	mapped, err := a.mapInput(ctx, file)
	if err != nil {
		return nil, err
	}
	err = a.threads.runJob(ctx, func() error {
		index, err := codec.Open(mapped.Data, field.codebook.Codebook)
		if err != nil {
			return fmt.Errorf("%s: %w", file.GetKey(), err)
		}
		if uint64(index.RowCount()) != input.GetRowCount() {
			return format.NewCorruptError(
				format.KindIndex,
				"%s has %d rows, expected %d",
				file.GetKey(),
				index.RowCount(),
				input.GetRowCount(),
			)
		}
		lists = index.AppendLists(make([]uint32, 0, index.RowCount()))
		return nil
	})
	return lists, err
}
