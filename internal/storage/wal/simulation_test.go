package wal

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

var seedCount = flag.Uint64("seed-count", 3, "number of seeds for TestLogInvariantsHoldUnderRandomFaults")

// lockedRandom is a seeded source for concurrent goroutines.
type lockedRandom struct {
	mutex  sync.Mutex
	source *rand.Rand
}

func (r *lockedRandom) drawInteger(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.IntN(limit)
}

func (r *lockedRandom) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.drawInteger(int(limit)))
}

// interceptRequest adds latency, lost requests, lost responses and late requests.
func (r *lockedRandom) interceptRequest(_ context.Context, _ objstore.Request, apply func() error) error {
	time.Sleep(r.drawDuration(storeLatency))
	defer time.Sleep(r.drawDuration(storeLatency))
	switch r.drawInteger(100) {
	case 0:
		return errInjected
	case 1:
		_ = apply()
		return errInjected
	case 2:
		time.Sleep(r.drawDuration(300 * time.Millisecond))
	}
	return apply()
}

func TestLogInvariantsHoldUnderRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runCluster(
				t,
				func(c *testCluster) { runSimulation(c, &lockedRandom{source: rand.New(rand.NewPCG(seed, 0))}) },
			)
		})
	}
}

func runSimulation(c *testCluster, random *lockedRandom) {
	addOwner := func() *testOwner {
		owner := c.addOwner(fmt.Sprint("owner-", len(c.owners)), Limits{TailBytes: 4000})
		owner.setInterceptor(random.interceptRequest)
		return owner
	}
	// The second client receives each assignment late.
	clients := []*testClient{c.client, c.addClient()}
	var followers []*testConsumer
	for _, client := range clients {
		client.setInterceptor(random.interceptRequest)
		followers = append(followers, c.startFollower(client, testSelector, 1))
	}
	owner := addOwner()
	c.assignLog(owner, owner)

	var stopped atomic.Bool
	var workers sync.WaitGroup
	var mutex sync.Mutex
	results := map[string]error{}
	var acknowledgedEnd uint64
	getAcknowledgedEnd := func() uint64 {
		mutex.Lock()
		defer mutex.Unlock()
		return acknowledgedEnd
	}
	for writer := range 4 {
		workers.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				value := fmt.Sprint(writer, "/", i)
				sequence, err := clients[writer%2].Append(c.ctx, testLog, makeRecords(value))
				mutex.Lock()
				results[value] = err
				if err == nil {
					acknowledgedEnd = max(acknowledgedEnd, sequence+1)
				}
				mutex.Unlock()
				time.Sleep(random.drawDuration(150 * time.Millisecond))
			}
		})
	}
	for _, client := range clients {
		workers.Go(func() {
			for !stopped.Load() {
				expected := getAcknowledgedEnd()
				if end, err := client.ReadIndex(c.ctx, testLog); err == nil {
					assert.GreaterOrEqual(c, end, expected, "read index")
				}
				time.Sleep(random.drawDuration(100 * time.Millisecond))
			}
		})
	}
	workers.Go(func() {
		for !stopped.Load() {
			assert.NoError(c, c.client.Trim(c.ctx, testLog, min(followers[0].getEnd(), followers[1].getEnd())))
			time.Sleep(random.drawDuration(3 * time.Second))
		}
	})
	// Takeovers, late requests and trims never look like damage.
	workers.Go(func() {
		for !stopped.Load() {
			verification, err := VerifyLog(c.ctx, c.client.store, testLog, firstSequence, 0)
			assert.NoError(c, err)
			assert.Empty(c, verification.Faults)
			time.Sleep(random.drawDuration(2 * time.Second))
		}
	})

	for range 12 {
		time.Sleep(random.drawDuration(4 * time.Second))
		previous := owner
		owner = addOwner()
		switch random.drawInteger(5) {
		case 0:
			previous.SetAssignments(owner.makeAssignments())
		case 1:
			previous.kill()
		case 2:
			previous.pause()
			time.AfterFunc(random.drawDuration(4*time.Second), previous.resume)
		case 3:
			previous.bucketDown.Store(true)
			time.AfterFunc(random.drawDuration(4*time.Second), previous.resume)
		case 4:
			// The previous owner keeps writing, and etcd loses its data.
			c.setKey(formatKeyName(testLog), nil)
		}
		owner.SetAssignments(owner.makeAssignments())
		clients[0].SetAssignments(owner.makeAssignments())
		time.Sleep(random.drawDuration(2500 * time.Millisecond))
		clients[1].SetAssignments(owner.makeAssignments())
	}
	// A successor that was paused before its fence can have fenced the last owner.
	owner.fresh.Store(true)
	stopped.Store(true)
	workers.Wait()
	time.Sleep(10 * time.Second)

	last := c.appendValues("last")
	values := c.waitForValues(followers[0], last)
	require.True(c, slices.Equal(values, c.waitForValues(followers[1], last)), "both followers have the same records")
	counts := map[string]int{}
	for _, value := range values {
		counts[value]++
	}
	acknowledgedCount := 0
	for value, err := range results {
		switch {
		case err == nil:
			acknowledgedCount++
			assert.Equal(c, 1, counts[value], "acknowledged write %s", value)
		case errors.Is(err, ErrNotLogged):
			assert.Zero(c, counts[value], "refused write %s", value)
		default:
			assert.ErrorIs(c, err, ErrOutcomeUnknown)
			assert.LessOrEqual(c, counts[value], 1, "write %s with an unknown outcome", value)
		}
	}
	assert.Greater(c, acknowledgedCount, max(100, len(results)*9/10))
}
