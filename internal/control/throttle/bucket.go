// Package throttle limits the object-store bandwidth of background work. A Controller sets the rate
// from foreground latencies, and a Bucket shares it between the waiting transfers. Neither does I/O,
// reads a clock, or is safe for concurrent use.
package throttle

import (
	"math"
	"slices"
	"time"
)

const (
	// conversionShare is the part of the rate that conversion gets while other work also waits.
	conversionShare = 0.5
	// burstDuration bounds the unused budget that accumulates.
	burstDuration = 50 * time.Millisecond
)

// Request is a transfer that waits for budget.
type Request struct {
	ByteCount  uint64
	Conversion bool
	// Granted is for the caller's use: the bucket never touches it.
	Granted chan struct{}
}

// Bucket is a token bucket with two priorities. A request is granted when the balance is not
// negative, so one of any size passes, and the next waits for its cost.
type Bucket struct {
	bytesPerSecond float64
	balance        float64
	refillTime     time.Time

	compaction, conversion []*Request
	// conversionCredit is what conversion is owed for the bytes that overtook it.
	conversionCredit float64
}

// SetRate changes the rate from now on. It may be infinite.
func (b *Bucket) SetRate(now time.Time, bytesPerSecond float64) {
	b.refill(now)
	b.bytesPerSecond = bytesPerSecond
}

func (b *Bucket) refill(now time.Time) {
	if math.IsInf(b.bytesPerSecond, 1) {
		b.balance = 0
	} else if b.bytesPerSecond > 0 {
		b.balance = min(b.balance+b.bytesPerSecond*now.Sub(b.refillTime).Seconds(), b.bytesPerSecond*burstDuration.Seconds())
	}
	b.refillTime = now
}

func (b *Bucket) getQueue(request *Request) *[]*Request {
	if request.Conversion {
		return &b.conversion
	}
	return &b.compaction
}

// Add queues a request.
func (b *Bucket) Add(request *Request) {
	queue := b.getQueue(request)
	*queue = append(*queue, request)
}

// Remove withdraws a request, if it still waits.
func (b *Bucket) Remove(request *Request) {
	queue := b.getQueue(request)
	*queue = slices.DeleteFunc(*queue, func(other *Request) bool { return other == request })
}

// CountWaiting returns the number of queued requests.
func (b *Bucket) CountWaiting() int { return len(b.compaction) + len(b.conversion) }

// Grant returns the requests that may proceed now. If others remain, delay is the time until the next.
func (b *Bucket) Grant(now time.Time) (granted []*Request, delay time.Duration) {
	b.refill(now)
	for b.CountWaiting() > 0 && b.balance >= 0 {
		isContended := len(b.compaction) > 0 && len(b.conversion) > 0
		queue := &b.compaction
		if len(b.compaction) == 0 || isContended && b.conversionCredit > 0 {
			queue = &b.conversion
		}
		request := (*queue)[0]
		*queue, granted = (*queue)[1:], append(granted, request)
		byteCount := float64(request.ByteCount)
		if !math.IsInf(b.bytesPerSecond, 1) {
			b.balance -= byteCount
		}
		if isContended && request.Conversion {
			b.conversionCredit -= (1 - conversionShare) * byteCount
		} else if isContended {
			b.conversionCredit += conversionShare * byteCount
		}
	}
	if b.CountWaiting() > 0 {
		delay = time.Duration(min(-b.balance/max(b.bytesPerSecond, 1), 1)*float64(time.Second)) + time.Microsecond
	}
	return granted, delay
}
