package wal

import "fmt"

// Readers see a chunk before its acknowledgement. If the bucket then loses it during a takeover, the successor's fence
// takes its key, and the next chunks take those of any later ones. Sequences alone do not show that, so each owner states
// the sequence of its fence.

// ReplacedError reports that a Follower has delivered chunks that the log no longer has. None of their writes was
// acknowledged, and the consumer must discard its state.
type ReplacedError struct {
	Log uint32
	// Sequence is that of the first replaced chunk.
	Sequence uint64
}

func (e *ReplacedError) Error() string {
	return fmt.Sprintf("log %d: a fence has replaced the chunk at sequence %d", e.Log, e.Sequence)
}

// fenceCheck finds a fence at whose sequence a consumer has received another chunk.
type fenceCheck struct {
	// The consumer has received the chunks in [start, end), and those in [earlierStart, earlierEnd) before it skipped to start.
	start, end, earlierStart, earlierEnd uint64
	// statedFence is the highest fence that a source has named. receivedFence is the highest that the consumer has got
	// from a source which knew that it is one.
	statedFence, receivedFence uint64
}

// moveTo sets the next sequence. A consumer that skips chunks keeps the effects of those that it has received.
func (c *fenceCheck) moveTo(sequence uint64) {
	switch {
	case sequence < c.end:
		*c = fenceCheck{start: sequence, end: sequence}
	case sequence > c.end:
		if c.start < c.end {
			c.earlierStart, c.earlierEnd = c.start, c.end
		}
		c.start, c.end = sequence, sequence
	}
}

// checkFence takes the sequence of a fence, or 0.
func (c *fenceCheck) checkFence(log uint32, fenceSequence uint64) error {
	c.statedFence = max(c.statedFence, fenceSequence)
	isReceived := c.start <= c.statedFence && c.statedFence < c.end ||
		c.earlierStart <= c.statedFence && c.statedFence < c.earlierEnd
	if c.statedFence > c.receivedFence && isReceived {
		return &ReplacedError{Log: log, Sequence: c.statedFence}
	}
	return nil
}

// recordBatch follows checkFence for the batch, and its delivery.
func (c *fenceCheck) recordBatch(batch Batch) {
	if c.end = batch.EndSequence; batch.fenceSequence < c.end {
		c.receivedFence = max(c.receivedFence, batch.fenceSequence)
	}
}
