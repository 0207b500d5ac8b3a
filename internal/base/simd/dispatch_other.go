//go:build !amd64

package simd

// groupQueue is unused on this architecture.
type groupQueue struct{}

func detectLevel() level { return levelPortable }

// Prefetch does nothing on this architecture.
func Prefetch([]byte) {}

func (level) dot(left, right []float32) float32 { return dotPortable(left, right) }

func (level) squaredL2(left, right []float32) float32 { return squaredL2Portable(left, right) }

func (level) dotAndNorm(left, right []float32) (dot, squaredNorm float32) {
	return dotAndNormPortable(left, right)
}

func (level) dotInt8(left []float32, right []int8) float32 { return dotPortable(left, right) }

func (level) transformHadamard(values, factors []float32) { transformHadamardPortable(values, factors) }

func (level) subtract(output, left, right []float32) { subtractPortable(output, left, right) }

func (level) addScaledInt8(output, left []float32, right []int8, scale float32) {
	addScaledInt8Portable(output, left, right, scale)
}

func (level) maskAtMost(values []float32, masks []uint64, threshold float32) int {
	return maskAtMostPortable(values, masks, threshold)
}

func (level) scoreNibbles(
	blocks []byte,
	query []int8,
	offset, multiplier, base float32,
	biases, scores []float32,
) float32 {
	return scoreNibblesPortable(blocks, query, offset, multiplier, base, biases, scores)
}

func (level) scoreTile(tile *Tile, query []int8, multiplier float32, scores *[TileRows]float32) float32 {
	return scoreTilePortable(tile, query, multiplier, scores)
}

func (level) scanCodes(table *CodeTable, slices []CodeSlice, firstTag uint32, cutoff float32, output *ScanOutput) {
	scanCodesPortable(table, slices, firstTag, cutoff, output)
}

func (level) rankKeys(keys, ranks *[MaxRankedKeys]int32, count int) {
	rankKeysPortable(keys[:count], ranks)
}

func (level) maskRange(values []byte, masks []uint64, low, width byte) int {
	return maskRangePortable(values, masks, low, width)
}

func (level) quantizeRoots(values []float32, levels []byte, offset, scale float32) {
	quantizeRootsPortable(values, levels, offset, scale)
}

func (level) countAtMost(values []byte, limit byte) int { return countAtMostPortable(values, limit) }

func prefetchElements(*byte, int, *uint32, int) {}

func (level) quantizeNibbles(values []float32, inverseStep float32, row []byte) (dot, squaredNorm float32) {
	return quantizeNibblesPortable(values, inverseStep, row)
}

func (level) scoreNibbleRows(rows []*byte, query []int8, offset int32, scores []NibbleRowScore) {
	scoreNibbleRowsPortable(rows, query, offset, scores)
}
