package milvusapi

import (
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/internal/base/memory"
)

const (
	// maxSmallReservation is the largest reservation that may use the last eighth of a MemoryBudget, so
	// that bulk writes cannot exclude searches.
	maxSmallReservation = 256 << 10
	// DecodedMessageBytes and DecodedStringBytes are the memory of a decoded value beside its contents,
	// with the growth of the slice that holds it.
	DecodedMessageBytes = 192
	DecodedStringBytes  = 48
	maxMessageDepth     = 64
	// minResponseCapacity has room for any response.
	minResponseCapacity = 2 * MaxResponseBytes
	// Unread responses take at most 1/responseMemoryDivisor of the process's memory, unless there is only one.
	responseMemoryDivisor = 5
	// The reservation with the priority polls for a growth until growthTimeout.
	growthTimeout, growthPollInterval = time.Second, 2 * time.Millisecond
	// After such a timeout, no reservation waits for priorityPause, so that futile waits take a tenth of the time at most.
	priorityPause = 9 * growthTimeout
)

// byteCounter is a sum of reservations with a limit.
type byteCounter struct {
	capacity int64
	used     atomic.Int64
}

// getLimit returns the part of the capacity that a reservation of size may fill.
func (c *byteCounter) getLimit(size int64) int64 {
	if size > maxSmallReservation {
		return c.capacity - c.capacity/8
	}
	return c.capacity
}

func (c *byteCounter) tryAddBytes(byteCount, limit int64) bool {
	for {
		used := c.used.Load()
		if used+byteCount > limit {
			return false
		}
		if c.used.CompareAndSwap(used, used+byteCount) {
			return true
		}
	}
}

// MemoryBudget bounds the memory of the requests in progress, from before their bodies are read.
type MemoryBudget struct {
	byteCounter
	// responses counts the unread responses of reads. It is separate, so that a stalled reader refuses no write.
	responses byteCounter
	monitor   memory.Monitor
	// One reservation at a time has the priority, from a growth that does not fit until the end of its call. While it waits
	// for awaitedBytes, other large reservations leave them free. It is the only one that waits, so none can deadlock.
	isPriorityTaken atomic.Bool
	awaitedBytes    atomic.Int64
	// lastTimeoutTime is nil, or the end of the last wait that has failed.
	lastTimeoutTime atomic.Pointer[time.Time]
	// OnOverload, if set before the first reservation, is called for each ErrUnavailable of a Reservation.
	OnOverload func()
}

// NewMemoryBudget returns a budget of capacityBytes.
func NewMemoryBudget(capacityBytes int) *MemoryBudget {
	return &MemoryBudget{
		byteCounter: byteCounter{capacity: int64(capacityBytes)},
		responses:   byteCounter{capacity: int64(max(capacityBytes, minResponseCapacity))},
	}
}

func (b *MemoryBudget) reportOverload(limitBytes int64, description string) error {
	if b.OnOverload != nil {
		b.OnOverload()
	}
	return NewError(ErrUnavailable, "overload: the proxy is at its limit of %d bytes of %s", limitBytes, description)
}

// GetUsedBytes returns the request memory of all reservations.
func (b *MemoryBudget) GetUsedBytes() int64 { return b.used.Load() }

// Reservation is one request's share of a MemoryBudget.
type Reservation struct {
	budget *MemoryBudget
	size   int64
	// expansionBytes is a part of size. responseBytes belongs to MemoryBudget.responses.
	expansionBytes, responseBytes int64
	// demandBytes is the sum of the call's expansions.
	demandBytes int64
	// releaseResult is set by SetResultRelease.
	releaseResult func()
	hasPriority   bool
	// mustNotWait is set while the goroutine of a connection uses the reservation.
	mustNotWait bool
}

// NewReservation returns an empty reservation.
func (b *MemoryBudget) NewReservation() Reservation { return Reservation{budget: b} }

// Grow adds byteCount. It returns ErrUnavailable if other requests hold the memory, and ErrInvalid if the request could
// never be admitted. It does not wait for an empty or a small reservation, and otherwise for at most growthTimeout.
func (r *Reservation) Grow(byteCount int) error {
	size := r.size + int64(byteCount)
	limit := r.budget.getLimit(size)
	if size > limit {
		return newInvalidError(
			"the request needs %d bytes of memory when decoded, and the limit is %d; send smaller requests",
			size,
			limit,
		)
	}
	var awaitedBytes int64
	if size > maxSmallReservation {
		awaitedBytes = r.budget.awaitedBytes.Load()
	}
	if !r.budget.tryAddBytes(int64(byteCount), limit-awaitedBytes) && !r.waitForGrowth(int64(byteCount), limit) {
		return r.budget.reportOverload(r.budget.capacity, "request memory")
	}
	r.size = size
	return nil
}

// waitForGrowth adds byteCount to the budget, if r gets the priority and others release enough in time. Without it, the
// arrivals of a burst would refill the budget, and each would be refused when it grows.
func (r *Reservation) waitForGrowth(byteCount, limit int64) (isAdded bool) {
	b := r.budget
	if last := b.lastTimeoutTime.Load(); last != nil && time.Since(*last) < priorityPause {
		return false
	}
	if r.size == 0 || r.size+byteCount <= maxSmallReservation || r.mustNotWait ||
		!r.hasPriority && !b.isPriorityTaken.CompareAndSwap(false, true) {
		return false
	}
	r.hasPriority = true
	b.awaitedBytes.Store(byteCount)
	defer b.awaitedBytes.Store(0)
	for deadline := time.Now().Add(growthTimeout); time.Now().Before(deadline); time.Sleep(growthPollInterval) {
		if b.tryAddBytes(byteCount, limit) {
			return true
		}
	}
	b.lastTimeoutTime.Store(new(time.Now()))
	return false
}

func (r *Reservation) releasePriority() {
	if r.hasPriority {
		r.hasPriority = false
		r.budget.isPriorityTaken.Store(false)
	}
}

// Release returns the memory to the budget.
func (r *Reservation) Release() {
	r.releasePriority()
	r.setResultRelease(nil)
	r.budget.used.Add(-r.size)
	if r.responseBytes > 0 {
		r.budget.responses.used.Add(-r.responseBytes)
	}
	*r = r.budget.NewReservation()
}

// getNestedMessage returns the message type of field, also if the protocol declares it as bytes, or nil.
func getNestedMessage(field protoreflect.FieldDescriptor) protoreflect.MessageDescriptor {
	switch field.FullName() {
	case "milvus.proto.milvus.SearchRequest.placeholder_group":
		return (&commonpb.PlaceholderGroup{}).ProtoReflect().Descriptor()
	case "milvus.proto.milvus.CreateCollectionRequest.schema":
		return (&schemapb.CollectionSchema{}).ProtoReflect().Descriptor()
	}
	return field.Message()
}

// estimateExpansion returns how much larger than encoded its decoded message can be. Two bytes encode an
// empty message, so the encoded size alone bounds nothing. It stops at malformed data, as decoding does.
func estimateExpansion(descriptor protoreflect.MessageDescriptor, encoded []byte, depth int) (byteCount int) {
	if depth > maxMessageDepth {
		return len(encoded) / 2 * DecodedMessageBytes
	}
	for len(encoded) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(encoded)
		if fieldLength < 0 {
			break
		}
		field, content := descriptor.Fields().ByNumber(number), encoded[:fieldLength]
		encoded = encoded[fieldLength:]
		if field == nil {
			continue
		}
		if wireType != protowire.BytesType {
			byteCount += 16
			continue
		}
		_, _, tagLength := protowire.ConsumeTag(content)
		content, _ = protowire.ConsumeBytes(content[tagLength:])
		switch nested, kind := getNestedMessage(field), field.Kind(); {
		case nested != nil:
			byteCount += DecodedMessageBytes + estimateExpansion(nested, content, depth+1)
		case kind == protoreflect.StringKind || kind == protoreflect.BytesKind:
			byteCount += DecodedStringBytes
		case kind != protoreflect.FloatKind && kind != protoreflect.DoubleKind && kind != protoreflect.BoolKind:
			byteCount += 8 * len(content)
		}
	}
	return byteCount
}
