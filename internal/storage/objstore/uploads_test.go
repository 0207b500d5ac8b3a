package objstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestUploadDelayCoversOnlyTheTransferOfEarlierUploads(t *testing.T) {
	const requestDuration = 4 * time.Second
	for name, test := range map[string]struct {
		byteCount                         int
		startTime, endTime, expectedDelay time.Duration
	}{
		"ended before the request": {8 * minBytesPerSecond, -2 * time.Second, -time.Second, 0},
		"ends during the request":  {8 * minBytesPerSecond, -time.Second, time.Second, time.Second},
		"outlasts the request":     {8 * minBytesPerSecond, -time.Second, 5 * time.Second, requestDuration},
		"small":                    {minBytesPerSecond / 10, -time.Second, 5 * time.Second, time.Second / 10},
		"starts after the request": {8 * minBytesPerSecond, time.Second, 3 * time.Second, 0},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			store, requestTime, isFinished := &S3{}, time.Now().Add(time.Minute), make(chan struct{})
			go func() {
				defer close(isFinished)
				time.Sleep(time.Until(requestTime.Add(test.startTime)))
				defer store.uploads.finishUpload(store.uploads.startUpload(test.byteCount))
				time.Sleep(test.endTime - test.startTime)
			}()
			time.Sleep(time.Until(requestTime))
			getDelay := store.MeasureUploadDelay()
			time.Sleep(requestDuration)
			delay := getDelay()
			<-isFinished
			require.InDelta(t, test.expectedDelay, delay, float64(time.Millisecond), name)
			require.Empty(t, store.uploads.running)
		})
	}
}
