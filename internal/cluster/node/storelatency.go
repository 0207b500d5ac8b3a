package node

import (
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// The longer window exceeds the shorter one by more than the samples that a node takes during one slow poll of
	// another. A store that is slow for all nodes therefore never makes one's low_us exceed the others' high_us.
	lowLatencySampleCount  = 4
	highLatencySampleCount = 12
)

// storeLatency has the durations of the node's last polls of the cluster record.
type storeLatency struct {
	mutex sync.Mutex
	// samples has the oldest first. lowSamples omits the waits for the node's own uploads, which any log owner would
	// have. samples keeps them, because a deduction from a node's high_us would make its peers look slow.
	samples, lowSamples []time.Duration
}

// addPoll counts a failed poll like a timeout, since a prompt refusal would make the node's peers look slow.
func (l *storeLatency) addPoll(duration, uploadDelay time.Duration, err error) {
	if err != nil {
		duration, uploadDelay = bucketFaultTimeout, 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples[max(len(l.samples)+1-highLatencySampleCount, 0):], duration)
	l.lowSamples = append(
		l.lowSamples[max(len(l.lowSamples)+1-lowLatencySampleCount, 0):],
		max(duration-uploadDelay, 0),
	)
}

// buildReport returns the value of NodeReport.store_latency.
func (l *storeLatency) buildReport() *seguepb.StoreLatency {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sampleCount := len(l.samples)
	if sampleCount < lowLatencySampleCount {
		return nil
	}
	return &seguepb.StoreLatency{
		LowUs:  uint64(slices.Min(l.lowSamples).Microseconds()),
		HighUs: uint64(slices.Sorted(slices.Values(l.samples))[sampleCount-2].Microseconds()),
	}
}
