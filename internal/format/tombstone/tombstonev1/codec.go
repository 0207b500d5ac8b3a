// Package tombstonev1 is version 1 of the tombstone file format: an envelope, the column block
// (package columnar) of the keys, then one little-endian uint64 position per key.
package tombstonev1

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const version = 1

// Codec implements tombstone.Codec.
type Codec struct{}

var _ tombstone.Codec = Codec{}

// Kind returns format.KindTombstone.
func (Codec) Kind() format.Kind { return format.KindTombstone }

// Version returns 1.
func (Codec) Version() format.Version { return version }

// Encode implements tombstone.Codec.
func (Codec) Encode(set tombstone.Set) []byte {
	positions := column.Cast[byte](set.Positions)
	object := columnar.AppendBlock(format.NewObject(columnar.GetBlockSize(&set.Keys)+len(positions)), &set.Keys)
	return format.Seal(format.KindTombstone, version, append(object, positions...))
}

// Decode implements tombstone.Codec. The set aliases data.
func (Codec) Decode(data []byte) (tombstone.Set, error) {
	payload, err := format.Open(format.KindTombstone, version, data)
	if err != nil {
		return tombstone.Set{}, err
	}
	keys, positions, err := columnar.ParseBlock(payload)
	if err != nil {
		return tombstone.Set{}, format.NewCorruptError(format.KindTombstone, "%v", err)
	}
	if keys.Width != 0 && keys.Width != 8 || columnar.HasNulls(&keys) {
		return tombstone.Set{}, format.NewCorruptError(
			format.KindTombstone,
			"keys have width %d or a null, expected width 0 or 8 and no null",
			keys.Width,
		)
	}
	if len(positions) != 8*keys.Len() {
		return tombstone.Set{}, format.NewCorruptError(
			format.KindTombstone,
			"positions have %d bytes, expected %d",
			len(positions),
			8*keys.Len(),
		)
	}
	return tombstone.Set{Keys: keys, Positions: column.Cast[schema.Position](positions)}, nil
}

// Open implements tombstone.Codec.
func (c Codec) Open(data []byte) (tombstone.Stream, error) {
	set, err := c.Decode(data)
	return tombstone.NewStream(set), err
}
