package jobs

import (
	"cmp"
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
	// maxStepSamples bounds the search latencies of one step.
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
	// conversionLimit is the operator's cap, or infinite.
	conversionLimit float64
	// searchLatencies are those of the current step.
	searchLatencies       []uint32
	searchP99Milliseconds float32
	requiredRate          float64
	workerCount           int
	// limitedTime is when a request last waited for the rate, and waitTime when one last waited for either limit.
	limitedTime, waitTime time.Time
}

func newBudget(termEnded <-chan struct{}, isDisabled bool, logger *slog.Logger) *Budget {
	return &Budget{
		termEnded: termEnded, isDisabled: isDisabled, logger: logger, wake: make(chan struct{}, 1),
		controller: throttle.NewController(), conversionLimit: math.Inf(1),
	}
}

// setLimits removes the limit of conversion if conversionBytesPerSecond is 0.
func (b *Budget) setLimits(conversionBytesPerSecond uint64, workerCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.conversionLimit, b.workerCount = cmp.Or(float64(conversionBytesPerSecond), math.Inf(1)), workerCount
}

// SetRequiredRate sets the rate that compaction needs to keep up with the writes.
func (b *Budget) SetRequiredRate(bytesPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requiredRate = bytesPerSecond
}

// Usage is the budget as one kind of task sees it.
type Usage struct {
	// BytesPerSecond may be infinite.
	BytesPerSecond float64
	// WaitTime is the last time at which a request of that kind had to wait, or would have.
	WaitTime time.Time
}

// GetUsage returns the usage for conversions and that for other tasks.
func (b *Budget) GetUsage(now time.Time) (conversion, compaction Usage) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.recordWaitsLocked(now)
	rate := b.getRateLocked()
	return Usage{min(rate, b.conversionLimit), b.waitTime}, Usage{rate, b.limitedTime}
}

func (b *Budget) recordWaitsLocked(now time.Time) {
	if b.bucket.IsLimited() {
		b.observation.Limited, b.limitedTime = true, now
	}
	if b.bucket.CountWaiting() > 0 {
		b.waitTime = now
	}
}

func (b *Budget) getRateLocked() float64 {
	if b.isDisabled {
		return math.Inf(1)
	}
	return b.controller.GetRate()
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

// ObserveReport takes the latencies and errors of a report.
func (b *Budget) ObserveReport(report *seguepb.NodeReport) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	latencies := report.GetSearchLatenciesUs()
	latencies = latencies[:min(len(latencies), maxStepSamples-len(b.searchLatencies))]
	b.searchLatencies = append(b.searchLatencies, latencies...)
	for _, latency := range latencies {
		b.observation.SearchLatencies.Add(float64(latency), 1)
	}
	for _, log := range report.GetLogs() {
		for _, latency := range log.GetPutLatenciesUs() {
			b.observation.PutLatencies.Add(float64(latency), 1)
		}
	}
	errorCount := report.GetStoreErrorCount()
	b.observation.StoreErrors.Add(1, errorCount)
	b.observation.StoreErrors.Add(0, max(report.GetStoreRequestCount(), errorCount)-errorCount)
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
	b.observation.RequiredRate, b.observation.WorkerCount = b.requiredRate, b.workerCount
	if congestion := b.controller.Step(b.observation); congestion != "" {
		b.logger.Info(
			"budget lowered",
			"cause",
			congestion,
			"bytes_per_second",
			uint64(b.controller.GetRate()),
			"required_bytes_per_second",
			uint64(b.requiredRate),
		)
	}
	b.searchP99Milliseconds = 0
	if latencies := b.searchLatencies; len(latencies) > 0 {
		slices.Sort(latencies)
		b.searchP99Milliseconds = float32(latencies[len(latencies)*99/100]) / 1000
	}
	b.observation, b.searchLatencies = throttle.Observation{}, b.searchLatencies[:0]
}

// grantLocked releases the requests that the bucket permits, and returns the time until the next, or 0.
func (b *Budget) grantLocked(now time.Time) time.Duration {
	b.bucket.SetRates(now, b.getRateLocked(), b.conversionLimit)
	granted, costBytes, delay := b.bucket.Grant(now)
	for _, request := range granted {
		close(request.Granted)
	}
	b.observation.GrantedBytes += costBytes
	b.recordWaitsLocked(now)
	return delay
}

// AcquireBudget returns when the caller may transfer the bytes to or from the bucket.
func (b *Budget) AcquireBudget(ctx context.Context, request *seguepb.BudgetRequest) (*seguepb.BudgetResponse, error) {
	if request.GetBytes() > maxRequestBytes {
		return nil, status.Errorf(
			codes.InvalidArgument,
			"bytes is %d, expected at most %d",
			request.GetBytes(),
			uint64(maxRequestBytes),
		)
	}
	waiting := &throttle.Request{
		ByteCount:  request.GetBytes(),
		Conversion: request.GetConversion(),
		Granted:    make(chan struct{}),
	}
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
