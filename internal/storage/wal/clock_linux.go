package wal

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock runs for every read. unix.ClockGettime would wake the runtime's monitor thread each time
// (journal/search/read-transport.md).
func readBootClock() time.Duration {
	var now unix.Timespec
	if _, _, errno := unix.RawSyscall(
		unix.SYS_CLOCK_GETTIME,
		unix.CLOCK_BOOTTIME,
		uintptr(unsafe.Pointer(&now)),
		0,
	); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return time.Duration(now.Nano())
}
