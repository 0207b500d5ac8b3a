package simd

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// The assembly kernels take pointers, so each method here checks the bounds that its kernel reads.

func detectLevel() level {
	switch features := &cpu.X86; {
	case !features.HasAVX2 || !features.HasFMA || !features.HasBMI2 || !features.HasPOPCNT:
		return levelPortable
	case features.HasAVX512F && features.HasAVX512BW && features.HasAVX512DQ && features.HasAVX512VL && features.HasAVX512VBMI && features.HasAVX512VNNI:
		return levelAVX512
	default:
		return levelAVX2
	}
}

// Prefetch starts loading data into the processor's cache. It never faults.
func Prefetch(data []byte) { prefetchLines(unsafe.SliceData(data), len(data)) }

func (l level) dot(left, right []float32) (sum float32) {
	count := len(left) &^ 15
	switch right = right[:len(left)]; {
	case l == levelPortable || count == 0:
		return dotPortable(left, right)
	case l == levelAVX512:
		sum = dotAVX512(&left[0], &right[0], count)
	default:
		sum = dotAVX2(&left[0], &right[0], count)
	}
	if count < len(left) {
		sum += dotPortable(left[count:], right[count:])
	}
	return sum
}

func (l level) squaredL2(left, right []float32) (sum float32) {
	count := len(left) &^ 15
	switch right = right[:len(left)]; {
	case l == levelPortable || count == 0:
		return squaredL2Portable(left, right)
	case l == levelAVX512:
		sum = squaredL2AVX512(&left[0], &right[0], count)
	default:
		sum = squaredL2AVX2(&left[0], &right[0], count)
	}
	if count < len(left) {
		sum += squaredL2Portable(left[count:], right[count:])
	}
	return sum
}

func (l level) dotInt8(left []float32, right []int8) (sum float32) {
	count := len(left) &^ 15
	switch right = right[:len(left)]; {
	case l == levelPortable || count == 0:
		return dotPortable(left, right)
	case l == levelAVX512:
		sum = dotInt8AVX512(&left[0], &right[0], count)
	default:
		sum = dotInt8AVX2(&left[0], &right[0], count)
	}
	if count < len(left) {
		sum += dotPortable(left[count:], right[count:])
	}
	return sum
}

func (l level) dotAndNorm(left, right []float32) (dot, squaredNorm float32) {
	count := len(left) &^ 15
	switch right = right[:len(left)]; {
	case l == levelPortable || count == 0:
		return dotAndNormPortable(left, right)
	case l == levelAVX512:
		dot, squaredNorm = dotAndNormAVX512(&left[0], &right[0], count)
	default:
		dot, squaredNorm = dotAndNormAVX2(&left[0], &right[0], count)
	}
	tailDot, tailNorm := dotAndNormPortable(left[count:], right[count:])
	return dot + tailDot, squaredNorm + tailNorm
}

func (l level) transformHadamard(values, factors []float32) {
	switch count := len(values); {
	case l == levelPortable || count < 64 || count&(count-1) != 0:
		transformHadamardPortable(values, factors)
	case l == levelAVX512 && count >= 128:
		transformHadamardAVX512(&values[0], &factors[:count][0], count)
	default:
		transformHadamardAVX2(&values[0], &factors[:count][0], count)
	}
}

func (l level) subtract(output, left, right []float32) {
	count := len(left) &^ 7
	if l == levelPortable || count == 0 {
		subtractPortable(output, left, right)
		return
	}
	subtractAVX2(&output[:count][0], &left[0], &right[:count][0], count)
	subtractPortable(output[count:], left[count:], right[count:])
}

func (l level) addScaledInt8(output, left []float32, right []int8, scale float32) {
	count := len(right) &^ 7
	if l == levelPortable || count == 0 {
		addScaledInt8Portable(output, left, right, scale)
		return
	}
	addScaledInt8AVX2(&output[:count][0], &left[:count][0], &right[0], count, scale)
	addScaledInt8Portable(output[count:], left[count:], right[count:], scale)
}

func (l level) maskAtMost(values []float32, masks []uint64, threshold float32) int {
	switch values = values[:64*len(masks)]; l {
	case levelAVX512:
		return maskAtMostAVX512(&values[0], &masks[0], len(masks), threshold)
	case levelAVX2:
		return maskAtMostAVX2(&values[0], &masks[0], len(masks), threshold)
	default:
		return maskAtMostPortable(values, masks, threshold)
	}
}

func (l level) scoreNibbles(
	blocks []byte,
	query []int8,
	offset, multiplier, base float32,
	biases, scores []float32,
) float32 {
	switch l {
	case levelAVX512:
		return scoreNibblesAVX512(
			&blocks[0],
			&query[0],
			len(query),
			len(scores)/NibbleBlockRows,
			offset,
			multiplier,
			base,
			&biases[0],
			&scores[0],
		)
	case levelAVX2:
		return scoreNibblesAVX2(
			&blocks[0],
			&query[0],
			len(query),
			len(scores)/NibbleBlockRows,
			offset,
			multiplier,
			base,
			&biases[0],
			&scores[0],
		)
	default:
		return scoreNibblesPortable(blocks, query, offset, multiplier, base, biases, scores)
	}
}

func (l level) scoreTile(tile *Tile, query []int8, multiplier float32, scores *[TileRows]float32) float32 {
	switch l {
	case levelAVX512:
		return scoreTileAVX512(
			&tile.words[0],
			&tile.sums[0],
			&tile.scales[0],
			&tile.biases[0],
			&query[0],
			len(query)/4,
			multiplier,
			&scores[0],
		)
	case levelAVX2:
		return scoreTileAVX2(
			&tile.words[0],
			&tile.sums[0],
			&tile.scales[0],
			&tile.biases[0],
			&query[0],
			len(query)/4,
			multiplier,
			&scores[0],
		)
	default:
		return scoreTilePortable(tile, query, multiplier, scores)
	}
}

func (l level) rankKeys(keys, ranks *[MaxRankedKeys]int32, count int) {
	if l == levelPortable || count == 0 {
		rankKeysPortable(keys[:count], ranks)
		return
	}
	rankKeysAVX2(&keys[0], &ranks[0], len(keys[:count]))
}

func (l level) maskRange(values []byte, masks []uint64, low, width byte) int {
	if values = values[:64*len(masks)]; l == levelPortable {
		return maskRangePortable(values, masks, low, width)
	}
	return maskRangeAVX2(&values[0], &masks[0], len(masks), uint64(low), uint64(width))
}

func (l level) quantizeRoots(values []float32, levels []byte, offset, scale float32) {
	if l == levelPortable || len(values)%8 != 0 {
		quantizeRootsPortable(values, levels, offset, scale)
		return
	}
	quantizeRootsAVX2(&values[0], &levels[0], len(values), offset, scale)
}

func (l level) countAtMost(values []byte, limit byte) int {
	count := len(values) &^ 63
	if l == levelPortable || count == 0 {
		return countAtMostPortable(values, limit)
	}
	return countAtMostAVX2(&values[0], count, uint64(limit)) + countAtMostPortable(values[count:], limit)
}

func (l level) quantizeNibbles(values []float32, inverseStep float32, row []byte) (dot, squaredNorm float32) {
	if l == levelPortable {
		return quantizeNibblesPortable(values, inverseStep, row)
	}
	return quantizeNibblesAVX2(&values[0], len(values), inverseStep, &row[0])
}

func (l level) scoreNibbleRows(rows []*byte, query []int8, offset int32, scores []NibbleRowScore) {
	if l == levelPortable {
		scoreNibbleRowsPortable(rows, query, offset, scores)
		return
	}
	scoreNibbleRowsAVX2(&rows[0], len(rows), &query[0], len(query)/2, offset, (*byte)(unsafe.Pointer(&scores[0])))
}
