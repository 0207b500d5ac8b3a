package memory

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// During an import, about 1/fragmentationDivisor of the mapped heap is free.
const fragmentationDivisor = 4

// excessMarginDivisor gives the part of a limit that is left to the growth between two polls.
const excessMarginDivisor = 20

// lastUsage is the last result of readUsage, or nil.
var lastUsage atomic.Pointer[Usage]

// readUsage repeats its last result while the process can open no file, because every limit would seem to be absent.
func readUsage() Usage {
	usage, err := measureUsage()
	if last := lastUsage.Load(); last != nil && (errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)) {
		return *last
	}
	lastUsage.Store(&usage)
	return usage
}

// measureUsage ignores a limit that cannot be read, and returns the errors of those.
func measureUsage() (Usage, error) {
	usage := Usage{LimitBytes: Unlimited, AvailableBytes: Unlimited, MappableBytes: Unlimited}
	var status procfs.ProcStatus
	process, statusError := procfs.Self()
	if statusError == nil {
		status, statusError = process.NewStatus()
	}
	subtractEvictable := func(usedBytes uint64) uint64 {
		return usedBytes - min(uint64(evictableBytes.Load()), usedBytes)
	}
	usage.OwnBytes = subtractEvictable(status.RssAnon)
	machine, machineError := readMachinePool()
	if machineError == nil {
		usage.applyLimit(uint64(machine.limitBytes), subtractEvictable(uint64(machine.usedBytes)))
	}
	limitBytes, groupError := memlimit.FromCgroup()
	if groupError == nil {
		usage.applyLimit(limitBytes, subtractEvictable(status.RssAnon))
	}
	limitBytes, fileError := readLimitFile(os.Getenv(LimitFileVariable))
	if fileError == nil {
		usage.ExcessBytes = status.VmRSS - min(limitBytes-limitBytes/excessMarginDivisor, status.VmRSS)
		usage.applyLimit(limitBytes, subtractEvictable(status.RssAnon))
	}
	var dataLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &dataLimit) == nil {
		// The runtime never unmaps its heap, so VmData includes the pages that it can use again.
		usage.applyLimit(dataLimit.Cur, status.VmData-min(readReusableHeapBytes(), status.VmData))
		usage.MappableBytes = dataLimit.Cur - min(status.VmData, dataLimit.Cur)
		reducedLimitBytes := dataLimit.Cur - GetUsableBytes(dataLimit.Cur)/fragmentationDivisor
		usage.FragmentationBytes = usage.LimitBytes - min(reducedLimitBytes, usage.LimitBytes)
	}
	return usage, errors.Join(statusError, machineError, groupError, fileError)
}

func readLimitFile(path string) (limitBytes uint64, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
}
