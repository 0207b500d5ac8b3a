package chunk

import (
	"encoding/binary"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

// maxIndexSize bounds what a reader allocates before it can verify the index checksum.
const maxIndexSize = 64 << 20

func newCorruptError(message string, arguments ...any) error {
	return format.NewCorruptError(format.KindChunk, message, arguments...)
}

// GetIndexEnd returns the length of the prefix that DecodeIndex needs, from a shorter prefix.
func GetIndexEnd(prefix []byte) (int, error) {
	indexEnd, _, err := decodeSizes(prefix)
	return indexEnd, err
}

// HasOwnerNonce reports whether a prefix of at least FenceSize bytes states nonce. It verifies no checksum.
func HasOwnerNonce(prefix []byte, nonce uint64) bool {
	return len(prefix) >= FenceSize && binary.LittleEndian.Uint64(prefix[indexOffset+16:]) == nonce
}

func decodeSizes(prefix []byte) (indexEnd, objectSize int, err error) {
	header, err := format.ParseHeader(prefix)
	if err != nil {
		return 0, 0, err
	}
	if header.Kind != format.KindChunk {
		return 0, 0, newCorruptError("the envelope states %s", header.Kind)
	}
	if err := (format.Range{Min: Version, Max: Version}).Check(format.KindChunk, header.Version); err != nil {
		return 0, 0, err
	}
	if len(prefix) < FenceSize || header.PayloadLength > MaxSize {
		return 0, 0, newCorruptError("prefix length is %d and payload length is %d", len(prefix), header.PayloadLength)
	}
	objectSize = format.HeaderSize + int(header.PayloadLength)
	indexSize := int(binary.LittleEndian.Uint32(prefix[format.HeaderSize:]))
	if indexSize < fixedIndexSize || indexSize > min(maxIndexSize, objectSize-indexOffset) {
		return 0, 0, newCorruptError("index length is %d in an object of %d bytes", indexSize, objectSize)
	}
	return indexOffset + indexSize, objectSize, nil
}

// DecodeIndex decodes the index from a prefix of a chunk. The result does not alias prefix.
func DecodeIndex(prefix []byte) (*Index, error) {
	indexEnd, objectSize, err := decodeSizes(prefix)
	if err != nil {
		return nil, err
	}
	if len(prefix) < indexEnd {
		return nil, newCorruptError("the index ends at offset %d, after the %d available bytes", indexEnd, len(prefix))
	}
	data := prefix[indexOffset:indexEnd]
	if checksum, expected := format.Checksum(
		data,
	), binary.LittleEndian.Uint32(
		prefix[format.HeaderSize+4:],
	); checksum != expected {
		return nil, newCorruptError("index checksum is %08x, expected %08x", checksum, expected)
	}
	index := &Index{
		Type: Type(binary.LittleEndian.Uint32(data)),
		Identity: Identity{
			Log:        binary.LittleEndian.Uint32(data[4:]),
			Sequence:   binary.LittleEndian.Uint64(data[8:]),
			OwnerNonce: binary.LittleEndian.Uint64(data[16:]),
		},
	}
	requestCount, sectionCount := int(binary.LittleEndian.Uint32(data[24:])), int(binary.LittleEndian.Uint32(data[28:]))
	data = data[fixedIndexSize:]
	if len(data) != requestCount*requestIDSize+sectionCount*sectionEntrySize {
		return nil, newCorruptError(
			"%d request IDs and %d sections do not occupy %d bytes",
			requestCount,
			sectionCount,
			len(data),
		)
	}
	offset := indexEnd
	switch {
	case index.Type == Data && sectionCount > 0, index.Type == Fence && len(data) == 0:
	case index.Type == Release && len(data) == 0:
		offset += releasePadding
	default:
		return nil, newCorruptError(
			"type %d has %d request IDs and %d sections",
			index.Type,
			requestCount,
			sectionCount,
		)
	}

	index.RequestIDs = make([]RequestID, requestCount)
	for i := range index.RequestIDs {
		data = data[copy(index.RequestIDs[i][:], data):]
	}
	index.Sections = make([]Section, sectionCount)
	rowIndex := 0
	for i := range index.Sections {
		section := Section{
			CollectionID: binary.LittleEndian.Uint64(data),
			Range: &seguepb.HashRange{
				Start: binary.LittleEndian.Uint64(data[8:]),
				End:   binary.LittleEndian.Uint64(data[16:]),
			},
			FirstPosition: schema.MakePosition(index.Sequence, rowIndex),
			RowCount:      int(binary.LittleEndian.Uint32(data[24:])),
			RecordCount:   int(binary.LittleEndian.Uint32(data[28:])),
			Offset:        offset,
			Length:        int(binary.LittleEndian.Uint32(data[32:])),
			Checksum:      binary.LittleEndian.Uint32(data[36:]),
		}
		rowIndex += section.RowCount
		offset += section.Length
		if !isValidRange(section.Range) || rowIndex > schema.MaxChunkRows || section.RecordCount == 0 ||
			section.RecordCount > min(section.RowCount, section.Length/recordHeaderSize) {
			return nil, newCorruptError("section %d has hash range [%d, %d), %d rows, %d records and %d bytes",
				i, section.Range.Start, section.Range.End, section.RowCount, section.RecordCount, section.Length)
		}
		index.Sections[i] = section
		data = data[sectionEntrySize:]
	}
	if offset != objectSize {
		return nil, newCorruptError("the sections end at offset %d, expected %d", offset, objectSize)
	}
	return index, nil
}

// DecodeSection decodes data, the bytes of the object at the section's offset. The records alias data.
func DecodeSection(section Section, data []byte) ([]*seguepb.LogRecord, error) {
	if checksum := format.Checksum(data); len(data) != section.Length || checksum != section.Checksum {
		return nil, newCorruptError("section at offset %d has %d bytes and checksum %08x, expected %d and %08x",
			section.Offset, len(data), checksum, section.Length, section.Checksum)
	}
	records := make([]*seguepb.LogRecord, 0, section.RecordCount)
	rowCount := 0
	for len(data) >= recordHeaderSize && len(records) < section.RecordCount {
		record := &seguepb.LogRecord{
			CollectionId: section.CollectionID,
			Range:        section.Range,
			RowCount:     binary.LittleEndian.Uint32(data),
			Version:      binary.LittleEndian.Uint32(data[4:]),
			Position:     uint64(section.FirstPosition) + uint64(rowCount),
		}
		length := binary.LittleEndian.Uint64(data[8:])
		if record.RowCount == 0 || record.Version == 0 || length > MaxSize || GetRecordSize(int(length)) > len(data) {
			return nil, newCorruptError(
				"record %d of the section at offset %d has row count %d, version %d and length %d",
				len(records),
				section.Offset,
				record.RowCount,
				record.Version,
				length,
			)
		}
		record.Data = data[recordHeaderSize:][:length:length]
		data = data[GetRecordSize(int(length)):]
		rowCount += int(record.RowCount)
		records = append(records, record)
	}
	if len(data) != 0 || len(records) != section.RecordCount || rowCount != section.RowCount {
		return nil, newCorruptError(
			"section at offset %d has %d records, %d rows and %d trailing bytes, expected %d records and %d rows",
			section.Offset,
			len(records),
			rowCount,
			len(data),
			section.RecordCount,
			section.RowCount,
		)
	}
	return records, nil
}

// Decode verifies and decodes a whole chunk. The records are in position order and alias object.
func Decode(object []byte) (*Index, []*seguepb.LogRecord, error) {
	if _, err := format.Open(format.KindChunk, Version, object); err != nil {
		return nil, nil, err
	}
	index, err := DecodeIndex(object)
	if err != nil {
		return nil, nil, err
	}
	var records []*seguepb.LogRecord
	for _, section := range index.Sections {
		sectionRecords, err := DecodeSection(section, object[section.Offset:][:section.Length])
		if err != nil {
			return nil, nil, err
		}
		records = append(records, sectionRecords...)
	}
	return index, records, nil
}
