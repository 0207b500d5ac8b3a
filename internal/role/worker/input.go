package worker

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// remoteObject reads ranges of an input from the bucket, within the budget. It holds the context of
// one task, because segment.Object has no parameter for it.
type remoteObject struct {
	ctx       context.Context
	attempt   *attempt
	reference *seguepb.FileReference
}

func (r remoteObject) Size() int { return int(r.reference.GetSizeBytes()) }

func (r remoteObject) ReadRange(offset, length int) ([]byte, error) {
	defer r.attempt.threads.timers.download.startOperation()()
	if err := r.attempt.acquireBudget(r.ctx, length); err != nil {
		return nil, err
	}
	buffer := make([]byte, length)
	byteCount, err := objstore.ReadRange(r.ctx, r.attempt.env.Store, r.reference.GetKey(), int64(offset), buffer)
	if err == nil && byteCount != length {
		err = format.NewCorruptError(format.KindSegment, "%s ends before byte %d", r.reference.GetKey(), offset+length)
	}
	return buffer, err
}

// openRemoteSegment returns a reader whose methods transfer only the bytes that they return.
func (a *attempt) openRemoteSegment(ctx context.Context, input *seguepb.Segment) (segment.Reader, error) {
	var objects []segment.Object
	for _, file := range input.GetFiles() {
		objects = append(objects, remoteObject{ctx, a, file})
	}
	return a.openSegment(input, objects)
}

// openMappedSegment downloads and verifies the segment's data files.
func (a *attempt) openMappedSegment(ctx context.Context, input *seguepb.Segment) (*mappedReader, error) {
	files := make([]*filecache.File, len(input.GetFiles()))
	err := runConcurrently(ctx, len(files), transferConcurrency, func(ctx context.Context, index int) (err error) {
		files[index], err = a.mapInput(ctx, input.GetFiles()[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	var contents [][]byte
	for _, file := range files {
		contents = append(contents, file.Data)
	}
	var reader segment.Reader
	err = a.threads.runJob(ctx, func() (err error) {
		reader, err = a.openSegment(input, segment.NewMemoryObjects(contents))
		return err
	})
	if err != nil {
		return nil, err
	}
	return &mappedReader{reader, files[0]}, nil
}

// mappedReader keeps the columns off the heap.
type mappedReader struct {
	segment.Reader
	firstFile *filecache.File
}

func (r mappedReader) ReadColumn(fieldID uint32) (column.Column, error) {
	return r.ReadColumnInto(r.firstFile.DeriveField, fieldID)
}

// readColumns replaces each of columns by the stored one with its field ID. They share one unnamed file.
func (r mappedReader) readColumns(columns []*column.Column) error {
	return r.firstFile.DeriveTogether(func(scratch filecache.DeriveFunc) (err error) {
		for _, values := range columns {
			if *values, err = r.ReadColumnInto(scratch, values.FieldID); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *attempt) openSegment(input *seguepb.Segment, objects []segment.Object) (segment.Reader, error) {
	if len(objects) == 0 {
		return nil, fmt.Errorf("%w: the segment has no files", ErrInvalidTask)
	}
	codec, err := a.env.Codecs.Segments.Find(input.GetFiles()[0].GetVersion())
	if err != nil {
		return nil, err
	}
	reader, err := codec.OpenObjects(a.schema, objects)
	if err != nil {
		return nil, err
	}
	if uint64(reader.RowCount()) != input.GetRowCount() {
		return nil, format.NewCorruptError(
			format.KindSegment,
			"row count is %d, and the manifest states %d",
			reader.RowCount(),
			input.GetRowCount(),
		)
	}
	return reader, nil
}

// readKeys returns the primary key and the position of each row.
func (a *attempt) readKeys(reader segment.Reader) (keys column.Column, positions []schema.Position, err error) {
	if keys, err = reader.ReadColumn(schema.FindPrimaryKey(a.schema).GetId()); err != nil {
		return keys, nil, err
	}
	positionColumn, err := reader.ReadColumn(schema.PositionFieldID)
	return keys, column.Cast[schema.Position](positionColumn.Data), err
}

// visitSegments calls visit concurrently for each input segment, and names the segment in an error.
func (a *attempt) visitSegments(
	ctx context.Context,
	visit func(ctx context.Context, index int, input *seguepb.Segment) error,
) error {
	inputs := a.task.GetInputs().GetSegments()
	return runConcurrently(ctx, len(inputs), transferConcurrency, func(ctx context.Context, index int) error {
		if err := visit(ctx, index, inputs[index]); err != nil {
			return fmt.Errorf("segment %s: %w", inputs[index].GetId(), err)
		}
		return nil
	})
}
