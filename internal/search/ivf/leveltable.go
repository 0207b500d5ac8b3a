package ivf

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// maxLevel stands for every score from its lower end up.
	maxLevel = 255
	// maxCenterLevel is the level of a high center score, which a few others exceed.
	maxCenterLevel = 224
	// defaultLevelFactor replaces a RankOptions.LevelFactor of 0.
	defaultLevelFactor = 16
	// Rank sends about maxEncodedLevels at most.
	maxEncodedLevels = 1 << 14
	// The filled groups suffice for a count that asks for this multiple of them.
	groupTolerance = 1.3
	// Encoded levels are the base and the scale (float32) and the group count (uint32), then each
	// group's number (uint16), then the levels of those groups.
	levelsHeaderSize = 12
)

// levelTable holds the score of every list in one byte, so that a node can probe any number of
// lists without ranking. A level is the integer part of sqrt((score - base) * scale).
//
// A search fills the groups in the order of their centers' scores. Received levels only save it their scoring, so its
// hits do not depend on how many it receives. See journal/search/level-prediction.md.
type levelTable struct {
	// levels has a multiple of 64 elements, and is empty before findLevel. It is maxLevel outside the filled groups.
	levels []byte
	// levelBuffer is maxLevel throughout between searches.
	levelBuffer []byte
	base, scale float32
	// groupOrder has the best groups, and all of them if hasOwnOrder is set. The first filledGroupCount are filled, and
	// have filledListCount lists.
	groupOrder                        []int
	hasOwnOrder                       bool
	filledGroupCount, filledListCount int
	// encodedLevels is the end of Query.Probes. receivedGroups and receivedLevels are its valid parts.
	encodedLevels, receivedGroups, receivedLevels []byte
	hasPackedLevels                               bool
	// The lists of a received group whose levels exceed cutoff have maxLevel, until restoreOmittedLevels.
	cutoff byte
	// levelRevision counts the changes of levels.
	levelRevision int
	// receivedOffsets has, once hasOwnOrder is set, 1 + the offset of each group in receivedLevels, or 0.
	receivedOffsets []uint32
	// The filled groups have the first orderedCount of receivedLevels, and otherLevels.
	orderedCount           int
	otherLevels, rowLevels []byte
	// lastLevel is the latest result of findLevel, and lastCount its argument.
	lastLevel byte
	lastCount int
	// levelCounts caches 1 + countLevels.
	levelCounts [maxLevel + 1]uint32
}

// fitLevels selects base and scale for the scores so far.
func (r *ranker) fitLevels() {
	highScore := findHighValue(r.centerScores[:r.codebook.getGroupCount()], findHighValue(r.scores, r.minScore))
	r.base, r.scale = r.minScore, maxLevel*maxLevel/(highScore-r.minScore)
}

// orderGroups keeps the filled groups in groupOrder, and appends all others by the levels of their centers.
func (r *ranker) orderGroups() {
	r.scoreCenters()
	groupCount := r.codebook.getGroupCount()
	r.masks = resetBitmap(r.masks, groupCount)
	for _, group := range r.groupOrder[:r.filledGroupCount] {
		setBit(r.masks, uint32(group))
	}
	spread := findHighValue(r.centerScores[:groupCount], r.minCenterScore) - r.minCenterScore
	r.rowLevels = resize(r.rowLevels, len(r.centerScores))
	simd.QuantizeRoots(r.centerScores, r.rowLevels, r.minCenterScore, maxCenterLevel*maxCenterLevel/spread)
	var offsets [maxLevel + 1]uint32
	for group, level := range r.rowLevels[:groupCount] {
		offsets[level] += uint32(^r.masks[group/64] >> (uint(group) % 64) & 1)
	}
	for level, total := 0, uint32(r.filledGroupCount); level < len(offsets); level++ {
		offsets[level], total = total, total+offsets[level]
	}
	r.groupOrder, r.hasOwnOrder = slices.Grow(r.groupOrder[:r.filledGroupCount], groupCount)[:groupCount], true
	for group, level := range r.rowLevels[:groupCount] {
		if !testBit(r.masks, uint32(group)) {
			r.groupOrder[offsets[level]] = group
			offsets[level]++
		}
	}
}

// countNeededGroups returns how many of groupOrder the count best lists need: at least minCount, and clearly more lists
// than count. The result exceeds the length of an order that is too short.
func (r *ranker) countNeededGroups(minCount, count int) int {
	groupCount, listCount := r.filledGroupCount, r.filledListCount
	for ; groupCount < minCount || listCount < min(count+count/2, r.codebook.ListCount()); groupCount++ {
		if groupCount == len(r.groupOrder) {
			return groupCount + 1
		}
		listCount += int(r.codebook.Parameters.GroupSizes[r.groupOrder[groupCount]])
	}
	return groupCount
}

// appendLevels follows rankLists, and appends the levels that the count best lists need.
func (r *ranker) appendLevels(encoded []byte, count int, options RankOptions) []byte {
	c := r.codebook
	r.fitLevels()
	var groups []int
	// Most searches with the lowest factor read no level. The others need only the base and the scale for equal hits.
	if options.LevelFactor != minLevelFactor {
		r.orderGroups()
		maxGroupCount := maxEncodedLevels * c.getGroupCount() / c.ListCount()
		groups = r.groupOrder[:min(r.countNeededGroups(c.getScoredGroupCount(count), count), maxGroupCount)]
	}
	if !options.OrdersLevels {
		slices.Sort(groups)
	}
	encoded = slices.Grow(encoded, levelsHeaderSize+len(groups)*(2+2*c.ListCount()/c.getGroupCount()))
	for _, word := range []uint32{math.Float32bits(r.base), math.Float32bits(r.scale), uint32(len(groups))} {
		encoded = binary.LittleEndian.AppendUint32(encoded, word)
	}
	r.rescoreGroups(groups)
	levels := r.quantizeScores()
	if options.PacksProbes {
		// The margin is one more round of the least growth. defaultLevelFactor has one already.
		if options.LevelFactor != 0 {
			count = int(minGrowth * float32(count))
		}
		return r.appendPackedLevels(encoded, groups, count)
	}
	for _, group := range groups {
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(group))
	}
	for _, group := range groups {
		_, rowCount := c.getGroupRows(group)
		encoded, levels = append(encoded, levels[:c.Parameters.GroupSizes[group]]...), levels[rowCount:]
	}
	return encoded
}

// quantizeScores returns the level of each of scores.
func (r *ranker) quantizeScores() []byte {
	if r.rowLevels = resize(r.rowLevels, len(r.scores)); len(r.scores) > 0 {
		simd.QuantizeRoots(r.scores, r.rowLevels, r.base, r.scale)
	}
	return r.rowLevels
}

// decodeLevels adopts the groups of encodedLevels, up to the first malformed one. It reports whether there is a header.
func (r *ranker) decodeLevels(isOrdered bool) bool {
	if len(r.encodedLevels) < levelsHeaderSize {
		return false
	}
	groupsSize, body := 2*int(binary.LittleEndian.Uint32(r.encodedLevels[8:])), r.encodedLevels[levelsHeaderSize:]
	if r.hasPackedLevels {
		body = r.unpackLevels(body, groupsSize/2)
	}
	if groupsSize > len(body) {
		return false
	}
	r.base, r.scale = readFloat(r.encodedLevels), readFloat(r.encodedLevels[4:])
	sizes, levelCount := r.codebook.Parameters.GroupSizes, 0
	r.masks = resetBitmap(r.masks, len(sizes))
	for groups := body[:groupsSize]; len(groups) > 0; groups = groups[2:] {
		group := uint32(binary.LittleEndian.Uint16(groups))
		if int(group) >= len(sizes) || testBit(r.masks, group) || groupsSize+levelCount+int(sizes[group]) > len(body) {
			break
		}
		setBit(r.masks, group)
		r.groupOrder, levelCount = append(r.groupOrder, int(group)), levelCount+int(sizes[group])
	}
	r.receivedGroups, r.receivedLevels = body[:2*len(r.groupOrder)], body[groupsSize:][:levelCount]
	if !isOrdered {
		r.groupOrder = r.groupOrder[:0]
	}
	return true
}

// locateReceivedGroups sets receivedOffsets.
func (r *ranker) locateReceivedGroups() {
	r.receivedOffsets = resize(r.receivedOffsets, r.codebook.getGroupCount())
	clear(r.receivedOffsets)
	for groups, offset := r.receivedGroups, uint32(1); len(groups) > 0; groups = groups[2:] {
		group := binary.LittleEndian.Uint16(groups)
		r.receivedOffsets[group], offset = offset, offset+r.codebook.Parameters.GroupSizes[group]
	}
}

// ensureLevels fills the groups that hold the count best lists.
func (p *plan) ensureLevels(count int) {
	isFitted, minCount := len(p.levels) > 0, p.codebook.getScoredGroupCount(count)
	if !isFitted {
		p.prepareMeasures()
		p.probedLists = append(p.probedLists[:0], p.sortedLists...)
		length := roundUp(p.codebook.ListCount(), 64)
		if length > len(p.levelBuffer) {
			p.levelBuffer = bytes.Repeat([]byte{maxLevel}, length)
		}
		p.levels, isFitted = p.levelBuffer[:length], p.decodeLevels(p.hasOrderedLevels)
	}
	if float32(minCount) <= groupTolerance*float32(p.filledGroupCount) {
		minCount = 0
	}
	groupCount := p.countNeededGroups(minCount, count)
	if groupCount > len(p.groupOrder) {
		p.orderGroups()
		p.locateReceivedGroups()
		groupCount = p.countNeededGroups(minCount, count)
	}
	if groupCount == p.filledGroupCount {
		return
	}
	p.startRevision()
	if groups := p.groupOrder[p.filledGroupCount:groupCount]; p.hasOwnOrder {
		p.fillOtherGroups(groups, isFitted)
	} else {
		simd.Prefetch(p.receivedLevels[p.orderedCount:])
		for _, group := range groups {
			p.orderedCount += len(p.fillGroup(group, p.receivedLevels[p.orderedCount:]))
		}
	}
}

// startRevision precedes each change of levels.
func (t *levelTable) startRevision() {
	t.levelRevision++
	clear(t.levelCounts[:])
}

// restoreOmittedLevels discards the received levels, and scores the filled groups.
func (p *plan) restoreOmittedLevels() {
	if !p.hasOwnOrder {
		p.orderGroups()
	}
	p.cutoff, p.receivedGroups = maxLevel, nil
	p.locateReceivedGroups()
	p.startRevision()
	groups := p.groupOrder[:p.filledGroupCount]
	p.filledGroupCount, p.filledListCount, p.orderedCount, p.otherLevels = 0, 0, 0, p.otherLevels[:0]
	p.fillOtherGroups(groups, true)
}

// fillOtherGroups fills groups in any order, and scores those that were not received.
func (p *plan) fillOtherGroups(groups []int, isFitted bool) {
	p.groups = p.groups[:0]
	for _, group := range groups {
		if offset := p.receivedOffsets[group]; offset > 0 {
			p.otherLevels = append(p.otherLevels, p.fillGroup(group, p.receivedLevels[offset-1:])...)
		} else {
			p.groups = append(p.groups, group)
		}
	}
	if p.rescoreGroups(p.groups); !isFitted {
		p.fitLevels()
	}
	levels := p.quantizeScores()
	for _, group := range p.groups {
		_, rowCount := p.codebook.getGroupRows(group)
		p.otherLevels, levels = append(p.otherLevels, p.fillGroup(group, levels)...), levels[rowCount:]
	}
}

// fillGroup copies the levels of group from the start of levels, and returns those.
func (r *ranker) fillGroup(group int, levels []byte) []byte {
	start, end := r.codebook.getGroupLists(group)
	r.filledGroupCount, r.filledListCount = r.filledGroupCount+1, r.filledListCount+copy(r.levels[start:end], levels)
	return levels[:end-start]
}

var maxLevels = bytes.Repeat([]byte{maxLevel}, 2048)

func fillMaxLevel(levels []byte) {
	for len(levels) > 0 {
		levels = levels[copy(levels, maxLevels):]
	}
}

// clearLevels restores levelBuffer, and drops the references to the request.
func (r *ranker) clearLevels() {
	for _, group := range r.groupOrder[:r.filledGroupCount] {
		start, end := r.codebook.getGroupLists(group)
		fillMaxLevel(r.levels[start:end])
	}
	r.cutoff, r.levelRevision = maxLevel, 0
	r.levels, r.encodedLevels, r.receivedGroups, r.receivedLevels = nil, nil, nil, nil
	r.groupOrder, r.otherLevels, r.hasOwnOrder = r.groupOrder[:0], r.otherLevels[:0], false
	r.filledGroupCount, r.filledListCount, r.orderedCount, r.lastCount = 0, 0, 0, 0
}
