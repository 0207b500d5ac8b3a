package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// groupTable is the two-level form of the centroids: each group of consecutive lists has an int8
// center, and each list a 4-bit offset from it. It defines the lists' scores, and so their rows.
type groupTable struct {
	// Group g has lists [starts[g], starts[g+1]), and the rows of offsets from firstRows[g] on, which are
	// padded to whole blocks.
	starts, firstRows []uint32
	// listGroups has the group of each list.
	listGroups   []uint16
	centerCodes  []int8
	centerScales []float32
	offsets      simd.NibbleMatrix
	// squaredErrors is the squared distance of each centroid and its two-level form.
	squaredErrors []float32
	// nearest scores by L2 distance.
	nearest scoreBiases
}

// scoreBiases completes a score: the bias, less twice the inner product with the query.
type scoreBiases struct {
	centerTiles []simd.Tile
	// rows is indexed like groupTable.offsets, and is infinite for padding.
	groups, rows []float32
}

func roundUp(value, multiple int) int { return (value + multiple - 1) / multiple * multiple }

// resetGroups allocates the table for the groups of c.Parameters. Each then needs a call of buildGroup.
func (c *Codebook) resetGroups() {
	groupCount := c.getGroupCount()
	starts, firstRows := make([]uint32, groupCount+1), make([]uint32, groupCount+1)
	for group, size := range c.Parameters.GroupSizes {
		starts[group+1], firstRows[group+1] = starts[group]+size, firstRows[group]+uint32(
			roundUp(int(size), simd.NibbleBlockRows),
		)
	}
	rowCount := int(firstRows[groupCount])
	c.centroidFactors, c.groupTable = make([]centroidFactors, c.ListCount()), groupTable{
		starts:        starts,
		firstRows:     firstRows,
		listGroups:    make([]uint16, c.ListCount()),
		centerCodes:   make([]int8, groupCount*c.CodeDimension),
		centerScales:  make([]float32, groupCount),
		offsets:       simd.NewNibbleMatrix(rowCount, c.CodeDimension),
		squaredErrors: make([]float32, c.ListCount()),
		nearest: scoreBiases{
			simd.NewTiles(groupCount, c.CodeDimension),
			make([]float32, groupCount),
			slices.Repeat([]float32{infinity}, rowCount),
		},
	}
}

func (c *Codebook) getGroupCount() int { return len(c.Parameters.GroupSizes) }

func (g *groupTable) getGroupLists(group int) (start, end uint32) {
	return g.starts[group], g.starts[group+1]
}

func (g *groupTable) getGroupRows(group int) (firstRow, rowCount int) {
	return int(g.firstRows[group]), int(g.firstRows[group+1] - g.firstRows[group])
}

func (c *Codebook) findGroup(list uint32) int { return int(c.listGroups[list]) }

func (c *Codebook) getCenterCodes(group int) []int8 {
	return c.centerCodes[group*c.CodeDimension:][:c.CodeDimension]
}

// buildGroup derives a group from the centroids of its lists. Different groups can be built concurrently.
func (c *Codebook) buildGroup(group int) {
	center, centroid, rounded := make(
		[]float32,
		c.CodeDimension,
	), make(
		[]float32,
		c.CodeDimension,
	), make(
		[]float32,
		c.CodeDimension,
	)
	start, end := c.getGroupLists(group)
	for list := start; list < end; list++ {
		addScaledCodes(center, c.Parameters.CentroidScales[list]/float32(end-start), c.GetCentroidCodes(list))
	}
	codes := c.getCenterCodes(group)
	c.centerScales[group] = rabitq.QuantizeVector(center, codes)
	clear(center)
	addScaledCodes(center, c.centerScales[group], codes)
	c.nearest.groups[group] = simd.Dot(center, center)
	c.setCenterRow(&c.nearest, group)
	for list := start; list < end; list++ {
		c.DecodeCentroid(list, centroid)
		for index, value := range centroid {
			rounded[index] = value - center[index]
		}
		row := c.firstRows[group] + list - start
		c.listGroups[list] = uint16(group)
		c.offsets.SetRow(int(row), rounded)
		addScaledCodes(rounded, c.centerScales[group], codes)
		c.centroidFactors[list] = centroidFactors{c.Parameters.CentroidScales[list], simd.Dot(centroid, centroid)}
		c.nearest.rows[row], c.squaredErrors[list] = simd.Dot(rounded, rounded), simd.SquaredL2(centroid, rounded)
	}
}

func (c *Codebook) setCenterRow(biases *scoreBiases, group int) {
	biases.centerTiles[group/simd.TileRows].SetRow(
		group%simd.TileRows,
		c.getCenterCodes(group),
		c.centerScales[group],
		biases.groups[group],
	)
}

// shiftBiases returns the biases of the L2 distance plus one offset per list.
func (c *Codebook) shiftBiases(offsets []float32) scoreBiases {
	biases := scoreBiases{
		simd.NewTiles(c.getGroupCount(), c.CodeDimension),
		slices.Clone(c.nearest.groups),
		slices.Clone(c.nearest.rows),
	}
	for group := range biases.groups {
		start, end := c.getGroupLists(group)
		for list := start; list < end; list++ {
			biases.rows[c.firstRows[group]+list-start] += offsets[list]
			biases.groups[group] += offsets[list] / float32(end-start)
		}
		c.setCenterRow(&biases, group)
	}
	return biases
}

func addScaledCodes(sums []float32, scale float32, codes []int8) {
	for index, code := range codes[:len(sums)] {
		sums[index] += scale * float32(code)
	}
}
