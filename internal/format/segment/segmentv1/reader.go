package segmentv1

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

type reader struct {
	schema   *seguepb.Schema
	layout   column.Batch
	objects  []segment.Object
	rowCount int
	// checkedVectorHeaders has the indexes of the vector columns whose header is valid, so that a
	// ranged read costs one request.
	checkedVectorHeaders sync.Map
}

func (r *reader) RowCount() int { return r.rowCount }

// readBlockHeader checks everything that precedes the data of the column at index.
func (r *reader) readBlockHeader(index int) (block columnar.BlockHeader, err error) {
	object, layout := r.objects[index], &r.layout[index]
	prefix, err := segment.ReadRange(object, 0, min(dataOffset, object.Size()))
	if err != nil {
		return block, err
	}
	if bytes.HasPrefix(prefix, []byte(segment.ParquetMagic)) {
		return block, fmt.Errorf(
			"%w: a Parquet segment is outside the read range [%d, %d]",
			format.ErrUnsupportedVersion,
			version,
			version,
		)
	}
	envelope, err := format.ParseHeader(prefix)
	if err != nil {
		return block, err
	}
	if envelope.Kind != format.KindSegment {
		return block, newCorruptError("the envelope states %s", envelope.Kind)
	}
	if err := (format.Range{Min: version, Max: version}).Check(format.KindSegment, envelope.Version); err != nil {
		return block, err
	}
	if len(prefix) < dataOffset || envelope.PayloadLength != uint64(object.Size()-format.HeaderSize) {
		return block, newCorruptError(
			"file %d has %d bytes, and its envelope states a payload of %d",
			index,
			object.Size(),
			envelope.PayloadLength,
		)
	}
	storedIndex, storedCount := binary.LittleEndian.Uint32(
		prefix[format.HeaderSize:],
	), binary.LittleEndian.Uint32(
		prefix[format.HeaderSize+4:],
	)
	if int(storedIndex) != index || int(storedCount) != len(r.layout) {
		return block, newCorruptError(
			"file is column %d of %d, expected %d of %d",
			storedIndex,
			storedCount,
			index,
			len(r.layout),
		)
	}
	if block, err = columnar.ParseBlockHeader(prefix[blockOffset:]); err != nil {
		return block, newCorruptError("file %d: %v", index, err)
	}
	if block.FieldID != layout.FieldID || block.Width != layout.Width ||
		blockOffset+block.GetBlockSize() != object.Size() {
		return block, newCorruptError(
			"file %d has field ID %d, width %d and a block of %d bytes, expected %d, %d and %d",
			index,
			block.FieldID,
			block.Width,
			block.GetBlockSize(),
			layout.FieldID,
			layout.Width,
			object.Size()-blockOffset,
		)
	}
	return block, nil
}

func (r *reader) readVerifiedColumn(index int) (values column.Column, err error) {
	object, err := segment.ReadRange(r.objects[index], 0, r.objects[index].Size())
	if err != nil {
		return values, err
	}
	if _, err := format.Open(format.KindSegment, version, object); err != nil {
		return values, err
	}
	values, _, err = columnar.ParseBlock(object[min(blockOffset, len(object)):])
	if err == nil {
		err = columnar.ValidateColumn(r.schema, &r.layout[index], &values, r.rowCount)
	}
	if err != nil {
		return column.Column{}, newCorruptError("file %d: %v", index, err)
	}
	return values, nil
}

func (r *reader) ReadColumn(fieldID uint32) (column.Column, error) {
	index, err := segment.FindColumnIndex(r.schema, r.layout, fieldID, false)
	if err != nil {
		return column.Column{}, err
	}
	return r.readVerifiedColumn(index)
}

func (r *reader) ReadColumnInto(_ segment.Scratch, fieldID uint32) (column.Column, error) {
	return r.ReadColumn(fieldID)
}

func (r *reader) ReadVectors(fieldID uint32) (column.Vectors, error) {
	data, err := r.readVectorBytes(fieldID, 0, r.rowCount)
	if err != nil {
		return column.Vectors{}, err
	}
	values := column.Column{Width: r.layout.Find(fieldID).Width, Data: data}
	return column.WrapVectors(columnar.GetVectorEncoding(r.schema, fieldID), &values), nil
}

func (r *reader) ReadVectorRange(fieldID uint32, firstRow, endRow int) ([]float32, error) {
	data, err := r.readVectorBytes(fieldID, firstRow, endRow)
	return columnar.GetVectorEncoding(r.schema, fieldID).Decode(data, new([]float32)), err
}

func (r *reader) readVectorBytes(fieldID uint32, firstRow, endRow int) ([]byte, error) {
	index, err := segment.FindColumnIndex(r.schema, r.layout, fieldID, true)
	if err != nil {
		return nil, err
	}
	if err := segment.CheckRowRange(firstRow, endRow, r.rowCount); err != nil {
		return nil, err
	}
	if _, checked := r.checkedVectorHeaders.Load(index); !checked {
		block, err := r.readBlockHeader(index)
		if err != nil {
			return nil, err
		}
		if block.RowCount != r.rowCount {
			return nil, newCorruptError("field %d has %d rows, expected %d", fieldID, block.RowCount, r.rowCount)
		}
		r.checkedVectorHeaders.Store(index, true)
	}
	width := r.layout[index].Width
	return segment.ReadRange(r.objects[index], dataOffset+firstRow*width, (endRow-firstRow)*width)
}

func (r *reader) Verify() error {
	for index := range r.objects {
		if _, err := r.readBlockHeader(index); err != nil {
			return err
		}
		if _, err := r.readVerifiedColumn(index); err != nil {
			return err
		}
	}
	return nil
}
