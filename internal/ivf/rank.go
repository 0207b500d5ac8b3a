package ivf

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/simd"
)

// Encoded probes are little-endian: the codebook's fingerprint (uint32), the query's difficulty
// (float32), the probe count (uint32), and the levelTable's minScore and scale (float32). Then a
// list (uint32) and its squared centroid distance (float32) per probe, best first; then the levels, if any.
const (
	probesHeaderSize = 20
	probeSize        = 8
	// These bound a request; a node that needs more ranks by itself.
	maxEncodedProbes = 1024
	maxEncodedLevels = 1 << 15
)

// Rank sends this multiple of the default probe count, for deleted rows, and for a filter if it
// sends no levels.
const (
	spareFactor         = 1.1
	filteredSpareFactor = 4
)

type probe struct {
	list     uint32
	distance float32
}

// ranker holds one query in the estimate space of one codebook, and ranks the lists for it.
type ranker struct {
	codebook    *Codebook
	query       []float32
	squaredNorm float32
	// An estimate-space distance is intercept + slope * (the metric's distance).
	intercept, slope float32
	// difficulty multiplies the calibrated probe count.
	difficulty float32
	probes     []probe

	// scores is empty until the centroids are scored.
	scores []float32
	levelTable
	levelBuffer []byte
	codes       []int8
	masks       []uint64
	keys        []uint64
}

func (r *ranker) setQuery(c *Codebook, query []float32) {
	r.codebook, r.query, r.scores, r.probes = c, resize(r.query, c.codeDimension), r.scores[:0], r.probes[:0]
	r.intercept, r.slope, r.difficulty, r.levels = 0, 1, 1, nil
	scale := 1.0
	if c.Metric() != seguepb.Metric_METRIC_L2 {
		// Scaling the query to the rows' norm keeps the order and minimizes the estimate's error.
		r.slope = 2
		if inverseNorm := computeInverseNorm(query); inverseNorm != 0 {
			scale, r.intercept = inverseNorm*float64(c.parameters.QueryNorm), c.parameters.QueryNorm*c.parameters.QueryNorm
		}
		if c.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT {
			r.slope = float32(2 * scale)
		}
	}
	c.transformVector(query, scale, r.query)
	r.squaredNorm = simd.Dot(r.query, r.query)
}

func (r *ranker) computeListDistance(list uint32) float32 {
	c := r.codebook
	return max(r.squaredNorm+c.squaredNorms[list]-2*c.parameters.CentroidScales[list]*simd.DotInt8(r.query, c.getCentroidCodes(list)), 0)
}

func (r *ranker) scoreCentroids() {
	tiles := r.codebook.rankTiles
	r.codes, r.scores = resize(r.codes, len(r.query)), resize(r.scores, len(tiles)*simd.TileRows)
	r.masks = resize(r.masks, len(r.scores)/64)
	multiplier := -2 * QuantizeVector(r.query, r.codes)
	r.minScore, r.levels = infinity, nil
	for index := range tiles {
		r.minScore = min(r.minScore, tiles[index].Score(r.codes, multiplier, (*[simd.TileRows]float32)(r.scores[index*simd.TileRows:])))
	}
}

// sortLists sets keys to at least the count best lists in order; a key's low 32 bits are its list.
func (r *ranker) sortLists(count int) {
	if len(r.scores) == 0 {
		r.scoreCentroids()
	}
	listCount := r.codebook.ListCount()
	// Bisect for a threshold that selects about count lists. A pass costs under 1 ns per 32 lists.
	low, high := r.minScore, slices.Max(r.scores[:min(listCount, 8)])
	if simd.MaskAtMost(r.scores, r.masks, high) < count || !isFinite(high-low) {
		high = infinity
	}
	for pass := 0; pass < 20 && high != infinity; pass++ {
		middle := low + (high-low)/2
		selected := simd.MaskAtMost(r.scores, r.masks, middle)
		if selected < count {
			low = middle
			continue
		}
		if high = middle; selected <= count+count/8 {
			break
		}
	}
	simd.MaskAtMost(r.scores, r.masks, high)
	r.keys = r.keys[:0]
	for word, mask := range r.masks {
		for ; mask != 0; mask &= mask - 1 {
			if list := 64*word + bits.TrailingZeros64(mask); list < listCount {
				scoreBits := math.Float32bits(r.scores[list])
				r.keys = append(r.keys, uint64(scoreBits^(uint32(int32(scoreBits)>>31)|1<<31))<<32|uint64(list))
			}
		}
	}
	slices.Sort(r.keys)
}

// The contrast of a query compares the lists of these ranks.
const (
	contrastNearRank = 3
	contrastFarRank  = 31
)

// queryShape predicts over how many lists a query's neighbors are spread.
type queryShape struct {
	// contrast is how much nearer the best lists are than the next ones, relative to distance.
	contrast float32
	// distance is the squared distance to a near centroid.
	distance float32
}

// measureShape needs sorted keys. It returns zeros for a codebook with few lists.
func (r *ranker) measureShape() queryShape {
	if len(r.keys) <= contrastFarRank {
		return queryShape{}
	}
	near, far := uint32(r.keys[contrastNearRank]), uint32(r.keys[contrastFarRank])
	distance := r.computeListDistance(near)
	return queryShape{(r.scores[far] - r.scores[near]) / distance, distance}
}

// rankLists sets difficulty, and sets probes to the best lists: count of them, times the
// difficulty if isAdaptive.
func (r *ranker) rankLists(count float32, isAdaptive bool) {
	r.sortLists(max(r.limitCount(count), contrastFarRank+1))
	r.difficulty = r.codebook.parameters.Calibration.getDifficulty(r.measureShape())
	if isAdaptive {
		count *= r.difficulty
	}
	probeCount := r.limitCount(count)
	if probeCount > len(r.keys) {
		r.sortLists(probeCount)
	}
	keys := r.keys[:min(probeCount, len(r.keys))]
	r.probes = r.probes[:0]
	for _, key := range keys {
		r.probes = append(r.probes, probe{uint32(key), r.computeListDistance(uint32(key))})
	}
}

// limitCount rounds count up, into [1, list count].
func (r *ranker) limitCount(count float32) int {
	return max(int(math.Ceil(float64(min(count, float32(r.codebook.ListCount()))))), 1)
}

// Rank appends the encoded best lists for query to probes, for use as Query.Probes.
func (c *Codebook) Rank(probes []byte, query []float32, options RankOptions) []byte {
	searcher := AcquireSearcher()
	defer searcher.Release()
	r := &searcher.ranker
	r.setQuery(c, query)
	count := float32(options.ProbeCount)
	if options.ProbeCount <= 0 {
		count = c.getProbeCount(float32(options.K))
	}
	hasLevels := options.Filtered && c.ListCount() <= maxEncodedLevels
	if options.Filtered && !hasLevels {
		count *= filteredSpareFactor
	} else {
		count *= spareFactor
	}
	r.rankLists(min(count, maxEncodedProbes), options.ProbeCount <= 0)
	ranked := r.probes[:min(len(r.probes), maxEncodedProbes)]
	if hasLevels {
		r.ensureLevels()
	}
	probes = slices.Grow(probes, probesHeaderSize+probeSize*len(ranked)+len(r.levels))
	for _, word := range []uint32{c.fingerprint, math.Float32bits(r.difficulty), uint32(len(ranked)), math.Float32bits(r.minScore), math.Float32bits(r.scale)} {
		probes = binary.LittleEndian.AppendUint32(probes, word)
	}
	for _, probe := range ranked {
		probes = binary.LittleEndian.AppendUint64(probes, uint64(probe.list)|uint64(math.Float32bits(probe.distance))<<32)
	}
	r.codebook = nil
	return append(probes, r.levels...)
}

// decodeProbes adopts the result of Rank, if it is well formed and of this codebook. It retains encoded.
func (r *ranker) decodeProbes(encoded []byte) bool {
	if len(encoded) <= probesHeaderSize || binary.LittleEndian.Uint32(encoded) != r.codebook.fingerprint {
		return false
	}
	readFloat := func(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }
	difficulty, probeCount, body := readFloat(encoded[4:]), int(binary.LittleEndian.Uint32(encoded[8:])), encoded[probesHeaderSize:]
	levelCount := len(body) - probeSize*probeCount
	if !(difficulty >= minDifficulty && difficulty <= maxDifficulty) || probeCount == 0 || levelCount != 0 && levelCount != len(r.codebook.rankTiles)*simd.TileRows {
		return false
	}
	for ; len(body) > levelCount; body = body[probeSize:] {
		decoded := probe{binary.LittleEndian.Uint32(body), readFloat(body[4:])}
		if int(decoded.list) >= r.codebook.ListCount() || !(decoded.distance >= 0) {
			r.probes = r.probes[:0]
			return false
		}
		r.probes = append(r.probes, decoded)
	}
	r.difficulty, r.levelTable = difficulty, levelTable{body, readFloat(encoded[12:]), readFloat(encoded[16:])}
	return true
}
