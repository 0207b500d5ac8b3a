package ivf

import (
	"cmp"
	"slices"
)

// hitEntry is a hit and the bound that its 1-bit code gave, or NaN.
type hitEntry struct {
	Hit
	codeBound float32
}

// hitHeap keeps the capacity best hits, the worst at entries[0].
type hitHeap struct {
	entries     []hitEntry
	capacity    int
	compareTies func(left, right Hit) int
}

func (h *hitHeap) reset(capacity int, compareTies func(left, right Hit) int) {
	h.entries, h.capacity, h.compareTies = h.entries[:0], capacity, compareTies
}

func (h *hitHeap) isFull() bool { return len(h.entries) == h.capacity }

func (h *hitHeap) compareHits(left, right Hit) int {
	switch {
	case left.Distance < right.Distance:
		return -1
	case left.Distance > right.Distance:
		return 1
	case left.Residual != right.Residual:
		return cmp.Compare(left.Residual, right.Residual)
	case h.compareTies != nil:
		return h.compareTies(left, right)
	default:
		return cmp.Compare(uint64(left.Source)<<32|uint64(left.Row), uint64(right.Source)<<32|uint64(right.Row))
	}
}

func (h *hitHeap) offerEntry(entry hitEntry) {
	index := len(h.entries)
	if !h.isFull() {
		h.entries = append(h.entries, entry)
		for ; index > 0 && h.compareHits(entry.Hit, h.entries[(index-1)/2].Hit) > 0; index = (index - 1) / 2 {
			h.entries[index] = h.entries[(index-1)/2]
		}
		h.entries[index] = entry
		return
	}
	if h.compareHits(entry.Hit, h.entries[0].Hit) >= 0 {
		return
	}
	index = 0
	for child := 1; child < len(h.entries); index, child = child, 2*child+1 {
		if child+1 < len(h.entries) && h.compareHits(h.entries[child+1].Hit, h.entries[child].Hit) > 0 {
			child++
		}
		if h.compareHits(h.entries[child].Hit, entry.Hit) <= 0 {
			break
		}
		h.entries[index] = h.entries[child]
	}
	h.entries[index] = entry
}

// appendSorted appends the entries to hits, and sorts all of them.
func (h *hitHeap) appendSorted(hits []Hit) []Hit {
	for _, entry := range h.entries {
		hits = append(hits, entry.Hit)
	}
	slices.SortFunc(hits, h.compareHits)
	return hits
}

// boundHeap keeps the capacity lowest values, the highest at bounds[0].
type boundHeap struct {
	bounds   []float32
	capacity int
}

func (h *boundHeap) reset(capacity int) { h.bounds, h.capacity = h.bounds[:0], capacity }

func (h *boundHeap) offerBound(bound float32) {
	index := len(h.bounds)
	if index < h.capacity {
		h.bounds = append(h.bounds, bound)
		for ; index > 0 && bound > h.bounds[(index-1)/2]; index = (index - 1) / 2 {
			h.bounds[index] = h.bounds[(index-1)/2]
		}
		h.bounds[index] = bound
		return
	}
	if bound < h.bounds[0] {
		h.siftDown(0, bound)
	}
}

// siftDown replaces bounds[index] with a lower bound.
func (h *boundHeap) siftDown(index int, bound float32) {
	bounds := h.bounds
	for child := 2*index + 1; child < len(bounds); index, child = child, 2*child+1 {
		if child+1 < len(bounds) && bounds[child+1] > bounds[child] {
			child++
		}
		if bounds[child] <= bound {
			break
		}
		bounds[index] = bounds[child]
	}
	bounds[index] = bound
}
