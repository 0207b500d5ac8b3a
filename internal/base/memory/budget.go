package memory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

// ErrExhausted reports work that does not fit into the memory limit. Nothing of it was allocated.
var ErrExhausted = errors.New("not enough memory")

// Priority is the percentage of the memory above runtimeBytes up to which an allocation may fill the heap. The rest
// is left to garbage, fragmentation and requests.
type Priority int64

// The priorities.
const (
	// Optional is for a structure that only saves time.
	Optional Priority = 40
	// Required is for rows that can also wait in the log.
	Required Priority = 65
	// Essential is for a structure without which stored rows cannot be read. A refusal would not end by itself.
	Essential Priority = 90
)

const (
	// runtimeBytes is about what a process maps outside its heap.
	runtimeBytes = 96 << 20
	// collectionInterval is the least time between two garbage collections that repeated refusals cause.
	collectionInterval = time.Second
	// An allocation above largeAllocationBytes may fit into no free part of a fragmented heap. An optional one must
	// leave mappingReserveBytes of RLIMIT_DATA unmapped.
	largeAllocationBytes, mappingReserveBytes = 16 << 20, 64 << 20
	mebibyte                                  = 1 << 20
	// contiguousCapacityFactor is the assumed ratio of the heap's free memory to its largest free range.
	contiguousCapacityFactor = 5
	// maxReplacementPercent bounds what replacements add to Optional, and leaves a margin to Required.
	maxReplacementPercent Priority = 15
)

// Budget admits large allocations by the measured size of the heap, so what they retain needs no accounting. It is safe
// for concurrent use.
type Budget struct {
	// GetLimitBytes returns the memory limit, and ReadHeapBytes the size of the heap's objects, garbage included.
	GetLimitBytes, ReadHeapBytes func() int64
	// GetMappableBytes and GetFragmentationBytes, if set, return those fields of Usage.
	GetMappableBytes, GetFragmentationBytes func() uint64
	// CollectGarbage returns after a complete collection.
	CollectGarbage func()
	// ObserveRefusal, if set, receives each ErrExhausted of RunAllocation. It must not block.
	ObserveRefusal func(priority Priority, err error)
	// EvictDownTo, if set, reduces the evictable memory to limitBytes before an admitted allocation needs the rest.
	EvictDownTo func(limitBytes int64)

	mutex sync.Mutex
	// reservedBytes is the demand of the running allocations. finished is closed when the next of them ends.
	reservedBytes int64
	finished      chan struct{}
	// replacedBytes is the sum of the unfinished calls of BeginReplacement.
	replacedBytes int64
	// collectionTime is the start of the last collection, or zero if an allocation has ended since.
	collectionTime time.Time
}

// NewBudget returns the budget of this process.
func NewBudget() *Budget {
	monitor := &Monitor{}
	return &Budget{
		// The bound keeps a percentage of the limit within an int64.
		GetLimitBytes:         func() int64 { return int64(min(monitor.GetUsage().LimitBytes, 1<<55)) },
		GetFragmentationBytes: func() uint64 { return monitor.GetUsage().FragmentationBytes },
		// Within one pollInterval, the heap can grow by more than mappingReserveBytes.
		GetMappableBytes: func() uint64 { return readUsage().MappableBytes },
		ReadHeapBytes:    readHeapBytes, CollectGarbage: runtime.GC,
	}
}

func readHeapBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

func readReusableHeapBytes() uint64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}

// HasFreeHeap reports whether an array of sizeBytes probably fits into the memory that the heap has already mapped.
func HasFreeHeap(sizeBytes int) bool {
	return readReusableHeapBytes() >= contiguousCapacityFactor*uint64(sizeBytes)+largeAllocationBytes
}

// GetHeapLimitBytes returns the size up to which allocations of priority may fill the heap.
func (b *Budget) GetHeapLimitBytes(priority Priority) int64 {
	usableBytes := GetUsableBytes(uint64(b.GetLimitBytes()))
	if priority != Essential && b.GetFragmentationBytes != nil {
		usableBytes -= min(b.GetFragmentationBytes(), usableBytes)
	}
	return int64(usableBytes) * int64(priority) / 100
}

// GetUsableBytes returns the part of a memory limit that the heap can have.
func GetUsableBytes(limitBytes uint64) uint64 { return limitBytes - min(runtimeBytes, limitBytes/2) }

// CheckCapacity returns ErrExhausted unless demandBytes fit now, beside the running allocations.
func (b *Budget) CheckCapacity(priority Priority, demandBytes int64) error {
	b.mutex.Lock()
	err := b.checkCapacityLocked(priority, demandBytes)
	b.mutex.Unlock()
	if err == nil {
		b.evictFor(demandBytes)
	}
	return err
}

func (b *Budget) checkCapacityLocked(priority Priority, demandBytes int64) error {
	limitBytes := b.GetHeapLimitBytes(priority)
	if priority == Optional {
		limitBytes += min(b.replacedBytes, b.GetHeapLimitBytes(maxReplacementPercent))
	}
	hasCapacity := func() bool { return b.ReadHeapBytes()+b.reservedBytes+demandBytes <= limitBytes }
	if hasCapacity() {
		return nil
	}
	if b.reservedBytes+demandBytes <= limitBytes && time.Since(b.collectionTime) >= collectionInterval {
		b.collectionTime = time.Now()
		if b.CollectGarbage(); hasCapacity() {
			return nil
		}
	}
	// The message omits the size of the heap, so that a repeated refusal is logged once.
	return fmt.Errorf("%w: %d MiB more would exceed the %d MiB of heap that a memory limit of %d MiB allows",
		ErrExhausted, demandBytes/mebibyte+1, limitBytes/mebibyte, b.GetLimitBytes()/mebibyte)
}

// checkMapping returns ErrExhausted if a large demandBytes would leave less than the reserve and extraBytes of RLIMIT_DATA.
func (b *Budget) checkMapping(demandBytes, extraBytes int64) error {
	if demandBytes > largeAllocationBytes && b.GetMappableBytes != nil &&
		b.GetMappableBytes() < uint64(demandBytes+extraBytes+mappingReserveBytes) {
		return fmt.Errorf("%w: %d MiB more could exceed RLIMIT_DATA", ErrExhausted, demandBytes/mebibyte+1)
	}
	return nil
}

// CheckContiguousCapacity returns ErrExhausted unless RLIMIT_DATA allows a new mapping of 1.5 times demandBytes. It counts
// on no free memory of the heap, because the runtime does not report its largest free range.
func (b *Budget) CheckContiguousCapacity(demandBytes int64) error {
	return b.checkMapping(demandBytes, demandBytes/2)
}

// reserve waits for running allocations while demandBytes do not fit beside them.
func (b *Budget) reserve(ctx context.Context, priority Priority, demandBytes int64) error {
	if priority == Optional {
		if err := b.checkMapping(demandBytes, 0); err != nil {
			return err
		}
	}
	for {
		b.mutex.Lock()
		err := b.checkCapacityLocked(priority, demandBytes)
		if err == nil {
			b.reservedBytes += demandBytes
		}
		if err == nil || b.reservedBytes == 0 || demandBytes > b.GetHeapLimitBytes(priority) {
			b.mutex.Unlock()
			return err
		}
		if b.finished == nil {
			b.finished = make(chan struct{})
		}
		finished := b.finished
		b.mutex.Unlock()
		select {
		case <-finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (b *Budget) release(demandBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedBytes, b.collectionTime = b.reservedBytes-demandBytes, time.Time{}
	if b.finished != nil {
		close(b.finished)
		b.finished = nil
	}
}

type budgetKey struct{}

// WrapContext returns a context under which RunAllocation uses b.
func (b *Budget) WrapContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, budgetKey{}, b)
}

// RunAllocation calls allocate, which takes up to demandBytes, if they fit into the budget of ctx. Otherwise it returns
// ErrExhausted or the context's error. allocate must not call RunAllocation, or wait for a lock of its callers.
func RunAllocation(ctx context.Context, priority Priority, demandBytes int, allocate func() error) error {
	if b, _ := ctx.Value(budgetKey{}).(*Budget); b != nil && demandBytes > 0 {
		if err := b.reserve(ctx, priority, int64(demandBytes)); err != nil {
			if b.ObserveRefusal != nil && errors.Is(err, ErrExhausted) {
				b.ObserveRefusal(priority, err)
			}
			return err
		}
		defer b.release(int64(demandBytes))
		b.evictFor(0)
	}
	return allocate()
}

// BeginReplacement states that Optional structures of sizeBytes are being rebuilt or extended. Until end is called, they
// do not count against Optional allocations, so a structure that fits can also be kept current. That does not apply
// under RLIMIT_DATA, which counts the heap's peak permanently.
func BeginReplacement(ctx context.Context, sizeBytes int) (end func()) {
	b, _ := ctx.Value(budgetKey{}).(*Budget)
	if b == nil || sizeBytes == 0 || b.GetFragmentationBytes != nil && b.GetFragmentationBytes() > 0 {
		return func() {}
	}
	addBytes := func(byteCount int) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.replacedBytes, b.collectionTime = b.replacedBytes+int64(byteCount), time.Time{}
	}
	addBytes(sizeBytes)
	return func() { addBytes(-sizeBytes) }
}

// CheckContiguousCapacity is Budget.CheckContiguousCapacity of the budget of ctx, if it has one.
func CheckContiguousCapacity(ctx context.Context, demandBytes int) error {
	if b, _ := ctx.Value(budgetKey{}).(*Budget); b != nil {
		return b.CheckContiguousCapacity(int64(demandBytes))
	}
	return nil
}
