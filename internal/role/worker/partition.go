package worker

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// maxPartitionDepth bounds RewriteTask.partition_depth.
const maxPartitionDepth = 4

// outputPart is the rows of one output segment, or of several if their values exceed the limits of loadSegmentRows.
type outputPart struct {
	rows      []rowAddress
	hashRange *seguepb.HashRange
}

// listOutputRanges returns disjoint hash ranges that together contain every row of the task's output. A rewrite within
// one partition of a run keeps that partition's range.
func (a *attempt) listOutputRanges() []*seguepb.HashRange {
	shardRange := a.task.GetShard().GetRange()
	if a.task.GetRewrite() == nil || len(a.task.GetInputs().GetSegments()) == 0 {
		return []*seguepb.HashRange{shardRange}
	}
	if depth := a.task.GetRewrite().GetPartitionDepth(); depth > 0 {
		return schema.BisectRange(shardRange, depth)
	}
	inputs := a.task.GetInputs().GetSegments()
	firstRange := inputs[0].GetRange()
	exceedsFirstRange := func(input *seguepb.Segment) bool {
		return input.GetRange() == nil || !schema.ContainsRange(firstRange, input.GetRange())
	}
	if slices.ContainsFunc(inputs, exceedsFirstRange) || !schema.ContainsRange(shardRange, firstRange) {
		return []*seguepb.HashRange{shardRange}
	}
	return []*seguepb.HashRange{firstRange}
}

// planOutputParts sorts the live rows of sources by output range and then by list, and cuts them near targetBytes.
func (a *attempt) planOutputParts(fields []indexedField, sources []*rowSource, targetBytes int) (parts []outputPart) {
	hashRanges := a.listOutputRanges()
	for _, hashRange := range hashRanges {
		selected := sources
		if len(hashRanges) > 1 {
			selected = selectRowsInRange(sources, hashRange)
		}
		run := sortRows(fields, selected)
		for _, rows := range run.splitRows(targetBytes) {
			parts = append(parts, outputPart{rows, hashRange})
		}
	}
	return parts
}

// selectRowsInRange returns copies of sources whose liveRows have only the keys in hashRange.
func selectRowsInRange(sources []*rowSource, hashRange *seguepb.HashRange) (selected []*rowSource) {
	for _, source := range sources {
		subset := *source
		subset.liveRows = nil
		for _, row := range source.liveRows {
			if schema.ContainsHash(hashRange, schema.HashKey(source.keys.Bytes(int(row)))) {
				subset.liveRows = append(subset.liveRows, row)
			}
		}
		selected = append(selected, &subset)
	}
	return selected
}
