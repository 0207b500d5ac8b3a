package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/inline"
)

// The last second of every burstPeriod has burstFactor times the mean rate.
const (
	burstPeriod = 10 * time.Second
	burstFactor = 1.5
	// maxRequestCount bounds the requests in flight of one kind. A request beyond it fails.
	maxRequestCount = 30_000
	// maxPacerRate is the rate of one pacer, which then starts its requests on time with a fraction of a core.
	maxPacerRate = 2500
)

// getRateFactor has a mean of 1 over a burst period.
func getRateFactor(at time.Duration) float64 {
	if at%burstPeriod >= burstPeriod-time.Second {
		return burstFactor
	}
	return (burstPeriod.Seconds() - burstFactor) / (burstPeriod.Seconds() - 1)
}

// sendFunc sends one request. It runs as a task of package inline, whose context is ctx.
type sendFunc func(ctx context.Context, scheduledAt time.Duration, random *rand.Rand)

// requestJob is one scheduled request.
type requestJob struct {
	loop        *openLoop
	scheduledAt time.Duration
	source      rand.PCG
}

func (j *requestJob) RunJob(ctx context.Context) {
	j.loop.send(ctx, j.scheduledAt, rand.New(&j.source))
	j.loop.requestCount.Add(-1)
	j.loop.requests.Done()
}

type openLoop struct {
	send         sendFunc
	requests     sync.WaitGroup
	requestCount atomic.Int64
}

// runOpenLoop schedules Poisson arrivals until ctx ends, and returns when their requests, which get
// requestContext, have finished. No request waits for another. drop gets the scheduled time of a request that
// was not sent.
func runOpenLoop(ctx, requestContext context.Context, origin time.Time, rate float64, seed uint64, send sendFunc, drop func(scheduledAt time.Duration)) {
	loop := &openLoop{send: send}
	defer loop.requests.Wait()
	var pacers sync.WaitGroup
	defer pacers.Wait()
	// The sum of independent Poisson processes is a Poisson process.
	pacerCount := math.Ceil(rate / maxPacerRate)
	for index := range uint64(pacerCount) {
		pacers.Go(func() {
			timer := newPreciseTimer()
			defer timer.close()
			var runner inline.Runner
			random := rand.New(rand.NewPCG(seed, index))
			for next := time.Since(origin); ctx.Err() == nil; runner.Flush() {
				if remaining := next - time.Since(origin); remaining > 0 {
					timer.sleepFor(min(remaining, 50*time.Millisecond))
					continue
				}
				if loop.requestCount.Load() >= maxRequestCount {
					drop(next)
				} else {
					loop.requestCount.Add(1)
					loop.requests.Add(1)
					runner.Start(requestContext, &requestJob{loop: loop, scheduledAt: next, source: *rand.NewPCG(random.Uint64(), random.Uint64())})
				}
				next += time.Duration(random.ExpFloat64() * pacerCount / (rate * getRateFactor(next)) * float64(time.Second))
			}
		})
	}
}

// closedLoopJob is a client that sends its next request when the previous one ends.
type closedLoopJob func(ctx context.Context)

func (j closedLoopJob) RunJob(ctx context.Context) { j(ctx) }

// runClosedLoop runs clientCount synchronous clients until ctx ends. Their requests get requestContext.
func runClosedLoop(ctx, requestContext context.Context, origin time.Time, clientCount int, seed uint64, send sendFunc) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range uint64(clientCount) {
		random := rand.New(rand.NewPCG(seed, index))
		var job closedLoopJob
		job = func(taskContext context.Context) {
			for ctx.Err() == nil {
				// A connection attempt or a retry detaches the task, so the client continues in a new one.
				if send(taskContext, time.Since(origin), random); !inline.IsAttached(taskContext) {
					(*inline.Runner)(nil).Start(requestContext, job)
					return
				}
			}
			clients.Done()
		}
		clients.Add(1)
		(*inline.Runner)(nil).Start(requestContext, job)
	}
}
