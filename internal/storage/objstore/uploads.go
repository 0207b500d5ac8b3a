package objstore

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// uploadTracker has the PUTs in flight of one client.
type uploadTracker struct {
	// mutex also guards the endTime of each upload.
	mutex   sync.Mutex
	running map[*upload]struct{}
}

type upload struct {
	byteCount int
	// endTime is zero while the PUT is in flight.
	endTime time.Time
}

func (t *uploadTracker) startUpload(byteCount int) *upload {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[*upload]struct{}{}
	}
	started := &upload{byteCount: byteCount}
	t.running[started] = struct{}{}
	return started
}

func (t *uploadTracker) finishUpload(finished *upload) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	finished.endTime = time.Now()
	delete(t.running, finished)
}

// MeasureUploadDelay precedes a request, and getDelay follows it. That returns how long the request can have waited in
// the link for this client's earlier PUTs: until the last of them has ended, and at most for their transfer time at
// minBytesPerSecond.
func (s *S3) MeasureUploadDelay() (getDelay func() time.Duration) {
	t, startTime := &s.uploads, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlierUploads := slices.Collect(maps.Keys(t.running))
	return func() time.Duration {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		var overlap, transferTime time.Duration
		for _, earlier := range earlierUploads {
			overlap = max(overlap, cmp.Or(earlier.endTime, time.Now()).Sub(startTime))
			transferTime += time.Duration(earlier.byteCount) * (time.Second / minBytesPerSecond)
		}
		return min(overlap, transferTime)
	}
}
