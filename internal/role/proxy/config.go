package proxy

import (
	"cmp"
	"fmt"
	"time"
)

// DefaultDrainTimeout exceeds the default timeouts of a read and of a write.
const DefaultDrainTimeout = time.Minute

// Config configures a proxy. A zero field selects its default.
type Config struct {
	// PublicListenAddress is the port for clients and operators. The default is 127.0.0.1:19530.
	PublicListenAddress string
	// MaxConcurrentReads bounds the reads in progress. A read counts once, and once more for each 32 KiB
	// that its request and result can occupy. One collection gets at most 3/4 of them. The default is 32,768.
	MaxConcurrentReads int
	// MaxWriteBytes bounds the column data of the writes in progress. The default is 256 MiB.
	MaxWriteBytes int
	// MaxRequestMemoryBytes bounds the memory of the requests in progress, from before their bodies are
	// read. The default is 512 MiB.
	MaxRequestMemoryBytes int
	// ReadTimeout bounds a read whose client has set no deadline. The default is 30 s.
	ReadTimeout time.Duration
	// RetryTimeout bounds the retries while no replica, log or coordinator accepts a request. The
	// default is 10 s.
	RetryTimeout time.Duration
	// DrainDelay is the time that a load balancer gets to notice the failing /readyz before the
	// public port closes. The default is 300 ms.
	DrainDelay time.Duration
	// DrainTimeout bounds the wait for the running requests after that. The default is DefaultDrainTimeout.
	DrainTimeout time.Duration
	// MaxBatchDelay bounds the time for which a read waits to be sent with others. The default is 4 ms.
	// A negative value sends each read at once, which lowers the median latency of a cluster with idle
	// cores and costs more CPU (journal/search/read-batching.md).
	MaxBatchDelay time.Duration
}

func (c Config) applyDefaults() (Config, error) {
	if c.MaxConcurrentReads < 0 || c.MaxWriteBytes < 0 || c.MaxRequestMemoryBytes < 0 || c.ReadTimeout < 0 ||
		c.RetryTimeout < 0 ||
		c.DrainDelay < 0 || c.DrainTimeout < 0 {
		return c, fmt.Errorf("proxy configuration has a negative limit or duration: %+v", c)
	}
	c.PublicListenAddress = cmp.Or(c.PublicListenAddress, "127.0.0.1:19530")
	c.MaxConcurrentReads = cmp.Or(c.MaxConcurrentReads, 32768)
	c.MaxWriteBytes = cmp.Or(c.MaxWriteBytes, 256<<20)
	c.MaxRequestMemoryBytes = cmp.Or(c.MaxRequestMemoryBytes, 512<<20)
	c.ReadTimeout = cmp.Or(c.ReadTimeout, 30*time.Second)
	c.RetryTimeout = cmp.Or(c.RetryTimeout, 10*time.Second)
	c.DrainDelay = cmp.Or(c.DrainDelay, 300*time.Millisecond)
	c.DrainTimeout = cmp.Or(c.DrainTimeout, DefaultDrainTimeout)
	c.MaxBatchDelay = cmp.Or(c.MaxBatchDelay, 4*time.Millisecond)
	return c, nil
}
