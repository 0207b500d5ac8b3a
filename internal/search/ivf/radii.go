package ivf

import (
	"math"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// scaleRange has the lowest and the highest code scale of the rowCount rows of one list. A row's radius, which is its
// distance from the centroid, is about getRadiusFactor times its scale.
type scaleRange struct {
	minScale, maxScale float32
	rowCount           uint32
}

func (r *scaleRange) addRange(other scaleRange) {
	if other.rowCount == 0 {
		return
	}
	if r.rowCount == 0 || other.minScale < r.minScale {
		r.minScale = other.minScale
	}
	if other.maxScale > r.maxScale {
		r.maxScale = other.maxScale
	}
	r.rowCount += other.rowCount
}

// getRadiusFactor relies on the rotation, after which the elements of a residual are about normally distributed.
func (c *Codebook) getRadiusFactor() float32 {
	return computeSqrt(float32(c.CodeDimension) / (2 * math.Pi))
}

// measureScaleRanges returns an entry for each of filledLists.
func (x *Index) measureScaleRanges() []scaleRange {
	ranges, rowSize := make([]scaleRange, len(x.filledLists)), rabitq.GetCodeRowSize(x.codebook.CodeDimension)
	for index, list := range x.filledLists {
		start, end := x.layout.GetListRange(list)
		for position := start; position < end; position++ {
			scale := simd.GetRowCode(x.layout.Codes, rowSize, position).GetScale()
			ranges[index].addRange(scaleRange{scale, scale, 1})
		}
	}
	return ranges
}

// addScaleRanges adds the rows that no region has replaced to ranges, which has an entry for each list.
func (x *Index) addScaleRanges(ranges []scaleRange) {
	for index, measured := range x.getScaleRanges() {
		if list := x.filledLists[index]; x.replacedLists == nil || !testBit(x.replacedLists, list) {
			ranges[list].addRange(measured)
		}
	}
}

// addScaleRanges adds the rows below rowCount to ranges, which has an entry for each list.
func (b *Buffer) addScaleRanges(ranges []scaleRange, rowCount int) {
	lists := (*b.rowLists.Load())[:rowCount]
	for row, scale := range (*b.rowScales.Load())[:rowCount] {
		ranges[lists[row]].addRange(scaleRange{scale, scale, 1})
	}
}
