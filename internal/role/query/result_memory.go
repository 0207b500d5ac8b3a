package query

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
)

// These bound the large results that are being copied or sent, each of which exists in up to three copies. One
// connection gets only a part, so that a paused proxy does not stop the large reads of the others.
const (
	maxNodeResultBytes       = 256 << 20
	maxConnectionResultBytes = 128 << 20
)

// resultMemory is the view that one connection has of both limits.
type resultMemory struct{ connection, node *semaphore.Weighted }

func (m resultMemory) tryAcquireBytes(byteCount int64) bool {
	if !m.connection.TryAcquire(byteCount) {
		return false
	}
	if !m.node.TryAcquire(byteCount) {
		m.connection.Release(byteCount)
		return false
	}
	return true
}

func (m resultMemory) acquireBytes(ctx context.Context, byteCount int64) error {
	if err := m.connection.Acquire(ctx, byteCount); err != nil {
		return err
	}
	err := m.node.Acquire(ctx, byteCount)
	if err != nil {
		m.connection.Release(byteCount)
	}
	return err
}

func (m resultMemory) releaseBytes(byteCount int64) {
	m.node.Release(byteCount)
	m.connection.Release(byteCount)
}

// ReserveResult implements executor.ResultReserver.
func (r *read) ReserveResult(resultBytes int) bool {
	byteCount := int64(min(resultBytes, maxConnectionResultBytes))
	if byteCount <= r.reservedBytes {
		return true
	}
	if !r.connection.results.tryAcquireBytes(byteCount - r.reservedBytes) {
		// The margin keeps a result that writes enlarge from waiting again and again.
		r.awaitedBytes = min(byteCount+byteCount/8, maxConnectionResultBytes)
		return false
	}
	r.reservedBytes = byteCount
	return true
}

// resubmitWithMemory runs the read again once it has awaitedBytes. Meanwhile it holds no worker, view or memory.
func (r *read) resubmitWithMemory() {
	output, tasks := r.connection, r.connection.component.scheduler
	r.releaseViews()
	output.results.releaseBytes(r.reservedBytes)
	byteCount := r.awaitedBytes
	r.reservedBytes, r.awaitedBytes = 0, 0
	ctx, cancel := context.WithTimeout(r.Context, r.deadline-tasks.ReadClock())
	defer cancel()
	if err := output.results.acquireBytes(ctx, byteCount); err != nil {
		r.queueError(seguepb.ReadError_READ_ERROR_OVERLOADED, "wait for %d bytes of result memory: %v", byteCount, err)
		output.Flush()
		return
	}
	r.reservedBytes = byteCount
	r.resetTask()
	r.runAfterWait()
}

// releaseAfterSending frees the result memory of a queued response.
func (c *connection) releaseAfterSending(byteCount int64) {
	c.Flush()
	c.WaitForBacklog(maxBacklogBytes)
	c.results.releaseBytes(byteCount)
}
