package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// The last second of every burstPeriod has burstFactor times the mean rate.
const (
	burstPeriod = 10 * time.Second
	burstFactor = 1.5
	// maxWorkerCount bounds the requests in flight of one kind. A request beyond it fails.
	maxWorkerCount = 30_000
)

// getRateFactor has a mean of 1 over a burst period.
func getRateFactor(at time.Duration) float64 {
	if at%burstPeriod >= burstPeriod-time.Second {
		return burstFactor
	}
	return (burstPeriod.Seconds() - burstFactor) / (burstPeriod.Seconds() - 1)
}

// runOpenLoop schedules Poisson arrivals until ctx ends, and returns when their requests have finished.
// No request waits for another. send gets the scheduled time, and drop that of a request that was not sent.
func runOpenLoop(ctx context.Context, origin time.Time, rate float64, seed uint64, send func(scheduledAt time.Duration, random *rand.Rand), drop func(scheduledAt time.Duration)) {
	// Workers persist, because a new goroutine would grow its stack in every gRPC call.
	timer := newPreciseTimer()
	defer timer.close()
	arrivals := make(chan time.Duration)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(arrivals)
	random, workerCount := rand.New(rand.NewPCG(seed, 0)), 0
	for next := time.Since(origin); rate > 0 && ctx.Err() == nil; {
		if remaining := next - time.Since(origin); remaining > 0 {
			timer.sleepFor(min(remaining, 50*time.Millisecond))
			continue
		}
		select {
		case arrivals <- next:
		default:
			if workerCount == maxWorkerCount {
				drop(next)
				break
			}
			workerCount++
			scheduledAt, workerRandom := next, rand.New(rand.NewPCG(seed, uint64(workerCount)))
			workers.Go(func() {
				for open := true; open; scheduledAt, open = <-arrivals {
					send(scheduledAt, workerRandom)
				}
			})
		}
		next += time.Duration(random.ExpFloat64() / (rate * getRateFactor(next)) * float64(time.Second))
	}
}

// runClosedLoop runs clientCount clients that each send their next request when the previous one ends.
func runClosedLoop(ctx context.Context, origin time.Time, clientCount int, seed uint64, send func(scheduledAt time.Duration, random *rand.Rand)) {
	var clients sync.WaitGroup
	for i := range clientCount {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(i))); ctx.Err() == nil; {
				send(time.Since(origin), random)
			}
		})
	}
	clients.Wait()
}
