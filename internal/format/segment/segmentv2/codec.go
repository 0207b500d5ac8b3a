// Package segmentv2 is version 2 of the segment format: one Parquet file with one row group and
// plain, uncompressed pages. The footer's key-value metadata has a directory of the pages, so Open
// reads the footer only and vectors are used in place. docs/formats/segment.md has the layout.
//
// The file is assembled from parquet-go's metadata types and Thrift encoder. Its row writer is not
// used, because it cannot align a page or reuse the output buffer, and copies each vector several
// times; see journal/log/segment-format.md.
package segmentv2

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

const version = 2

// The keys of the footer's metadata.
const (
	kindKey      = "segue.kind"
	versionKey   = "segue.version"
	directoryKey = "segue.directory"
	// checksumKey is the last key. Its value is checksumDigitCount hexadecimal digits: the CRC-32C of
	// the file without those digits.
	checksumKey        = "segue.checksum"
	checksumDigitCount = 8
)

// trailerSize is the length of what follows the footer: its length and the magic.
const trailerSize = 8

// Codec implements segment.Codec.
type Codec struct{}

var _ segment.Codec = Codec{}

// Kind returns format.KindSegment.
func (Codec) Kind() format.Kind { return format.KindSegment }

// Version returns 2.
func (Codec) Version() format.Version { return version }

// Encode implements segment.Codec.
func (c Codec) Encode(schema *seguepb.Schema, rows column.Batch) ([]segment.File, error) {
	return c.EncodeInto(new(segment.Buffer), schema, rows)
}

// EncodeInto implements segment.Codec.
func (Codec) EncodeInto(buffer *segment.Buffer, schema *seguepb.Schema, rows column.Batch) ([]segment.File, error) {
	if err := segment.ValidateRows(schema, rows); err != nil {
		return nil, err
	}
	data, err := writeFile(buffer, schema, rows, maxVectorPageBytes)
	if err != nil {
		return nil, err
	}
	return []segment.File{{Suffix: "segment.parquet", Data: data}}, nil
}

// Open implements segment.Codec.
func (c Codec) Open(schema *seguepb.Schema, files [][]byte) (segment.Reader, error) {
	return c.OpenObjects(schema, segment.NewMemoryObjects(files))
}

// OpenObjects implements segment.Codec.
func (Codec) OpenObjects(schema *seguepb.Schema, objects []segment.Object) (segment.Reader, error) {
	if len(objects) == 0 {
		return nil, newCorruptError("file count is 0, expected 1")
	}
	// The version is checked before the file count, which differs between versions.
	result, err := openReader(schema, objects[0])
	if err != nil {
		return nil, err
	}
	if len(objects) != 1 {
		return nil, newCorruptError("file count is %d, expected 1", len(objects))
	}
	return segment.AddPadding(result, result.schema, schema), nil
}

func newCorruptError(message string, arguments ...any) error {
	return format.NewCorruptError(format.KindSegment, message, arguments...)
}
