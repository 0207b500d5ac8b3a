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
	"github.com/segue-db/segue/internal/search/keyindex"
)

// rewriteSegments runs a RewriteTask.
func (a *attempt) rewriteSegments(ctx context.Context) (*seguepb.TaskResult, error) {
	fields, err := a.loadIndexedFields(ctx)
	if err != nil {
		return nil, err
	}
	tombstones, err := a.loadTombstones(ctx)
	if err != nil {
		return nil, err
	}
	sources := make([]*rowSource, len(a.task.GetInputs().GetSegments()))
	err = a.visitSegments(ctx, func(ctx context.Context, index int, input *seguepb.Segment) (err error) {
		sources[index], err = a.loadSegmentSource(ctx, input, fields, tombstones)
		return err
	})
	if err != nil {
		return nil, err
	}
	return a.writeRun(ctx, fields, sources, a.task.GetInputs().GetFlushSequence())
}

func (a *attempt) loadSegmentSource(
	ctx context.Context,
	input *seguepb.Segment,
	fields []indexedField,
	tombstones *keyindex.Tombstones,
) (*rowSource, error) {
	reader, err := a.openMappedSegment(ctx, input)
	if err != nil {
		return nil, err
	}
	layout, sizeBytes := segment.NewBatch(a.schema), 0
	for _, file := range input.GetFiles() {
		sizeBytes += int(file.GetSizeBytes())
	}
	source := &rowSource{
		rowCount: reader.RowCount(), rowBytes: sizeBytes / max(reader.RowCount(), 1), readColumn: reader.ReadColumn,
		vectors: make([]column.Vectors, len(layout)), lists: make([][]uint32, len(fields)),
	}
	for index, field := range fields {
		if source.lists[index], err = a.readStoredLists(ctx, input, field); err != nil {
			return nil, err
		}
	}
	return source, a.threads.runJob(ctx, func() error {
		for index := range layout {
			if columnar.IsVectorField(a.schema, layout[index].FieldID) {
				if source.vectors[index], err = reader.ReadVectors(layout[index].FieldID); err != nil {
					return err
				}
			}
		}
		keys, positions, err := a.readKeys(reader)
		source.liveRows = make([]uint32, 0, len(positions))
		for row, position := range positions {
			if key := keys.Bytes(row); a.isInShard(key) && !tombstones.CoversRow(key, position) {
				source.liveRows = append(source.liveRows, uint32(row))
			}
		}
		return err
	})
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
