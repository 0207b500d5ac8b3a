// Package tombstonev2 is version 2 of the tombstone file format, which sorts the keys and stores
// differences. After the envelope, every number is an unsigned varint:
//
//	header       field ID, key width (0 or 8), tombstone count, lowest sequence
//	tombstone    key, sequence minus the lowest sequence, index in the chunk
//	integer key  the difference from the previous key (the first: from 0), modulo 2^64
//	string key   the length of the prefix shared with the previous key, the suffix's length, the suffix
package tombstonev2

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	version = 2
	// Every restartInterval-th string key shares no prefix, which bounds the decoded size at
	// restartInterval times the file's size.
	restartInterval  = 16
	minTombstoneSize = 3
	maxSequence      = math.MaxUint64 / schema.MaxChunkRows
)

// Codec implements tombstone.Codec.
type Codec struct{}

var _ tombstone.Codec = Codec{}

// Kind returns format.KindTombstone.
func (Codec) Kind() format.Kind { return format.KindTombstone }

// Version returns 2.
func (Codec) Version() format.Version { return version }

// sortEntry holds an integer key by value, so that the sort does not read the key column.
type sortEntry struct {
	integerKey int64
	row        int
}

func sortKeys(keys *column.Column) []sortEntry {
	entries := make([]sortEntry, keys.Len())
	for row := range entries {
		entries[row].row = row
		if keys.Width > 0 {
			entries[row].integerKey = keys.Int64(row)
		}
	}
	if keys.Width > 0 {
		slices.SortFunc(
			entries,
			func(left, right sortEntry) int { return cmp.Compare(left.integerKey, right.integerKey) },
		)
	} else {
		slices.SortFunc(
			entries,
			func(left, right sortEntry) int { return bytes.Compare(keys.Bytes(left.row), keys.Bytes(right.row)) },
		)
	}
	return entries
}

// Encode implements tombstone.Codec.
func (Codec) Encode(set tombstone.Set) []byte {
	lowestSequence := uint64(0)
	if len(set.Positions) > 0 {
		lowestSequence = slices.Min(set.Positions).Sequence()
	}
	object := format.NewObject(8 * len(set.Positions))
	for _, number := range [...]uint64{uint64(set.Keys.FieldID), uint64(set.Keys.Width), uint64(len(set.Positions)), lowestSequence} {
		object = binary.AppendUvarint(object, number)
	}
	var previousInteger int64
	var previousString []byte
	for index, entry := range sortKeys(&set.Keys) {
		if set.Keys.Width > 0 {
			object = binary.AppendUvarint(object, uint64(entry.integerKey-previousInteger))
			previousInteger = entry.integerKey
		} else {
			key, prefixLength := set.Keys.Bytes(entry.row), 0
			for index%restartInterval != 0 && prefixLength < min(len(key), len(previousString)) && key[prefixLength] == previousString[prefixLength] {
				prefixLength++
			}
			object = binary.AppendUvarint(
				binary.AppendUvarint(object, uint64(prefixLength)),
				uint64(len(key)-prefixLength),
			)
			object, previousString = append(object, key[prefixLength:]...), key
		}
		position := set.Positions[entry.row]
		object = binary.AppendUvarint(object, position.Sequence()-lowestSequence)
		object = binary.AppendUvarint(object, uint64(position)%schema.MaxChunkRows)
	}
	return format.Seal(format.KindTombstone, version, object)
}

// Decode implements tombstone.Codec. The set is sorted by key.
func (c Codec) Decode(data []byte) (tombstone.Set, error) {
	stream, err := c.Open(data)
	if err != nil {
		return tombstone.Set{}, err
	}
	if stream.KeyBytes > column.MaxDataBytes {
		return tombstone.Set{}, format.NewCorruptError(
			format.KindTombstone,
			"the keys have %d bytes, and the limit is %d",
			stream.KeyBytes,
			column.MaxDataBytes,
		)
	}
	set := tombstone.Set{Keys: stream.Layout, Positions: make([]schema.Position, 0, stream.Count)}
	set.Keys.Data = make([]byte, 0, stream.KeyBytes)
	stream.Visit(func(key []byte, position schema.Position) {
		set.Keys.Append(key)
		set.Positions = append(set.Positions, position)
	})
	return set, nil
}

// Open implements tombstone.Codec.
func (Codec) Open(data []byte) (stream tombstone.Stream, err error) {
	payload, err := format.Open(format.KindTombstone, version, data)
	if err != nil {
		return stream, err
	}
	input := columnar.VarintReader{Data: payload}
	layout := column.Column{FieldID: uint32(input.ReadUint64(math.MaxUint32)), Width: input.ReadInt(8)}
	if layout.Width != 0 && layout.Width != 8 {
		return stream, format.NewCorruptError(format.KindTombstone, "key width is %d, expected 0 or 8", layout.Width)
	}
	count, keyBytes := input.ReadInt(len(payload)/minTombstoneSize), 0
	err = readTombstones(input, layout.Width, count, func(key []byte, _ schema.Position) { keyBytes += len(key) })
	if err != nil {
		return stream, err
	}
	visitAll := func(visit func([]byte, schema.Position)) {
		_ = readTombstones(input, layout.Width, count, visit) // The same input has passed above.
	}
	return tombstone.Stream{Layout: layout, Count: count, KeyBytes: keyBytes, Visit: visitAll}, nil
}

// readTombstones decodes what follows the tombstone count.
func readTombstones(input columnar.VarintReader, keyWidth, count int, visit func([]byte, schema.Position)) error {
	lowestSequence := input.ReadUint64(maxSequence)
	key := make([]byte, keyWidth)
	for index := 0; index < count && input.Err == nil; index++ {
		if keyWidth > 0 {
			binary.LittleEndian.PutUint64(key, binary.LittleEndian.Uint64(key)+input.ReadUint64(math.MaxUint64))
		} else {
			if index%restartInterval == 0 {
				key = key[:0]
			}
			prefixLength := input.ReadInt(len(key))
			key = append(key[:prefixLength], input.ReadBytes()...)
		}
		sequence := lowestSequence + input.ReadUint64(maxSequence-lowestSequence)
		visit(key, schema.MakePosition(sequence, input.ReadInt(schema.MaxChunkRows-1)))
	}
	if input.Err != nil {
		return format.NewCorruptError(format.KindTombstone, "%v", input.Err)
	}
	if len(input.Data) > 0 {
		return format.NewCorruptError(format.KindTombstone, "payload has %d trailing bytes", len(input.Data))
	}
	return nil
}
