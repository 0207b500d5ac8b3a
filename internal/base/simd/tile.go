package simd

import "math"

// TileRows is the number of rows in a Tile.
const TileRows = 128

// Tile holds int8 rows, interleaved by 4-byte word, for Score.
type Tile struct {
	words          []int8
	sums           [TileRows]int32
	scales, biases [TileRows]float32
}

// NewTiles returns the tiles for rowCount rows. dimension is a positive multiple of 4. A row that
// is never set scores +Inf.
func NewTiles(rowCount, dimension int) []Tile {
	tiles := make([]Tile, (rowCount+TileRows-1)/TileRows)
	words := make([]int8, len(tiles)*TileRows*dimension)
	for index := range tiles {
		tiles[index].words = words[index*TileRows*dimension:][:TileRows*dimension]
		for row := range TileRows {
			tiles[index].biases[row] = float32(math.Inf(1))
		}
	}
	return tiles
}

// SetRow stores values, which are in [-127, 127].
func (t *Tile) SetRow(row int, values []int8, scale, bias float32) {
	t.sums[row], t.scales[row], t.biases[row] = 0, scale, bias
	for index, value := range values {
		t.words[(index/4*TileRows+row)*4+index%4] = value
		t.sums[row] += int32(value)
	}
}

// SetBias replaces the bias of a row.
func (t *Tile) SetBias(row int, bias float32) { t.biases[row] = bias }

// Score sets scores[row] to bias + multiplier * scale * <query, row>, and returns the lowest score
// that is not NaN. The elements of query are in [-127, 127].
func (t *Tile) Score(query []int8, multiplier float32, scores *[TileRows]float32) float32 {
	return activeLevel.scoreTile(t, query[:len(t.words)/TileRows], multiplier, scores)
}

func scoreTilePortable(tile *Tile, query []int8, multiplier float32, scores *[TileRows]float32) float32 {
	var dots [TileRows]int32
	for start := 0; start < len(query); start += 4 {
		words := (*[4 * TileRows]int8)(tile.words[start*TileRows:])
		first, second, third, fourth := int32(
			query[start],
		), int32(
			query[start+1],
		), int32(
			query[start+2],
		), int32(
			query[start+3],
		)
		for row := range dots {
			dots[row] += first*int32(
				words[4*row],
			) + second*int32(
				words[4*row+1],
			) + third*int32(
				words[4*row+2],
			) + fourth*int32(
				words[4*row+3],
			)
		}
	}
	minimum := float32(math.Inf(1))
	for row, dot := range dots {
		scores[row] = tile.biases[row] + multiplier*(tile.scales[row]*float32(dot))
		if scores[row] < minimum {
			minimum = scores[row]
		}
	}
	return minimum
}
