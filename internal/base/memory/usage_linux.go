package memory

import (
	"os"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// During an import, about 1/fragmentationDivisor of the mapped heap is free.
const fragmentationDivisor = 4

// excessMarginDivisor gives the part of a limit that is left to the growth between two polls.
const excessMarginDivisor = 20

// readUsage ignores a limit that cannot be read.
func readUsage() Usage {
	usage := Usage{LimitBytes: Unlimited, AvailableBytes: Unlimited, MappableBytes: Unlimited}
	var status procfs.ProcStatus
	if process, err := procfs.Self(); err == nil {
		status, _ = process.NewStatus()
	}
	subtractEvictable := func(usedBytes uint64) uint64 {
		return usedBytes - min(uint64(evictableBytes.Load()), usedBytes)
	}
	usage.OwnBytes = subtractEvictable(status.RssAnon)
	if machine, isKnown := readMachinePool(); isKnown {
		usage.applyLimit(uint64(machine.limitBytes), subtractEvictable(uint64(machine.usedBytes)))
	}
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		usage.applyLimit(limitBytes, subtractEvictable(status.RssAnon))
	}
	if limitBytes, err := readLimitFile(os.Getenv(LimitFileVariable)); err == nil {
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
	return usage
}

func readLimitFile(path string) (limitBytes uint64, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
}
