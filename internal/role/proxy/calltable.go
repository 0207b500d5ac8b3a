package proxy

import "github.com/segue-db/segue/internal/base/simd"

// maxCallsPerNode bounds the size of a callTable.
const maxCallsPerNode = 16384

// callTable maps request IDs to calls. An ID is a sequence number and a slot's index, and the slot that was
// freed last is used first, so the table touches fewer cache lines than a map.
type callTable struct {
	// slots holds nil at each of freeIndexes.
	slots        []*call
	freeIndexes  []uint32
	lastSequence uint64
}

func (t *callTable) countCalls() int { return len(t.slots) - len(t.freeIndexes) }

// addCall sets c.requestID. The table must have fewer than maxCallsPerNode calls.
func (t *callTable) addCall(c *call) {
	index := len(t.slots)
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = int(t.freeIndexes[last]), t.freeIndexes[:last]
		t.slots[index] = c
	} else {
		t.slots = append(t.slots, c)
	}
	t.lastSequence++
	c.requestID = t.lastSequence*maxCallsPerNode + uint64(index)
}

// prefetchCall starts loading a call, which has left the caches while its node has worked.
func (t *callTable) prefetchCall(requestID uint64) {
	if index := requestID % maxCallsPerNode; index < uint64(len(t.slots)) && t.slots[index] != nil {
		simd.PrefetchValue(t.slots[index])
	}
}

// findCall returns nil for an unknown ID.
func (t *callTable) findCall(requestID uint64) *call {
	if index := requestID % maxCallsPerNode; index < uint64(len(t.slots)) && t.slots[index] != nil &&
		t.slots[index].requestID == requestID {
		return t.slots[index]
	}
	return nil
}

// removeCall returns nil for an unknown ID.
func (t *callTable) removeCall(requestID uint64) *call {
	c := t.findCall(requestID)
	if c != nil {
		index := uint32(requestID % maxCallsPerNode)
		t.slots[index], t.freeIndexes = nil, append(t.freeIndexes, index)
	}
	return c
}
