// Package memory reads how much memory this process may use.
package memory

import (
	"math"
	"sync"
	"time"
)

// Unlimited is each value of a Usage on a system whose limits cannot be read.
const Unlimited = math.MaxUint64

// LimitFileVariable is the environment variable that names a file with a further limit, in decimal bytes. Only the
// process itself enforces that limit.
const LimitFileVariable = "SEGUE_MEMORY_LIMIT_FILE"

// pollInterval is the greatest age of a Monitor's result. A container's limit can change while it runs.
const pollInterval = time.Second

// Usage compares the process with its limits: those of the machine, of the enclosing control groups of
// version 1 or 2, RLIMIT_DATA, and the file of LimitFileVariable.
type Usage struct {
	// LimitBytes is the lowest limit.
	LimitBytes uint64
	// AvailableBytes is what the process can still allocate under every limit. Mapped files and evictable
	// memory do not reduce it.
	AvailableBytes uint64
	// OwnBytes is the resident anonymous memory of the process, without the evictable part. It is 0 if it is unknown.
	OwnBytes uint64
	// MappableBytes is what RLIMIT_DATA leaves for an allocation that fits into no free part of the heap.
	MappableBytes uint64
	// ExcessBytes is the resident size, mapped files included, above 95% of the limit of LimitFileVariable.
	ExcessBytes uint64
	// FragmentationBytes is the part of LimitBytes that is left to the free parts of the heap, which only RLIMIT_DATA
	// counts. An Essential allocation may use it.
	FragmentationBytes uint64
}

func (u *Usage) applyLimit(limitBytes, usedBytes uint64) {
	u.LimitBytes = min(u.LimitBytes, limitBytes)
	u.AvailableBytes = min(u.AvailableBytes, limitBytes-min(usedBytes, limitBytes))
}

// Monitor polls the usage on demand. The zero value is ready to use, and is safe for concurrent use.
type Monitor struct {
	mutex    sync.Mutex
	usage    Usage
	readTime time.Time
}

// GetUsage returns a usage that is at most one second old.
func (m *Monitor) GetUsage() Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readTime) >= pollInterval {
		m.usage, m.readTime = readUsage(), time.Now()
	}
	return m.usage
}
