package jobs

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/control/throttle"
)

const (
	maxWaitingRequests = 1 << 14
	maxRequestBytes    = 1 << 32
	// maxStepSamples bounds the latencies of one signal in one step.
	maxStepSamples = 1 << 16
)

// Budget runs the throttle: it feeds the controller and makes callers wait for the bucket.
type Budget struct {
	termEnded  <-chan struct{}
	isDisabled bool
	logger     *slog.Logger
	wake       chan struct{}

	mutex       sync.Mutex
	controller  *throttle.Controller
	bucket      throttle.Bucket
	observation throttle.Observation
	// limit is the operator's cap, or 0.
	limit                 uint64
	searchP99Milliseconds float32
	requiredRate          float64
	// limitedTime is when a request last had to wait.
	limitedTime time.Time
}

func newBudget(termEnded <-chan struct{}, isDisabled bool, logger *slog.Logger) *Budget {
	return &Budget{
		termEnded: termEnded, isDisabled: isDisabled, logger: logger, wake: make(chan struct{}, 1), controller: throttle.NewController(),
	}
}

func (b *Budget) setLimit(bytesPerSecond uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limit = bytesPerSecond
}

// SetRequiredRate sets the rate that compaction needs to keep up with the writes.
func (b *Budget) SetRequiredRate(bytesPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requiredRate = bytesPerSecond
}

// GetUsage returns the rate, which may be infinite, and the last time at which a request waited.
func (b *Budget) GetUsage(now time.Time) (bytesPerSecond float64, limitedTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bucket.CountWaiting() > 0 {
		return b.getRateLocked(), now
	}
	return b.getRateLocked(), b.limitedTime
}

func (b *Budget) getRateLocked() float64 {
	rate := math.Inf(1)
	if !b.isDisabled {
		rate = b.controller.GetRate()
	}
	if b.limit > 0 {
		rate = min(rate, float64(b.limit))
	}
	return rate
}

// FillStatus sets the rate and the search latency in storage.
func (b *Budget) FillStatus(storage *seguepb.StorageStatus) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if rate := b.getRateLocked(); !math.IsInf(rate, 1) {
		storage.BudgetBytesPerSecond = uint64(rate)
	}
	storage.SearchP99Ms = b.searchP99Milliseconds
}

func appendSamples(samples, added []uint32) []uint32 {
	return append(samples, added[:min(len(added), maxStepSamples-len(samples))]...)
}

// ObserveReport takes the latencies and errors of a report.
func (b *Budget) ObserveReport(report *seguepb.NodeReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.observation.SearchLatencies = appendSamples(b.observation.SearchLatencies, report.GetSearchLatenciesUs())
	for _, log := range report.GetLogs() {
		b.observation.PutLatencies = appendSamples(b.observation.PutLatencies, log.GetPutLatenciesUs())
	}
	b.observation.RequestCount += report.GetStoreRequestCount()
	b.observation.ErrorCount += report.GetStoreErrorCount()
}

// Run adjusts the rate and grants requests until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for stepTime := time.Now().Add(throttle.StepInterval); ctx.Err() == nil; {
		b.mutex.Lock()
		now := time.Now()
		if !now.Before(stepTime) {
			stepTime = now.Add(throttle.StepInterval)
			b.stepLocked()
		}
		delay := b.grantLocked(now)
		b.mutex.Unlock()
		if delay == 0 || delay > stepTime.Sub(now) {
			delay = stepTime.Sub(now)
		}
		syncutil.SleepOrWake(ctx, delay, b.wake)
	}
}

func (b *Budget) stepLocked() {
	b.observation.RequiredRate = b.requiredRate
	if congestion := b.controller.Step(b.observation); congestion != "" {
		b.logger.Info("budget lowered", "cause", congestion, "bytes_per_second", uint64(b.controller.GetRate()), "required_bytes_per_second", uint64(b.requiredRate))
	}
	b.searchP99Milliseconds = 0
	if latencies := b.observation.SearchLatencies; len(latencies) > 0 {
		slices.Sort(latencies)
		b.searchP99Milliseconds = float32(latencies[len(latencies)*99/100]) / 1000
	}
	b.observation = throttle.Observation{SearchLatencies: b.observation.SearchLatencies[:0], PutLatencies: b.observation.PutLatencies[:0]}
}

// grantLocked releases the requests that the bucket permits, and returns the time until the next, or 0.
func (b *Budget) grantLocked(now time.Time) time.Duration {
	b.bucket.SetRate(now, b.getRateLocked())
	granted, delay := b.bucket.Grant(now)
	for _, request := range granted {
		b.observation.GrantedBytes += request.ByteCount
		close(request.Granted)
	}
	if delay > 0 {
		b.observation.Limited, b.limitedTime = true, now
	}
	return delay
}

// AcquireBudget returns when the caller may transfer the bytes to or from the bucket.
func (b *Budget) AcquireBudget(ctx context.Context, request *seguepb.BudgetRequest) (*seguepb.BudgetResponse, error) {
	if request.GetBytes() > maxRequestBytes {
		return nil, status.Errorf(codes.InvalidArgument, "bytes is %d, expected at most %d", request.GetBytes(), uint64(maxRequestBytes))
	}
	waiting := &throttle.Request{ByteCount: request.GetBytes(), Conversion: request.GetConversion(), Granted: make(chan struct{})}
	b.mutex.Lock()
	if b.bucket.CountWaiting() >= maxWaitingRequests {
		b.mutex.Unlock()
		return nil, status.Errorf(codes.ResourceExhausted, "%d budget requests are waiting", maxWaitingRequests)
	}
	b.bucket.Add(waiting)
	if b.grantLocked(time.Now()) > 0 {
		syncutil.Notify(b.wake)
	}
	b.mutex.Unlock()
	err := state.ErrStopped
	select {
	case <-waiting.Granted:
		return &seguepb.BudgetResponse{}, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-b.termEnded:
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bucket.Remove(waiting)
	return nil, state.ConvertError(err)
}
