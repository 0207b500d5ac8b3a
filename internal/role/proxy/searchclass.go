package proxy

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/recall"
)

// computePoolID identifies the searches of one field. It includes the magnitude of the list count, so a retraining for
// drift keeps the efforts, and one after a fourfold growth does not.
func computePoolID(collectionID uint64, codebook *seguepb.CodebookReference) uint64 {
	return hashWords(collectionID, uint64(codebook.GetFieldId()), uint64(bits.Len32(codebook.GetListCount())))
}

// computeClassID returns RecallAudit.class_id. The searches of one class have the same pool, metric and filter
// structure, and about the same limit, nprobe and lengths of value lists.
func (p *readPlan) computeClassID(poolID uint64) uint64 {
	var hasRange uint64
	if p.search.MaxDistance != nil {
		hasRange = 1
	}
	return hashWords(poolID, uint64(p.search.GetMetric()), hashFilterStructure(p.options.Filter),
		hasRange, uint64(bits.Len(uint(p.getAuditLimit()))), uint64(bits.Len32(p.search.GetMinProbeCount())))
}

// computeGroupedClassID separates the searches of classID by the field and about the size of their groups, and the read
// that selects the groups from the one that fills them.
func computeGroupedClassID(classID uint64, grouping *seguepb.Grouping) uint64 {
	return hashWords(classID, uint64(grouping.GetFieldId()), uint64(bits.Len32(grouping.GetSize())),
		uint64(min(len(grouping.GetValueCounts()), 1)))
}

// computeRangeClassID separates the queries of classID by their difficulty range. The easiest keep classID, and so the
// effort that was proved for all of them.
func computeRangeClassID(classID uint64, rangeIndex int) uint64 {
	if rangeIndex == 0 {
		return classID
	}
	return hashWords(classID, uint64(rangeIndex))
}

// getAuditLimit returns the number of hits that an audit of the search compares.
func (p *readPlan) getAuditLimit() int {
	return max(p.options.Offset+p.options.Limit, recall.MinHitCount)
}

// hashFilterStructure hashes the operators, fields and paths of filter, but not its values.
func hashFilterStructure(filter *seguepb.Expression) uint64 {
	if filter == nil {
		return 0
	}
	values := filter.GetValues()
	valueCount := len(values.GetIntegers()) + len(values.GetFloats()) + len(values.GetStrings())
	hash := hashWords(uint64(filter.GetOperator()), uint64(filter.GetFieldId()), uint64(bits.Len(uint(valueCount))))
	for _, step := range filter.GetPath() {
		// The steps of a condition are the texts of its constants.
		if len(filter.GetOperands()) == 0 {
			hash = hashWords(hash, xxhash.Sum64(step.GetKey()))
		}
	}
	for _, operand := range filter.GetOperands() {
		hash = hashWords(hash, hashFilterStructure(operand))
	}
	return hash
}

// hashWords is equal in all processes.
func hashWords(words ...uint64) uint64 {
	encoded := make([]byte, 0, 64)
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return xxhash.Sum64(encoded)
}
