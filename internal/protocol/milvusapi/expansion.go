package milvusapi

import (
	"context"

	"github.com/segue-db/segue/internal/model/column"
)

// An expansion is memory that a call derives from its request or from stored rows, such as a parsed filter. A call
// reserves the sum of its expansions before it allocates them. See journal/protocol/request-memory.md.

// maxUnreservedDemandBytes of expansions are covered by requestOverheadBytes.
const maxUnreservedDemandBytes = 2 << 10

// expansion is one term of Reservation.demandBytes. reservation may be nil.
type expansion struct {
	reservation *Reservation
	byteCount   int
}

// setSize makes the reservation cover byteCount beside the call's other expansions, or returns ErrUnavailable. It
// releases nothing. The reservation grows to at most half of the budget, so that a small budget refuses no request for
// good. Two reservations of that size exceed the limit for large ones, so only one call at a time is undercounted.
func (e *expansion) setSize(byteCount int) error {
	r := e.reservation
	if r == nil {
		return nil
	}
	demandBytes := r.demandBytes + int64(byteCount-e.byteCount)
	missingBytes := min(demandBytes-r.expansionBytes, r.budget.capacity/2-r.size)
	if missingBytes > 0 && demandBytes > maxUnreservedDemandBytes {
		if err := r.Grow(int(missingBytes)); err != nil {
			return err
		}
		r.expansionBytes += missingBytes
	}
	r.demandBytes, e.byteCount = demandBytes, byteCount
	return nil
}

// releaseExcess returns to the budget what estimates have reserved above the demand. r may be nil.
func (r *Reservation) releaseExcess() {
	if r == nil || r.expansionBytes <= r.demandBytes {
		return
	}
	excessBytes := r.expansionBytes - r.demandBytes
	r.budget.used.Add(-excessBytes)
	r.size, r.expansionBytes = r.size-excessBytes, r.demandBytes
}

// getDemand returns the sum of the call's expansions. r may be nil.
func (r *Reservation) getDemand() int64 {
	if r == nil {
		return 0
	}
	return r.demandBytes
}

// restoreDemand ends the expansions that began after getDemand returned demandBytes. Their memory stays reserved, so
// that a repeated attempt adds nothing. r may be nil.
func (r *Reservation) restoreDemand(demandBytes int64) {
	if r != nil {
		r.demandBytes = demandBytes
	}
}

// runWithResultMemory keeps the result memory of the last read of run until run returns. A write uses it to reserve
// request memory for the rows that it has read.
func runWithResultMemory(ctx context.Context, run func(context.Context) error) error {
	var holder Reservation
	defer holder.setResultRelease(nil)
	return run(withResultHolder(ctx, &holder))
}

func countDataBytes(rows column.Batch) (byteCount int) {
	for index := range rows {
		byteCount += len(rows[index].Data)
	}
	return byteCount
}
