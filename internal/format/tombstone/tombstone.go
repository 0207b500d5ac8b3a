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

// Codec encodes and decodes one version of the tombstone file format.
type Codec interface {
	format.Versioned
	Encode(set Set) []byte
	// Decode may return a set that aliases data.
	Decode(data []byte) (Set, error)
}
