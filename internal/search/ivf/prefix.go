package ivf

import (
	"math"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// A merged index of at least twice prefixDimension dimensions keeps only that many bits of each code. The rotation
// is random, so they are an unbiased sample of the others. See journal/prefix-codes.md.
const prefixDimension = 256

// GetMergedDimension returns the bits per code of a merged index.
func (c *Codebook) GetMergedDimension() int {
	if c.CodeDimension >= 2*prefixDimension {
		return prefixDimension
	}
	return c.CodeDimension
}

// codeScanner scans the codes of one length for one query.
type codeScanner struct {
	table simd.CodeTable
	// rowSize is 0 until prepare is called.
	rowSize int
	// The variance of an estimate, in units of a row's scale, is codeVariance * |query - centroid|^2 + tableVariance.
	codeVariance, tableVariance float32
}

// prepare builds the table for the first dimension elements of query.
func (c *codeScanner) prepare(query []float32, dimension int) {
	c.table.Build(query[:dimension])
	share := float32(dimension) / float32(len(query))
	// For whole codes this is RaBitQ's 1 - 2/pi. A prefix adds its sampling error.
	c.codeVariance = share * (1 - 2/math.Pi*share)
	c.rowSize, c.tableVariance = rabitq.GetCodeRowSize(dimension), c.table.GetErrorVariance()
}

// codeCopier copies rows of stored indexes into the codes of a merged index.
type codeCopier struct {
	codebook *Codebook
	// A stored row has storedWords words, and a merged one mergedWords. The last word holds the factors.
	storedWords, mergedWords int
	words                    []uint32
	// For prefixes, table changes the biases of list, and output holds those of the positions from firstPosition on.
	list, firstPosition uint32
	centroid            []float32
	table               simd.CodeTable
	output              simd.ScanOutput
}

func newCodeCopier(codebook *Codebook, codes []byte) *codeCopier {
	return &codeCopier{
		codebook: codebook, words: column.Cast[uint32](codes), list: math.MaxUint32,
		storedWords: rabitq.GetCodeRowSize(codebook.CodeDimension) / 4,
		mergedWords: rabitq.GetCodeRowSize(codebook.GetMergedDimension()) / 4,
		centroid:    make([]float32, codebook.CodeDimension),
	}
}

// getGain returns the factor that extends an inner product over a prefix to the whole code.
func (c *codeCopier) getGain() float32 { return float32(c.codebook.CodeDimension) / prefixDimension }

// prepareRows precedes copyRow for the positions [start, end) of codes, which are 1 to simd.MaxScanRows rows of list.
func (c *codeCopier) prepareRows(codes []byte, list, start, end uint32) {
	if c.mergedWords == c.storedWords {
		return
	}
	if list != c.list {
		// A stored bias includes scale * <centroid, signs>, and that of a prefix gain times the prefix's part of it.
		// The scan subtracts the difference.
		c.list = list
		c.codebook.DecodeCentroid(list, c.centroid)
		for index := range prefixDimension {
			c.centroid[index] *= 1 - c.getGain()
		}
		c.table.Build(c.centroid)
	}
	var slice [1]simd.CodeSlice
	slice[0].SetRows(codes, 4*c.storedWords, start, end)
	c.table.Scan(slice[:], math.MaxFloat32, &c.output)
	c.firstPosition = start
}

// copyRow writes a position of codes as a row of the merged index.
func (c *codeCopier) copyRow(codes []byte, position, row uint32) {
	from := column.Cast[uint32](codes)[simd.GetRowOffset(position, c.storedWords):]
	to := c.words[simd.GetRowOffset(row, c.mergedWords):]
	factorsOffset := (c.mergedWords - 1) * simd.GroupRows
	for offset := 0; offset < factorsOffset; offset += simd.GroupRows {
		to[offset] = from[offset]
	}
	factors := from[(c.storedWords-1)*simd.GroupRows]
	if c.mergedWords < c.storedWords {
		scale := simd.RoundScale(c.getGain() * simd.UnpackScale(factors))
		factors = simd.PackFactors(c.output.Bounds[position-c.firstPosition], scale)
	}
	to[factorsOffset] = factors
}
