package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// The envelope precedes the payload of every object except a Parquet segment, which holds the same
// facts in its footer. Integers are little-endian.
//
//	offset  size  content
//	0       4     "SEGU"
//	4       2     kind
//	6       2     version
//	8       8     payload length
//	16      4     CRC-32C of the payload
//	20      4     CRC-32C of bytes 0 to 19

// HeaderSize is the length of the envelope.
const HeaderSize = 24

const magic = "SEGU"

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return UpdateChecksum(0, data) }

// UpdateChecksum extends checksum with data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	// The assembly routine cannot be preempted, so one long call would stall the garbage collector.
	for part := range slices.Chunk(data, 256<<10) {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	return checksum
}

// Header is a decoded envelope.
type Header struct {
	Kind            Kind
	Version         Version
	PayloadLength   uint64
	PayloadChecksum uint32
}

// NewObject returns a buffer with room for the envelope. Append the payload, then call Seal.
func NewObject(payloadCapacity int) []byte {
	return make([]byte, HeaderSize, HeaderSize+payloadCapacity)
}

// Seal writes the envelope into the first HeaderSize bytes of object, and returns object.
func Seal(kind Kind, version Version, object []byte) []byte {
	copy(object, magic)
	binary.LittleEndian.PutUint16(object[4:], uint16(kind))
	binary.LittleEndian.PutUint16(object[6:], uint16(version))
	binary.LittleEndian.PutUint64(object[8:], uint64(len(object)-HeaderSize))
	binary.LittleEndian.PutUint32(object[16:], Checksum(object[HeaderSize:]))
	binary.LittleEndian.PutUint32(object[20:], Checksum(object[:20]))
	return object
}

// ParseHeader decodes the envelope at the start of data without reading the payload.
func ParseHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize || string(data[:4]) != magic ||
		binary.LittleEndian.Uint32(data[20:]) != Checksum(data[:20]) {
		return Header{}, fmt.Errorf(
			"%w: the first %d bytes are not a valid envelope",
			ErrCorrupt,
			min(len(data), HeaderSize),
		)
	}
	return Header{
		Kind:            Kind(binary.LittleEndian.Uint16(data[4:])),
		Version:         Version(binary.LittleEndian.Uint16(data[6:])),
		PayloadLength:   binary.LittleEndian.Uint64(data[8:]),
		PayloadChecksum: binary.LittleEndian.Uint32(data[16:]),
	}, nil
}

// Open verifies that object is intact and has the given kind and version, and returns its payload.
func Open(kind Kind, version Version, object []byte) ([]byte, error) {
	return OpenInRange(kind, Range{version, version}, object)
}

// OpenInRange is Open for versions that have the same payload layout.
func OpenInRange(kind Kind, versions Range, object []byte) ([]byte, error) {
	header, err := ParseHeader(object)
	if err != nil {
		return nil, err
	}
	if header.Kind != kind {
		return nil, NewCorruptError(kind, "the envelope states %s", header.Kind)
	}
	if err := versions.Check(kind, header.Version); err != nil {
		return nil, err
	}
	payload := object[HeaderSize:]
	if uint64(len(payload)) != header.PayloadLength {
		return nil, NewCorruptError(kind, "payload length is %d, expected %d", len(payload), header.PayloadLength)
	}
	if checksum := Checksum(payload); checksum != header.PayloadChecksum {
		return nil, NewCorruptError(kind, "payload checksum is %08x, expected %08x", checksum, header.PayloadChecksum)
	}
	return payload, nil
}
