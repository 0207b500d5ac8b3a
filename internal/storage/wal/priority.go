package wal

import (
	"cmp"
	"slices"
	"time"
)

// While a log is limited by its bandwidth, each large chunk is followed by a priority chunk with the smallest queued
// requests. So a small request waits for one large chunk, and not for the whole queue.

const (
	// maxPriorityChunkBytes is below smallChunkBytes, so the duration of a priority chunk measures the store's latency.
	maxPriorityChunkBytes = 512 << 10
	// A priority chunk follows a chunk that took slowChunkFactor times that latency, and at least minSlowChunkDuration.
	// That bounds the share of the log's time that priority chunks take.
	slowChunkFactor      = 4
	minSlowChunkDuration = 250 * time.Millisecond
)

// AppendOrder is what determines a request's position in the log.
type AppendOrder struct {
	// Number is the position in the term's admission order, from 1.
	Number    uint64
	ByteCount int
	// CanOvertake is set if the request commutes with each earlier one whose number is above barrierNumber, and not
	// in predecessorNumbers.
	CanOvertake        bool
	barrierNumber      uint64
	predecessorNumbers []uint64
}

func (o *AppendOrder) getOrder() *AppendOrder { return o }

// PriorityScheduler decides when a log writes a priority chunk.
type PriorityScheduler struct {
	smallChunkDuration time.Duration
	isDue              bool
}

// RecordChunk takes the size of a chunk and the duration of its PUT.
func (s *PriorityScheduler) RecordChunk(byteCount int, duration time.Duration) {
	if byteCount < smallChunkBytes {
		s.smallChunkDuration = duration
		return
	}
	// The upper bound applies if the last small chunk met an outage.
	slowDuration := min(slowChunkFactor*s.smallChunkDuration, stallTimeout)
	s.isDue = duration >= max(slowDuration, minSlowChunkDuration)
}

// SplitPriorityChunk returns the requests of a priority chunk, or none if the next chunk is a prefix of queue.
// queue and both results are in admission order.
func SplitPriorityChunk[T interface{ getOrder() *AppendOrder }](s *PriorityScheduler, queue []T) (selected, rest []T) {
	if !s.isDue {
		return nil, queue
	}
	s.isDue = false
	isQueued := make(map[uint64]bool, len(queue))
	var candidates []*AppendOrder
	for _, request := range queue {
		order := request.getOrder()
		isQueued[order.Number] = true
		if order.CanOvertake && order.barrierNumber < queue[0].getOrder().Number {
			candidates = append(candidates, order)
		}
	}
	slices.SortStableFunc(
		candidates,
		func(left, right *AppendOrder) int { return cmp.Compare(left.ByteCount, right.ByteCount) },
	)
	byteCount := 0
	for _, order := range candidates {
		isBlocked := slices.ContainsFunc(order.predecessorNumbers, func(number uint64) bool { return isQueued[number] })
		if !isBlocked && byteCount+order.ByteCount <= maxPriorityChunkBytes {
			isQueued[order.Number], byteCount = false, byteCount+order.ByteCount
		}
	}
	for _, request := range queue {
		if isQueued[request.getOrder().Number] {
			rest = append(rest, request)
		} else {
			selected = append(selected, request)
		}
	}
	return selected, rest
}
