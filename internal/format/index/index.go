// Package index defines the interface of the index file codecs.
package index

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// Codec encodes and decodes one version of the index file.
type Codec interface {
	format.Versioned
	// Encode returns the sealed index file of input.
	Encode(input rabitq.BuildInput) ([]byte, error)
	// Open verifies an index file that was built with codebook. The result aliases data.
	Open(data []byte, codebook *rabitq.Codebook) (*rabitq.Index, error)
}
