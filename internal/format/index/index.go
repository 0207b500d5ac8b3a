// Package index defines the interface of the index file codecs.
package index

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/search/ivf"
)

// Codec encodes and decodes one version of the index file.
type Codec interface {
	format.Versioned
	// Encode returns the sealed index file of input.
	Encode(input ivf.BuildInput) ([]byte, error)
	// Open verifies an index file that was built with codebook. The result aliases data.
	Open(data []byte, codebook *ivf.Codebook) (*ivf.Index, error)
}
