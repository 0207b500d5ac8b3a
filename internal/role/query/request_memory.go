package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// Unanswered reads form three classes, each of which may take 1/requestMemoryDivisor of the memory limit, so that a
	// request refuses no much smaller one. Small ones have up to maxSmallRequestBytes, and oversized ones exceed half of
	// a class's memory.
	requestMemoryDivisor = 16
	maxSmallRequestBytes = 64 << 10
	// The scheduler's bound on the number of reads suffices for frames up to maxUncountedFrameBytes.
	maxUncountedFrameBytes = 1 << 10
	// Up to minRequestLimitBytes, the admission of a small request does not read the memory limit, which takes a lock.
	minRequestLimitBytes = 4 << 20
	// Large frames that are being received and decoded may take 1/receiveMemoryDivisor of the memory limit, which is
	// divided into receiveUnitCount units because it can change.
	receiveMemoryDivisor, receiveUnitCount = 16, 1 << 10
	// One frame takes at most maxFrameUnitCount, and only for receiveTimeout, so that a proxy that stalls within a frame
	// does not stop the others. Such a proxy keeps only its buffer.
	maxFrameUnitCount, receiveTimeout = receiveUnitCount * 3 / 4, time.Second
	// The memory of a decoded and compiled node of a filter, of one of its constants, and of a term of a sparse query.
	filterNodeBytes, filterValueBytes, queryTermBytes = 512, 128, 48
)

// requestMemory bounds the requests of all connections. Each proxy bounds only its own.
type requestMemory struct {
	getLimitBytes                          func() int64
	smallBytes, largeBytes, oversizedBytes atomic.Int64
	receiveUnits                           *semaphore.Weighted
}

func newRequestMemory(getLimitBytes func() int64) *requestMemory {
	return &requestMemory{getLimitBytes: getLimitBytes, receiveUnits: semaphore.NewWeighted(receiveUnitCount)}
}

// tryAdmit adds byteCount to the counter of its class and returns that, or nil if it does not fit. The only request of a
// class always fits.
func (m *requestMemory) tryAdmit(byteCount int64) (class *atomic.Int64) {
	if class = &m.smallBytes; byteCount > maxSmallRequestBytes {
		if class = &m.largeBytes; 2*byteCount > m.getLimitBytes()/requestMemoryDivisor {
			class = &m.oversizedBytes
		}
	}
	totalBytes := class.Add(byteCount)
	if totalBytes <= minRequestLimitBytes || totalBytes == byteCount ||
		totalBytes <= m.getLimitBytes()/requestMemoryDivisor {
		return class
	}
	class.Add(-byteCount)
	return nil
}

// estimateRequestBytes returns the memory of a request from the decoding of its frame to its response.
func estimateRequestBytes(request *seguepb.ReadRequest, frameBytes int) int64 {
	// The decoder has a copy of the frame. The vectors and the probes of the search alias it.
	byteCount := 2*frameBytes - len(request.GetSearch().GetVectors())
	byteCount += estimateFilterBytes(request.GetFilter()) + estimateFilterBytes(request.GetIteration().GetFilter())
	byteCount += countSearchTerms(request.GetSearch()) * queryTermBytes
	byteCount += len(request.GetTermStatistics().GetTerms()) * queryTermBytes
	for _, sub := range request.GetSubSearches() {
		byteCount += estimateFilterBytes(sub.GetFilter()) + countSearchTerms(sub.GetSearch())*queryTermBytes
	}
	return int64(byteCount)
}

func countSearchTerms(search *seguepb.Search) (termCount int) {
	for _, query := range search.GetSparseQueries() {
		termCount += len(query.GetTerms())
	}
	return termCount
}

func estimateFilterBytes(node *seguepb.Expression) int {
	if node == nil {
		return 0
	}
	set := node.GetValues()
	valueCount := len(set.GetIntegers()) + len(set.GetUnsignedIntegers()) + len(set.GetFloats()) +
		len(set.GetStrings()) + len(set.GetBooleans()) + len(set.GetArrays()) + len(node.GetPath())
	byteCount := filterNodeBytes + valueCount*filterValueBytes
	for _, operand := range node.GetOperands() {
		byteCount += estimateFilterBytes(operand)
	}
	return byteCount
}

// admitRequestMemory counts the request of r until its release.
func (r *read) admitRequestMemory(frameBytes int) (isAdmitted bool) {
	if frameBytes <= maxUncountedFrameBytes {
		return true
	}
	r.requestBytes = estimateRequestBytes(r.request, frameBytes)
	r.requestClass = r.connection.component.requests.tryAdmit(r.requestBytes)
	return r.requestClass != nil
}

// receiveReservation is the memory of the large frame that one connection is receiving.
type receiveReservation struct {
	node       *requestMemory
	frameBytes int
	// releaseUnits is set while frameBytes is, and runs at most once.
	releaseUnits func()
	expiry       *time.Timer
}

// waitForMemory waits only for other receptions. A refusal is impossible, because a request's ID is at its end.
func (r *receiveReservation) waitForMemory(ctx context.Context, frameBytes int) (isReserved bool) {
	r.release()
	unitBytes := r.node.getLimitBytes()/receiveMemoryDivisor/receiveUnitCount + 1
	// The decoder copies the frame.
	unitCount := min(2*int64(frameBytes)/unitBytes, maxFrameUnitCount)
	if r.node.receiveUnits.Acquire(ctx, unitCount) != nil {
		return false
	}
	r.frameBytes, r.releaseUnits = frameBytes, sync.OnceFunc(func() { r.node.receiveUnits.Release(unitCount) })
	r.expiry = time.AfterFunc(receiveTimeout, r.releaseUnits)
	return true
}

// releaseIfReceived follows the decoding of frames.
func (r *receiveReservation) releaseIfReceived(frames [][]byte) {
	for _, frame := range frames {
		if len(frame) == r.frameBytes {
			r.release()
		}
	}
}

func (r *receiveReservation) release() {
	if r.frameBytes > 0 {
		r.expiry.Stop()
		r.releaseUnits()
		r.frameBytes = 0
	}
}
