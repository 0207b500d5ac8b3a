package worker

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func readThreadNice() (int, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	return 20 - priority, err
}

func TestOnlyThePoolsJobsRunAtLowerPriority(t *testing.T) {
	normalNice, err := readThreadNice()
	require.NoError(t, err)
	jobNices := make([]int, 100)
	require.NoError(
		t,
		newThreadPool(4, backgroundNiceIncrement).runJobs(t.Context(), len(jobNices), func(index int) (err error) {
			jobNices[index], err = readThreadNice()
			return err
		}),
	)
	for _, jobNice := range jobNices {
		require.Equal(t, min(normalNice+backgroundNiceIncrement, 19), jobNice)
		otherNice := make(chan int)
		go func() {
			nice, _ := readThreadNice()
			otherNice <- nice
		}()
		require.Equal(t, normalNice, <-otherNice)
	}
}
