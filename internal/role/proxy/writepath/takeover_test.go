package writepath

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// ownerlessLogs has no owner of log 1 until activeTime.
type ownerlessLogs struct {
	memoryLogs
	activeTime time.Time
}

func (l *ownerlessLogs) IsAwaitingOwner(log uint32) bool {
	return log == 1 && time.Now().Before(l.activeTime)
}

func (l *ownerlessLogs) CheckAppend(_ context.Context, log uint32) error {
	if l.IsAwaitingOwner(log) {
		time.Sleep(time.Until(l.activeTime))
	}
	return nil
}

func TestWritesWaitThroughATakeoverUpToTheMemoryLimit(t *testing.T) {
	const writeCount = 4000
	for maxBytes, expectsRefusals := range map[int]bool{256 << 20: false, 32 << 20: true} {
		bubble.RunTest(t, func(t *testing.T) {
			w := newTestWriter(&ownerlessLogs{activeTime: time.Now().Add(3 * time.Second)}, 2)
			w.admission = newWriteAdmission(maxBytes)
			var refusalCount atomic.Int64
			var writes sync.WaitGroup
			for range writeCount {
				writes.Go(func() {
					request := &milvusapi.WriteRequest{
						Collection: writetest.MakeCollection(2),
						Mutation:   makeMutation(),
					}
					if _, err := w.Write(t.Context(), request); err != nil {
						assert.ErrorIs(t, err, errWriteOverload)
						refusalCount.Add(1)
					}
				})
				time.Sleep(time.Millisecond)
			}
			writes.Wait()
			assert.Equal(t, expectsRefusals, refusalCount.Load() > 0, "%d refusals", refusalCount.Load())
		})
	}
}
