// Package tombstone defines the interface of the tombstone file codecs.
package tombstone

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// Set lists tombstones in any order. Tombstone i covers the rows of key i below Positions[i].
type Set struct {
	Keys      column.Column
	Positions []schema.Position
}

// Stream is a validated set that can be read only in sequence.
type Stream struct {
	// Layout has the field ID and the width of the keys, and no rows.
	Layout column.Column
	// KeyBytes is the total size of the Count keys.
	Count, KeyBytes int
	// Visit passes each tombstone to visit, which must not retain key.
	Visit func(visit func(key []byte, position schema.Position))
}

// NewStream returns the stream of set.
func NewStream(set Set) Stream {
	return Stream{
		Layout: column.Column{FieldID: set.Keys.FieldID, Width: set.Keys.Width},
		Count:  len(set.Positions), KeyBytes: len(set.Keys.Data),
		Visit: func(visit func([]byte, schema.Position)) {
			for row, position := range set.Positions {
				visit(set.Keys.Bytes(row), position)
			}
		},
	}
}

// Codec encodes and decodes one version of the tombstone file format.
type Codec interface {
	format.Versioned
	Encode(set Set) []byte
	// Decode may return a set that aliases data.
	Decode(data []byte) (Set, error)
	// Open is Decode without memory per tombstone. The stream aliases data.
	Open(data []byte) (Stream, error)
}
