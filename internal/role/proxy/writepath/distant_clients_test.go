package writepath

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/format/chunk"
)

func TestChainWaitsForClientsThatAreAsDistantAsItsHead(t *testing.T) {
	const roundTrip = 3 * successorConfirmTimeout
	f := startLogFixture(t)
	w := f.addWriter()
	var chainStartTime atomic.Pointer[time.Time]
	w.confirmCaller = func(ctx context.Context) error {
		startTime := chainStartTime.Load()
		if startTime == nil {
			time.Sleep(roundTrip)
		} else if deadline, _ := ctx.Deadline(); deadline.Sub(*startTime) < 2*roundTrip {
			// A successor's PING follows an earlier one of its connection. A slow machine only delays the deadline.
			return context.DeadlineExceeded
		}
		return nil
	}
	var readCount atomic.Int32
	addTen := func() { f.checkWrite(w, f.makeAddition(10, func() { readCount.Add(1) })) }
	f.runChain(w, chunk.RequestID{}, func() { chainStartTime.Store(new(time.Now())) }, addTen, addTen, addTen)
	assert.EqualValues(t, 31, f.ReadValue(hotKey))
	assert.Zero(t, readCount.Load(), "a successor has become a head")
}

func TestVerySlowHeadDoesNotLetASilentClientOutlastTheQueueTimeout(t *testing.T) {
	var head writeOperation
	head.confirmNanoseconds.Store(int64(time.Minute))
	assert.Less(t, head.getSuccessorTimeout(), keyQueueTimeout)
}
