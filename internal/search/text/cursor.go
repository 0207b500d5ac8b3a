package text

import "math"

const (
	// firstStepPostings is the first step of searchExponentially.
	firstStepPostings = 16
	// A term with this many postings in an average window is taken to have one in each.
	minDenseWindowPostings = 4
)

// cursor is the unread postings of one term in the current source.
type cursor struct {
	postingList
	// block can be ahead of position. Every posting before either of them is read or skipped.
	position, block int
	weight          float32
	isDense         bool
	// listBound holds for every posting, and bound for those of the current window.
	listBound, bound float64
}

func (c *cursor) getRow() uint32 {
	if c.position == len(c.postings) {
		return math.MaxUint32
	}
	return c.postings[c.position].Row
}

// skipBlocks moves block to the first one that ends at or after row, and reports whether there is one. It reads no
// posting, each of which is a cache miss in a large index.
func (c *cursor) skipBlocks(row uint32) bool {
	blocks, block := c.blocks, c.block
	for block < len(blocks) && blocks[block].lastRow < row {
		block++
	}
	c.block = block
	return block < len(blocks)
}

// advanceTo moves to the first posting whose row is at least row.
func (c *cursor) advanceTo(row uint32) {
	switch {
	case len(c.blocks) == 0:
		c.searchExponentially(row)
	case !c.skipBlocks(row):
		c.position = len(c.postings)
	case c.position < c.block*blockPostings || c.getRow() < row:
		c.searchBlock(row)
	}
}

// searchBlock is advanceTo within block. It starts where row would be among evenly spaced rows.
func (c *cursor) searchBlock(row uint32) {
	start, firstRow := c.block*blockPostings, uint32(0)
	if c.block > 0 {
		firstRow = min(c.blocks[c.block-1].lastRow+1, row)
	}
	postings := c.postings[start:min(start+blockPostings, len(c.postings))]
	index := int(uint64(row-firstRow) * uint64(len(postings)) / (uint64(c.blocks[c.block].lastRow-firstRow) + 1))
	for postings[index].Row < row {
		index++
	}
	for index > 0 && postings[index-1].Row >= row {
		index--
	}
	c.position = start + index
}

// searchExponentially is advanceTo without blocks.
func (c *cursor) searchExponentially(row uint32) {
	postings, low := c.postings, c.position
	if low == len(postings) || postings[low].Row >= row {
		return
	}
	step := firstStepPostings
	for ; low+step < len(postings) && postings[low+step].Row < row; step *= 2 {
		low += step
	}
	// The processor cannot predict these comparisons, so they are masks instead of branches.
	for count := min(step, len(postings)-low); count > 1; count -= count / 2 {
		low += (count / 2) & int((int64(postings[low+count/2].Row)-int64(row))>>63)
	}
	c.position = low + 1
}

// findMaxImpact bounds the unread postings of the rows [firstRow, endRow). It may return 0 if there is none.
func (c *cursor) findMaxImpact(firstRow, endRow uint32) (impact float32) {
	if !c.isDense {
		if c.advanceTo(firstRow); c.getRow() >= endRow {
			return 0
		}
	}
	if len(c.blocks) == 0 {
		return c.maxImpact
	}
	c.skipBlocks(firstRow)
	for _, block := range c.blocks[c.block:] {
		if impact = max(impact, block.maxImpact); block.lastRow >= endRow-1 {
			break
		}
	}
	return impact
}
