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
		slices.SortFunc(entries, func(left, right sortEntry) int { return cmp.Compare(left.integerKey, right.integerKey) })
	} else {
		slices.SortFunc(entries, func(left, right sortEntry) int { return bytes.Compare(keys.Bytes(left.row), keys.Bytes(right.row)) })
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
			object = binary.AppendUvarint(binary.AppendUvarint(object, uint64(prefixLength)), uint64(len(key)-prefixLength))
			object, previousString = append(object, key[prefixLength:]...), key
		}
		position := set.Positions[entry.row]
		object = binary.AppendUvarint(object, position.Sequence()-lowestSequence)
		object = binary.AppendUvarint(object, uint64(position)%schema.MaxChunkRows)
	}
	return format.Seal(format.KindTombstone, version, object)
}

// Decode implements tombstone.Codec. The set is sorted by key.
func (Codec) Decode(data []byte) (tombstone.Set, error) {
	payload, err := format.Open(format.KindTombstone, version, data)
	if err != nil {
		return tombstone.Set{}, err
	}
	input := columnar.VarintReader{Data: payload}
	keys := column.Column{FieldID: uint32(input.ReadUint64(math.MaxUint32)), Width: input.ReadInt(8)}
	if keys.Width != 0 && keys.Width != 8 {
		return tombstone.Set{}, format.NewCorruptError(format.KindTombstone, "key width is %d, expected 0 or 8", keys.Width)
	}
	positions := make([]schema.Position, input.ReadInt(len(payload)/minTombstoneSize))
	lowestSequence := input.ReadUint64(maxSequence)
	keys.Data = make([]byte, 0, len(positions)*keys.Width)
	var integerKey int64
	var stringKey []byte
	for index := 0; index < len(positions) && input.Err == nil; index++ {
		if keys.Width > 0 {
			integerKey += int64(input.ReadUint64(math.MaxUint64))
			keys.AppendInt64(integerKey)
		} else {
			if index%restartInterval == 0 {
				stringKey = stringKey[:0]
			}
			prefixLength := input.ReadInt(len(stringKey))
			stringKey = append(stringKey[:prefixLength], input.ReadBytes()...)
			keys.Append(stringKey)
		}
		sequence := lowestSequence + input.ReadUint64(maxSequence-lowestSequence)
		positions[index] = schema.MakePosition(sequence, input.ReadInt(schema.MaxChunkRows-1))
	}
	if input.Err != nil {
		return tombstone.Set{}, format.NewCorruptError(format.KindTombstone, "%v", input.Err)
	}
	if len(input.Data) > 0 {
		return tombstone.Set{}, format.NewCorruptError(format.KindTombstone, "payload has %d trailing bytes", len(input.Data))
	}
	return tombstone.Set{Keys: keys, Positions: positions}, nil
}
