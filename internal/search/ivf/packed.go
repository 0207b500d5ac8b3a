package ivf

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// Packed probes need feature.PackedProbes. They have the header of encoded probes, with packedFlag in the probe count,
// and give the same hits. Each part below is a stream of bits, lowest first, that ends with a whole byte. See
// journal/search/packed-probes.md.
//
// A probe is the slot of its group, and its index in that group. The groups get slots in the order of their first
// probes. A slot has the bits of the number of earlier groups, and that number precedes the ID of a new group.
//
// The distances of the first probes follow: their count (measuredCountBits), and blocks of distancesPerBlock. A block is
// a width (6 bits), and for each distance the zigzag difference of its float32 bits from the previous one's, or from 0.
// The first distance is a block of its own. A node computes the other distances if it needs them.
//
// Packed levels, if any, have the header of encoded levels, and the cutoff (uint8). They omit each list whose level
// exceeds that. Each group is its ID and a width code (4 bits), which is 0 if all its lists are omitted. Otherwise there
// follow its lowest level (8 bits), a flag that is set if it omits a list, then one bit for each list if it does, and
// the excess of each remaining level over the lowest, in width code - 1 bits.
//
// The last paddingSize bytes are 0.
const (
	packedFlag  = 1 << 31
	paddingSize = 8
	// maxFieldBits is the most that one load or store of 8 bytes holds at any bit offset.
	maxFieldBits                                            = 56
	widthCodeBits                                           = 4
	measuredCountBits, distancesPerBlock, distanceWidthBits = 11, 8, 6
)

// packingScratch is the scratch memory of packed probes.
type packingScratch struct {
	slots []groupSlot
	// groupSlots has 1 + the slot of each group, or 0.
	groupSlots []uint32
	// unpackedLevels has received levels in the layout of encoded levels, or the levels of one group to send.
	unpackedLevels []byte
}

// groupSlot is the lists of one group, and the bits of an index into them.
type groupSlot struct {
	start, size, indexBits uint32
	// firstBit is that of its first list in the bitmap of unpackProbes.
	firstBit uint32
}

func (g *groupTable) makeSlot(group int) groupSlot {
	start, end := g.getGroupLists(group)
	return groupSlot{start: start, size: end - start, indexBits: uint32(bits.Len32(end - start - 1))}
}

func (c *Codebook) getGroupIDBits() uint { return uint(bits.Len(uint(c.getGroupCount() - 1))) }

// bitWriter appends to data, whose capacity must exceed the stream by 8 bytes.
type bitWriter struct {
	data []byte
	// pending has the pendingBits that follow data.
	pending     uint64
	pendingBits uint
}

// writeBits takes a value below 1 << width, and a width of at most maxFieldBits.
func (w *bitWriter) writeBits(value uint64, width uint) {
	pending, total, end := w.pending|value<<(w.pendingBits%8), w.pendingBits+width, len(w.data)
	binary.LittleEndian.PutUint64(w.data[end:end+8], pending)
	w.data, w.pending, w.pendingBits = w.data[:end+int(total/8)], pending>>(total&56), total%8
}

func (w *bitWriter) finishStream() []byte {
	if w.pendingBits > 0 {
		return append(w.data, byte(w.pending))
	}
	return w.data
}

// peekBits returns at least maxFieldBits from the bit at position on. That must precede the last 7 bytes of data.
func peekBits(data []byte, position uint) uint64 {
	return binary.LittleEndian.Uint64(data[position/8:]) >> (position % 8)
}

func getLowBits(value uint64, width uint) uint64 { return value & (1<<(width%64) - 1) }

// appendPackedProbes appends the lists of probes, and the distances of those that are not spare.
func (r *ranker) appendPackedProbes(encoded []byte) []byte {
	c := r.codebook
	w := bitWriter{data: slices.Grow(encoded, 8*len(r.probes)+8)}
	r.groupSlots = resize(r.groupSlots, c.getGroupCount())
	clear(r.groupSlots)
	var slotCount uint32
	for _, probe := range r.probes {
		group, slotBits := c.findGroup(probe.list), uint(bits.Len32(slotCount))
		if r.groupSlots[group] == 0 {
			w.writeBits(uint64(slotCount)|uint64(group)<<slotBits, slotBits+c.getGroupIDBits())
			slotCount++
			r.groupSlots[group] = slotCount
		} else {
			w.writeBits(uint64(r.groupSlots[group]-1), slotBits)
		}
		slot := c.makeSlot(group)
		w.writeBits(uint64(probe.list-slot.start), uint(slot.indexBits))
	}
	r.measureProbes(r.limitCount(float32(len(r.probes)) / spareFactor))
	return r.appendPackedDistances(w.finishStream())
}

// unpackProbes fills probes with distinct lists, sets measuredCount, and returns the rest of body.
func (r *ranker) unpackProbes(probes []probe, body []byte) (rest []byte, isValid bool) {
	c, idBits := r.codebook, r.codebook.getGroupIDBits()
	// The position of a probe depends on the size of the previous one's group.
	simd.PrefetchValues(c.starts)
	// isSeen has a bit for each group, and then for each list of the slots.
	slots, isSeen := r.slots[:0], resetBitmap(r.masks, c.getGroupCount())
	var position, slotBits uint
	for index := range probes {
		if int(position/8)+paddingSize > len(body) {
			return nil, false
		}
		word := peekBits(body, position)
		slotIndex := getLowBits(word, slotBits)
		word, position = word>>(slotBits%64), position+slotBits
		if slotIndex >= uint64(len(slots)) {
			group := uint32(getLowBits(word, idBits))
			if slotIndex > uint64(len(slots)) || int(group) >= c.getGroupCount() || testBit(isSeen, group) {
				return nil, false
			}
			setBit(isSeen, group)
			slot := c.makeSlot(int(group))
			slot.firstBit = uint32(64 * len(isSeen))
			for range (slot.size + 63) / 64 {
				isSeen = append(isSeen, 0)
			}
			slots = append(slots, slot)
			word, position, slotBits = word>>(idBits%64), position+idBits, uint(bits.Len(uint(len(slots))))
		}
		slot := &slots[slotIndex]
		listIndex := uint32(getLowBits(word, uint(slot.indexBits)))
		if listIndex >= slot.size || testBit(isSeen, slot.firstBit+listIndex) {
			return nil, false
		}
		setBit(isSeen, slot.firstBit+listIndex)
		probes[index].list, position = slot.start+listIndex, position+uint(slot.indexBits)
	}
	r.slots, r.masks = slots, isSeen
	return r.unpackDistances(probes, body[(position+7)/8:])
}

// countBlockDistances returns the size of the block that starts at probes[index].
func countBlockDistances(index, measuredCount int) int {
	if index == 0 {
		return 1
	}
	return min(distancesPerBlock, measuredCount-index)
}

// appendPackedDistances appends the distances of the measured probes.
func (r *ranker) appendPackedDistances(encoded []byte) []byte {
	w := bitWriter{data: slices.Grow(encoded, 5*r.measuredCount+16)}
	w.writeBits(uint64(r.measuredCount), measuredCountBits)
	var previous uint32
	for first := 0; first < r.measuredCount; {
		var storage [distancesPerBlock]uint32
		block, union := storage[:countBlockDistances(first, r.measuredCount)], uint32(0)
		for index := range block {
			word := math.Float32bits(r.probes[first+index].distance)
			difference := int32(word - previous)
			block[index], previous = uint32(difference<<1^difference>>31), word
			union |= block[index]
		}
		width := uint(bits.Len32(union))
		w.writeBits(uint64(width), distanceWidthBits)
		for _, zigzag := range block {
			w.writeBits(uint64(zigzag), width)
		}
		first += len(block)
	}
	return w.finishStream()
}

// unpackDistances sets measuredCount and that many distances of probes, and returns the rest of body.
func (r *ranker) unpackDistances(probes []probe, body []byte) (rest []byte, isValid bool) {
	if len(body) <= paddingSize {
		return nil, false
	}
	position, endPosition := uint(measuredCountBits), 8*uint(len(body)-paddingSize)
	if r.measuredCount = int(getLowBits(peekBits(body, 0), measuredCountBits)); r.measuredCount > len(probes) {
		return nil, false
	}
	var word uint32
	for first := 0; first < r.measuredCount; {
		if position > endPosition {
			return nil, false
		}
		width := uint(getLowBits(peekBits(body, position), distanceWidthBits))
		block := probes[first:][:countBlockDistances(first, r.measuredCount)]
		if position += distanceWidthBits; position+width*uint(len(block)) > endPosition {
			return nil, false
		}
		for index := range block {
			zigzag := uint32(getLowBits(peekBits(body, position), width))
			word, position = word+(zigzag>>1^-(zigzag&1)), position+width
			if block[index].distance = math.Float32frombits(word); word > math.Float32bits(infinity) {
				return nil, false
			}
		}
		first += len(block)
	}
	return body[(position+7)/8:], true
}

// appendPackedLevels follows the header of the levels. rowLevels has the rows of groups. The cutoff includes at least
// listCount of them, and ends a step of estimateListRank.
func (r *ranker) appendPackedLevels(encoded []byte, groups []int, listCount int) []byte {
	c, rowCount := r.codebook, len(r.rowLevels)
	if len(groups) == 0 {
		return append(encoded, maxLevel)
	}
	cutoff := byte(levelsPerCount*sort.Search(maxLevel/levelsPerCount, func(step int) bool {
		return simd.CountAtMost(r.rowLevels, byte(levelsPerCount*step+levelsPerCount-1)) >= listCount
	}) + levelsPerCount - 1)
	// The last word lets peekBits read the last rows.
	r.masks = resize(r.masks, (rowCount+63)/64+1)
	r.rowLevels = slices.Grow(r.rowLevels, 128)
	simd.MaskRange(r.rowLevels[:64*len(r.masks)], r.masks, 0, cutoff)
	w := bitWriter{data: slices.Grow(append(encoded, cutoff), rowCount+rowCount/8+4*len(groups)+8)}
	firstRow := 0
	for _, group := range groups {
		w.writeBits(uint64(group), c.getGroupIDBits())
		r.packGroup(&w, uint(firstRow), uint(c.Parameters.GroupSizes[group]))
		_, groupRowCount := c.getGroupRows(group)
		firstRow += groupRowCount
	}
	return w.finishStream()
}

// packGroup writes those of size rowLevels from firstRow on that masks selects.
func (r *ranker) packGroup(w *bitWriter, firstRow, size uint) {
	masks, levels := column.Cast[byte](r.masks), r.rowLevels[firstRow:][:size]
	r.unpackedLevels = resize(r.unpackedLevels, len(levels))
	selected, count, lowest, highest := r.unpackedLevels, 0, uint(maxLevel), uint(0)
	for first := uint(0); first < size; first += maxFieldBits {
		mask := getLowBits(peekBits(masks, firstRow+first), min(size-first, maxFieldBits))
		for ; mask != 0; mask &= mask - 1 {
			level := levels[first+uint(bits.TrailingZeros64(mask))]
			selected[count], count, lowest, highest = level, count+1, min(
				lowest,
				uint(level),
			), max(
				highest,
				uint(level),
			)
		}
	}
	if count == 0 {
		w.writeBits(0, widthCodeBits)
		return
	}
	width := uint(bits.Len(highest - lowest))
	w.writeBits(uint64(width+1|lowest<<widthCodeBits), widthCodeBits+8)
	if count == len(levels) {
		w.writeBits(0, 1)
	} else {
		w.writeBits(1, 1)
		for first := uint(0); first < size; first += maxFieldBits {
			maskBits := min(size-first, maxFieldBits)
			w.writeBits(getLowBits(peekBits(masks, firstRow+first), maskBits), maskBits)
		}
	}
	for rest := selected[:count]; len(rest) > 0; {
		field, fieldCount := uint64(0), min(len(rest), maxFieldBits/8)
		for index := fieldCount - 1; index >= 0; index-- {
			field = field<<(width%64) | uint64(uint(rest[index])-lowest)
		}
		w.writeBits(field, uint(fieldCount)*width)
		rest = rest[fieldCount:]
	}
}

// unpackLevels sets cutoff, and returns groupCount groups and their levels as encoded levels have them. An omitted list
// has maxLevel. The result is nil if body is malformed.
func (r *ranker) unpackLevels(body []byte, groupCount int) []byte {
	c := r.codebook
	if len(body) <= paddingSize || groupCount > c.getGroupCount() {
		return nil
	}
	r.cutoff, body = body[0]|(levelsPerCount-1), body[1:]
	unpacked, idBits := resize(r.unpackedLevels, 2*groupCount), c.getGroupIDBits()
	position, endPosition := uint(0), 8*uint(len(body)-paddingSize)
	for index := range groupCount {
		header := peekBits(body, position)
		group := int(getLowBits(header, idBits))
		if group >= c.getGroupCount() || len(unpacked) > 2*groupCount+c.ListCount() {
			return nil
		}
		binary.LittleEndian.PutUint16(unpacked[2*index:], uint16(group))
		size := int(c.Parameters.GroupSizes[group])
		unpacked = slices.Grow(unpacked, size+64)
		levels := extendBuffer(&unpacked, size)
		if position = unpackGroup(levels, body, position+idBits, header>>idBits); position > endPosition {
			return nil
		}
	}
	r.unpackedLevels = unpacked
	return unpacked
}

// unpackGroup sets levels, and overwrites up to 64 bytes after them. header has the first bits of the group at position.
// It returns the position of the next group, which is in the padding or beyond if the group is malformed.
func unpackGroup(levels, body []byte, position uint, header uint64) uint {
	widthCode := uint(getLowBits(header, widthCodeBits))
	if widthCode == 0 {
		fillMaxLevel(levels)
		return position + widthCodeBits
	}
	width, lowest, hasMasks := min(widthCode-1, 8), byte(header>>widthCodeBits), header>>(widthCodeBits+8)&1 != 0
	size, maskPosition, endPosition := uint(len(levels)), position+widthCodeBits+9, 8*uint(len(body)-paddingSize)
	if position = maskPosition; hasMasks {
		position += size
	}
	for first := uint(0); first < size && position <= endPosition; first += 64 {
		mask := uint64(math.MaxUint64) >> (64 - min(size-first, 64))
		if hasMasks {
			high := peekBits(body, min(maskPosition+first+32, endPosition))
			mask &= getLowBits(peekBits(body, maskPosition+first), 32) | high<<32
		}
		nextPosition := position + width*uint(bits.OnesCount64(mask))
		if nextPosition <= endPosition {
			simd.ExpandFields((*[64]byte)(levels[first:first+64]), mask, body, position, width, lowest)
		}
		position = nextPosition
	}
	return position
}
