package scheduler

import (
	"bytes"
	"os"
	"strconv"
	"sync"
)

// NewSaturationProbe returns a test of the host's load for one goroutine at a time, or nil without Linux's /proc.
func NewSaturationProbe() (isSaturated func() bool) {
	// Both files describe the whole host, unlike runtime.NumCPU.
	statistics, _ := os.ReadFile("/proc/stat")
	processorCount, file := bytes.Count(statistics, []byte("\ncpu")), openLoadAverage()
	if processorCount == 0 || file == nil {
		return nil
	}
	buffer := make([]byte, 128)
	return func() bool {
		// The error is io.EOF, or leaves no valid count.
		size, _ := file.ReadAt(buffer, 0)
		return exceedsProcessors(parseRunnableCount(buffer[:size]), processorCount)
	}
}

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
