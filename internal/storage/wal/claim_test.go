package wal

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// deleteClaim lets the owner acknowledge the chunk at sequence, as an owner of a release without claims does.
func (c *testCluster) deleteClaim(sequence uint64) {
	key := catalog.FormatChunkCopyKey(testLog, sequence)
	require.Equal(c, claimObject, string(c.readObject(key)))
	c.replaceObject(key, nil)
}

func TestOwnerAcknowledgesNoChunkAtAClaimedSequence(t *testing.T) {
	for _, value := range []string{"x", strings.Repeat("x", maxCopiedChunkBytes)} {
		runCluster(t, func(c *testCluster) {
			owner := c.startOwner("a", Limits{})
			end, err := bucketLog{c.store, c.catalog, testLog}.claimEnd(c.ctx, 0, nil)
			require.NoError(c, err)
			firstTerm := owner.findTerm(testLog)
			owner.fresh.Store(true)
			require.Equal(c, end, c.appendValues(value), "the next term finds the request in that chunk")
			require.ErrorIs(c, context.Cause(firstTerm.ctx), errFenced)
			require.Len(c, c.readValues(), 1)
		})
	}
}

// The owner's chunk is created and lost before each request of the takeover in turn. Its copy or its stored end
// arrives at once, or after the successor's fence.
func TestNoFenceHidesAnAcknowledgedChunkThatIsLostDuringTheTakeover(t *testing.T) {
	const maxRequestCount = 14
	for _, value := range []string{"x", strings.Repeat("x", maxCopiedChunkBytes)} {
		for _, isEvidenceLate := range []bool{false, true} {
			for requestIndex := range maxRequestCount {
				name := fmt.Sprintf("bytes=%d,late=%t,request=%d", len(value), isEvidenceLate, requestIndex)
				t.Run(name, func(t *testing.T) {
					runCluster(
						t,
						func(c *testCluster) { c.loseChunkDuringTakeover(value, requestIndex, isEvidenceLate) },
					)
				})
			}
		}
	}
}

func (c *testCluster) loseChunkDuringTakeover(value string, requestIndex int, isEvidenceLate bool) {
	owner, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
	time.Sleep(time.Second)
	sendEvidence := owner.blockRequests(func(request objstore.Request) bool {
		return request.Method == "PUT" && !isChunkPut(request)
	})
	loggedSequence := make(chan uint64, 1)
	loseChunk := sync.OnceFunc(func() {
		request := makeRequest(1, 2, false)
		request.Records[0].Data = []byte(value)
		go func() {
			response, _ := owner.Append(c.ctx, request)
			loggedSequence <- response.GetSequence()
		}()
		time.Sleep(storeLatency / 4)
		if !isEvidenceLate {
			sendEvidence()
			time.Sleep(storeLatency / 4)
		}
		c.replaceObject(formatTestKey(2), nil)
	})
	slot, requestCount := make(chan struct{}, 1), 0
	successor.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		slot <- struct{}{}
		defer func() { <-slot }()
		isFence := isChunkRequest(request, "PUT", 2)
		if requestCount++; requestCount > requestIndex || isFence {
			loseChunk()
		}
		if isChunkPut(request) {
			defer sendEvidence()
		}
		return apply()
	})
	assignments := successor.makeAssignments(makeShard(testCollection, 1))
	assignments[0].PreviousOwnerDown = true
	successor.SetAssignments(assignments)
	successor.waitUntilActive()
	if <-loggedSequence == 0 {
		return
	}
	time.Sleep(time.Second)
	if successor.findTerm(testLog).getDamagedSequence() != 2 {
		require.Len(c, c.readValues(), 1, "the acknowledged chunk is neither restored nor reported as lost")
	}
}
