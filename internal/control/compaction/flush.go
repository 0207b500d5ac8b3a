package compaction

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// FlushAction is what a shard's flush sequence needs.
type FlushAction int

// The flush actions.
const (
	FlushNone FlushAction = iota
	// FlushAdvance raises the flush sequence without a task: the shard has no record in between.
	FlushAdvance
	// FlushRecords runs a flush task.
	FlushRecords
)

// maxIdleLagChunks bounds the chunks that a replica of an idle shard reads when it loads.
const maxIdleLagChunks = 2048

// FlushInput is everything that PlanFlush reads.
type FlushInput struct {
	FlushSequence uint64
	// Log is the latest report of the shard's log, and State its entry for the shard. Both may be nil.
	Log   *seguepb.LogReport
	State *seguepb.ShardLogState
	// RequiredSequence is a read index that a caller waits for, or 0.
	RequiredSequence uint64
	// Age is the time since the shard may have had its first unflushed record, and IdleAge the time
	// since the flush sequence last changed.
	Age, IdleAge time.Duration
	// Urgent flushes any record at once.
	Urgent bool

	FlushBytes                  uint64
	FlushInterval, IdleInterval time.Duration
}

// IsIdle reports whether the log's owner knows that the shard has no record from its flush sequence
// to the reported end. A new owner knows nothing of the chunks before its fence.
func (i FlushInput) IsIdle() bool {
	return i.State != nil && i.State.GetUnflushedBytes() == 0 && i.State.GetUnflushedRows() == 0 &&
		max(i.State.GetFlushSequence(), i.Log.GetFirstKnownSequence()) <= max(i.FlushSequence, 1)
}

// PlanFlush returns the action for a shard and the sequence that it raises the flush sequence to.
func PlanFlush(input FlushInput) (action FlushAction, endSequence uint64) {
	reportedEnd := input.Log.GetEndSequence()
	endSequence = max(reportedEnd, input.RequiredSequence)
	isRequired := input.RequiredSequence > input.FlushSequence
	if endSequence <= input.FlushSequence {
		return FlushNone, 0
	}
	if input.IsIdle() && reportedEnd == endSequence {
		if isRequired || endSequence-input.FlushSequence >= maxIdleLagChunks || input.IdleAge >= input.IdleInterval {
			return FlushAdvance, endSequence
		}
		return FlushNone, 0
	}
	// A report from before the last flush counts records that are flushed now.
	isCurrent := input.State.GetFlushSequence() == input.FlushSequence
	isLarge := isCurrent && (input.Urgent || input.State.GetUnflushedBytes() >= input.FlushBytes)
	if isRequired || isLarge || input.Age >= input.FlushInterval {
		return FlushRecords, endSequence
	}
	return FlushNone, 0
}

// ComputeTrimPoint returns the sequence below which no shard needs the log. The caller reads
// endSequence first, then the collections, then their shards, so a collection that it misses has no
// record below endSequence.
func ComputeTrimPoint(log uint32, endSequence uint64, shards []Shard) uint64 {
	for _, shard := range shards {
		if shard.Shard.GetLog() == log {
			endSequence = min(endSequence, shard.Manifest.GetContents().GetFlushSequence())
		}
	}
	return endSequence
}
