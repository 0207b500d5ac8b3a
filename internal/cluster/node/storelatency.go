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
	// samples has the oldest first.
	samples []time.Duration
}

// addPoll counts a failed poll like a timeout, since a prompt refusal would make the node's peers look slow.
func (l *storeLatency) addPoll(duration time.Duration, err error) {
	if err != nil {
		duration = bucketFaultTimeout
	}
	l.addSample(duration)
}

func (l *storeLatency) addSample(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples[max(len(l.samples)+1-highLatencySampleCount, 0):], duration)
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
		LowUs:  uint64(slices.Min(l.samples[sampleCount-lowLatencySampleCount:]).Microseconds()),
		HighUs: uint64(slices.Sorted(slices.Values(l.samples))[sampleCount-2].Microseconds()),
	}
}
