// Package throttle limits the object-store bytes and requests of background work. A Controller sets the rate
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
	// minRequestBytes is the least that a request costs, so the rate also bounds the requests per second.
	minRequestBytes = 16 << 10
)

// Request is a transfer that waits for budget.
type Request struct {
	ByteCount  uint64
	Conversion bool
	// Granted is for the caller's use: the bucket never touches it.
	Granted chan struct{}
}

// ComputeCost returns the bytes that a transfer of byteCount bytes is charged.
func ComputeCost(byteCount uint64) uint64 { return max(byteCount, minRequestBytes) }

func (r *Request) getCost() uint64 { return ComputeCost(r.ByteCount) }

// tokens is a balance in bytes that grows at a rate, which may be infinite.
type tokens struct {
	bytesPerSecond, balance float64
	refillTime              time.Time
}

func (t *tokens) refill(now time.Time) {
	if math.IsInf(t.bytesPerSecond, 1) {
		t.balance = 0
	} else {
		t.balance += t.bytesPerSecond * now.Sub(t.refillTime).Seconds()
		t.balance = min(t.balance, t.bytesPerSecond*burstDuration.Seconds())
	}
	t.refillTime = now
}

// getDelay returns the time until the balance is not negative, or a second if that is less.
func (t *tokens) getDelay() time.Duration {
	return time.Duration(math.Ceil(min(max(-t.balance/t.bytesPerSecond, 0), 1) * float64(time.Second)))
}

// Bucket is a token bucket with two priorities, and a second limit for conversion. A request is granted when the
// balance is not negative, so one of any size passes, and the next waits for its cost.
type Bucket struct {
	total, conversionLimit tokens

	compaction, conversion []*Request
	// conversionCredit is what conversion is owed for the bytes that overtook it.
	conversionCredit float64
}

// SetRates changes the rate of all requests, and the limit of conversion, from now on. Both may be infinite.
func (b *Bucket) SetRates(now time.Time, bytesPerSecond, conversionBytesPerSecond float64) {
	b.total.refill(now)
	b.conversionLimit.refill(now)
	b.total.bytesPerSecond, b.conversionLimit.bytesPerSecond = bytesPerSecond, conversionBytesPerSecond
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

func (b *Bucket) hasEligibleConversion() bool {
	return len(b.conversion) > 0 && b.conversionLimit.getDelay() == 0
}

// IsLimited reports whether a request waits for the rate of all requests, and not only for the limit of conversion.
func (b *Bucket) IsLimited() bool { return len(b.compaction) > 0 || b.hasEligibleConversion() }

// Grant returns the requests that may proceed now, and their cost. If others remain, delay is the time until the next.
func (b *Bucket) Grant(now time.Time) (granted []*Request, costBytes uint64, delay time.Duration) {
	b.total.refill(now)
	b.conversionLimit.refill(now)
	for b.IsLimited() && b.total.getDelay() == 0 {
		isContended := len(b.compaction) > 0 && b.hasEligibleConversion()
		queue := &b.compaction
		if len(b.compaction) == 0 || isContended && b.conversionCredit > 0 {
			queue = &b.conversion
		}
		request := (*queue)[0]
		*queue, granted, costBytes = (*queue)[1:], append(granted, request), costBytes+request.getCost()
		cost := float64(request.getCost())
		b.total.balance -= cost
		if request.Conversion {
			b.conversionLimit.balance -= float64(request.ByteCount)
		}
		if isContended && request.Conversion {
			b.conversionCredit -= (1 - conversionShare) * cost
		} else if isContended {
			b.conversionCredit += conversionShare * cost
		}
	}
	if b.IsLimited() {
		delay = b.total.getDelay()
	} else if len(b.conversion) > 0 {
		delay = b.conversionLimit.getDelay()
	}
	return granted, costBytes, delay
}
