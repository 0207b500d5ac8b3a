package proxy

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

// The size of a result is unknown until its responses arrive. A large response is received only if its read gets the
// memory for it and its later copies. Otherwise the read frees all that it has, waits for that memory in arrival order,
// and starts again. journal/bugs/bug-303-proxy-memory.md has the alternatives.

const (
	// maxUncountedAnswerBytes of one read are covered by its weight.
	maxUncountedAnswerBytes = 2 * bytesPerReadWeight
	// resultCopyCount counts the merged rows, the message and its encoding.
	resultCopyCount = 3
	// Results take 1/resultMemoryDivisor of the memory, and at most maxResultMemoryBytes, unless there is only one.
	resultMemoryDivisor  = 3
	maxResultMemoryBytes = 4 << 30
	// resultUnitCount divides that capacity, so that a reservation stays valid when the memory limit changes.
	resultUnitCount = 1 << 20
)

// resultMemory bounds the large results of all reads, from before they are received until they are encoded.
type resultMemory struct {
	units          *semaphore.Weighted
	getUsableBytes func() int64
}

func newResultMemory() *resultMemory {
	monitor := &memory.Monitor{}
	return &resultMemory{semaphore.NewWeighted(resultUnitCount), func() int64 {
		return int64(min(memory.GetUsableBytes(monitor.GetUsage().LimitBytes), 1<<55))
	}}
}

// countUnits returns the share of a read whose responses have answerBytes, or an error if the process cannot hold them.
func (m *resultMemory) countUnits(answerBytes int) (int64, error) {
	demandBytes := int64(answerBytes + resultCopyCount*min(answerBytes, milvusapi.MaxResultBytes))
	usableBytes := m.getUsableBytes()
	if demandBytes > usableBytes {
		return resultUnitCount, milvusapi.NewError(milvusapi.ErrInvalid,
			"the result needs %d MiB of memory, and the proxy has %d MiB; lower limit or name fewer output_fields",
			demandBytes>>20, usableBytes>>20)
	}
	capacityBytes := min(usableBytes/resultMemoryDivisor, maxResultMemoryBytes)
	return min(demandBytes*resultUnitCount/capacityBytes+1, resultUnitCount), nil
}

// resultShare is one read's part of the resultMemory. The goroutines that receive responses use it too.
type resultShare struct {
	mutex sync.Mutex
	// epoch increases when the read abandons its calls. Only the goroutine of the read writes it.
	epoch uint32
	// answerBytes is the size of the large responses of this epoch, the refused ones included.
	answerBytes int
	// answeredShardCount is the number of shards of those responses.
	answeredShardCount int
	unitCount          int64
	// isRefused is set from a refusal until the read has waited.
	isRefused bool
}

func (s *resultShare) growLocked(m *resultMemory, answerBytes int) bool {
	unitCount, err := m.countUnits(answerBytes)
	if s.isRefused || err != nil || unitCount > s.unitCount && !m.units.TryAcquire(unitCount-s.unitCount) {
		s.isRefused = true
		return false
	}
	s.unitCount = max(s.unitCount, unitCount)
	return true
}

// admitLargeFrame is the framed.LargeFrameFilter of a node's connection. It fails the call of a refused frame.
func (n *queryNode) admitLargeFrame(prefix []byte, frameBytes int) bool {
	requestID, _ := readcodec.ReadLeadingRequestID(prefix)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	c := n.calls.findCall(requestID)
	if c == nil {
		return false
	}
	if c.admitResponse(frameBytes) {
		return true
	}
	n.removeCallLocked(requestID).
		fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "the proxy lacked memory for the response")
	return false
}

func (c *call) admitResponse(frameBytes int) bool {
	share := &c.read.result
	share.mutex.Lock()
	defer share.mutex.Unlock()
	if c.epoch != share.epoch {
		return false
	}
	share.answerBytes += frameBytes
	share.answeredShardCount += len(c.shardIndexes)
	return share.growLocked(c.read.reader.results, share.answerBytes)
}

// admitAnswers covers the accepted responses, which can be many small ones. After a refusal it discards them, and the
// caller must call waitForResultMemory.
func (r *read) admitAnswers() {
	answerBytes, share := r.getAnswerBytes(), &r.result
	share.mutex.Lock()
	defer share.mutex.Unlock()
	if r.findOpenShard() < 0 {
		// A refused response that the read does not need has no effect.
		share.isRefused = false
	}
	if answerBytes > maxUncountedAnswerBytes {
		share.growLocked(r.reader.results, answerBytes)
	}
	if !share.isRefused {
		return
	}
	shardCount := len(r.shards)
	for index := range r.shards {
		if r.shards[index].isSkipped {
			shardCount--
		}
	}
	// The shards that have not answered probably have as many rows as the others.
	r.minAwaitedBytes = max(
		answerBytes,
		share.answerBytes*min(shardCount, share.answeredShardCount)/max(share.answeredShardCount, 1),
	)
	r.awaitedBytes = max(
		r.minAwaitedBytes,
		share.answerBytes,
		share.answerBytes*shardCount/max(share.answeredShardCount, 1),
	)
	r.reader.results.units.Release(share.unitCount)
	share.epoch, share.unitCount = share.epoch+1, 0
	share.answerBytes, share.answeredShardCount, share.isRefused = 0, 0, false
	for _, c := range r.allCalls {
		if c.isFinished.Load() {
			c.decoder, c.rows = readcodec.ResponseDecoder{}, nil
		}
	}
	r.resetShards(r.route)
}

// waitForResultMemory returns at once unless admitAnswers has discarded the responses.
func (r *read) waitForResultMemory(ctx context.Context) error {
	if r.awaitedBytes == 0 {
		return nil
	}
	results := r.reader.results
	if _, err := results.countUnits(r.minAwaitedBytes); err != nil {
		return err
	}
	// The margin keeps a result that writes enlarge from waiting again.
	unitCount, _ := results.countUnits(r.awaitedBytes + r.awaitedBytes/8)
	r.awaitedBytes = 0
	waitContext, cancel := context.WithTimeout(ctx, r.deadline-readClock())
	defer cancel()
	if err := results.units.Acquire(waitContext, unitCount); err != nil {
		return cmp.Or(
			ctx.Err(),
			fmt.Errorf("%w: the read has waited for the memory of other large results", errReadTimeout),
		)
	}
	r.result.mutex.Lock()
	defer r.result.mutex.Unlock()
	r.result.unitCount = unitCount
	return nil
}

// takeUnits refuses all later responses, and returns the units that the caller must release.
func (s *resultShare) takeUnits() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epoch++
	return s.unitCount
}
