package shard_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/query/shard"
)

func TestReplicaWithoutKeyIndexAgreesWithLog(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := generateHistory(t, 200+seed)
			replica, revision := c.newReplica([]*seguepb.HashRange{wholeRange, halfRanges[1]}[seed/2]), 0
			c.loadRecords(replica, c.history[0])
			applyChunk := func() error {
				if sequence := replica.GetEndSequence(); sequence < c.getEndSequence() {
					return replica.Apply(c.chunks[sequence])
				}
				return nil
			}
			var heldViews []*shard.View
			var unindexedLoadCount int
			for step := 0; step < 40 && !t.Failed(); step++ {
				if step%8 == 0 {
					replica.ReleaseKeyIndex()
				}
				require.NoError(t, applyChunk())
				if random.IntN(3) == 0 {
					revision = min(revision+1+random.IntN(2), len(c.history)-1)
					c.beforeOpen = applyChunk
					ctx := t.Context()
					if replica.LacksKeyIndex() && random.IntN(4) > 0 {
						ctx = newContextWithoutKeyIndexMemory(t)
					}
					require.NoError(
						t,
						replica.LoadManifest(ctx, c.history[revision].collection, c.history[revision].manifest),
					)
					c.beforeOpen = nil
					if replica.LacksKeyIndex() {
						unindexedLoadCount++
					}
				}
				view, _ := replica.AcquireView()
				c.checkAllRows(view)
				c.checkRandomReads(random, []*shard.View{view})
				heldViews = append(heldViews, view)
			}
			require.Positive(t, unindexedLoadCount)
			c.loadRecords(replica, c.getLatest())
			require.False(t, replica.LacksKeyIndex())
			c.applyLog(replica, c.getEndSequence())
			c.checkReplica(replica)
			for _, view := range heldViews {
				c.checkRandomReads(random, []*shard.View{view})
				view.Release()
			}
		})
	}
}

// newContextWithoutKeyIndexMemory returns a context that refuses only the allocation of a key index.
func newContextWithoutKeyIndexMemory(t *testing.T) context.Context {
	return newBudgetContext(t, func() memory.Priority {
		if bytes.Contains(debug.Stack(), []byte(".indexKeys(")) {
			return memory.Essential
		}
		return 0
	})
}
