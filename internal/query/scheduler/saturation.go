package scheduler

import (
	"bytes"
	"os"
	"strconv"
	"sync"
)

// NewSaturationProbe returns a test of whether threads occupy most of the host's processors, or nil without Linux's /proc.
// countLoadThreads returns how many of them belong to the first loads of this process.
func NewSaturationProbe(countLoadThreads func() int) (isSaturated func() bool) {
	return newHostProbe(func(runnableCount, processorCount int) bool {
		return isSaturatedByOthers(runnableCount, countLoadThreads(), processorCount)
	})
}

// isSaturatedByOthers is false if the loads have most of the runnable threads, as on a machine that runs only their node.
func isSaturatedByOthers(runnableCount, loadThreadCount, processorCount int) bool {
	return exceedsProcessors(runnableCount, processorCount) && runnableCount > 2*loadThreadCount
}

// NewOversubscriptionProbe is NewSaturationProbe for a host with more runnable threads than processors.
func NewOversubscriptionProbe() (isOversubscribed func() bool) {
	return newHostProbe(func(runnableCount, processorCount int) bool { return runnableCount > processorCount })
}

func newHostProbe(testCounts func(runnableCount, processorCount int) bool) func() bool {
	// Both files describe the whole host, unlike runtime.NumCPU.
	statistics, _ := os.ReadFile("/proc/stat")
	processorCount, file := bytes.Count(statistics, []byte("\ncpu")), openLoadAverage()
	if processorCount == 0 || file == nil {
		return nil
	}
	descriptor := file.Fd()
	return func() bool {
		var buffer [128]byte
		return testCounts(parseRunnableCount(readProcFile(descriptor, buffer[:])), processorCount)
	}
}

// openLoadAverage returns a file that is never closed.
var openLoadAverage = sync.OnceValue(func() *os.File {
	file, _ := os.Open("/proc/loadavg")
	return file
})

// parseRunnableCount returns the number of threads that run or wait for a processor, or 0 if loadAverage is malformed.
func parseRunnableCount(loadAverage []byte) int {
	fields, _, _ := bytes.Cut(loadAverage, []byte("/"))
	count, _ := strconv.Atoi(string(fields[bytes.LastIndexByte(fields, ' ')+1:]))
	return count
}

// exceedsProcessors leaves about a quarter of the processors free, because reads arrive in batches.
func exceedsProcessors(runnableCount, processorCount int) bool {
	return runnableCount > processorCount-(processorCount-1)/4
}
