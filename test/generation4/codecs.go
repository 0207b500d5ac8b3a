package main

import (
	"bytes"
	"compress/flate"
	"io"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/model/column"
)

// version 3 of a format is an envelope around the compressed object of version 2.
const version = 3

func compressObject(kind format.Kind, data []byte) []byte {
	// Neither the level nor a write to memory can fail.
	object := bytes.NewBuffer(format.NewObject(len(data)))
	writer, _ := flate.NewWriter(object, flate.BestSpeed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return format.Seal(kind, version, object.Bytes())
}

func decompressObject(kind format.Kind, object []byte) ([]byte, error) {
	payload, err := format.Open(kind, version, object)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(flate.NewReader(bytes.NewReader(payload)))
}

type recordCodec struct{ recordv2.Codec }

func (recordCodec) Version() format.Version { return version }

func (c recordCodec) Encode(schema *seguepb.Schema, mutation record.Mutation) ([]byte, error) {
	data, err := c.Codec.Encode(schema, mutation)
	return compressObject(c.Kind(), data), err
}

func (c recordCodec) Decode(schema *seguepb.Schema, object []byte) (record.Mutation, error) {
	data, err := decompressObject(c.Kind(), object)
	if err != nil {
		return record.Mutation{}, err
	}
	return c.Codec.Decode(schema, data)
}

type segmentCodec struct{ segmentv2.Codec }

func (segmentCodec) Version() format.Version { return version }

func (c segmentCodec) Encode(schema *seguepb.Schema, rows column.Batch) ([]segment.File, error) {
	return c.EncodeInto(new(segment.Buffer), schema, rows)
}

func (c segmentCodec) EncodeInto(
	buffer *segment.Buffer,
	schema *seguepb.Schema,
	rows column.Batch,
) ([]segment.File, error) {
	files, err := c.Codec.EncodeInto(buffer, schema, rows)
	for index, file := range files {
		files[index] = segment.File{Suffix: file.Suffix + ".deflate", Data: compressObject(c.Kind(), file.Data)}
	}
	return files, err
}

func (c segmentCodec) Open(schema *seguepb.Schema, files [][]byte) (segment.Reader, error) {
	return c.OpenObjects(schema, segment.NewMemoryObjects(files))
}

func (c segmentCodec) OpenObjects(schema *seguepb.Schema, objects []segment.Object) (segment.Reader, error) {
	files := make([][]byte, len(objects))
	for index, object := range objects {
		compressed, err := segment.ReadRange(object, 0, object.Size())
		if err != nil {
			return nil, err
		}
		if files[index], err = decompressObject(c.Kind(), compressed); err != nil {
			return nil, err
		}
	}
	return c.Codec.Open(schema, files)
}
