package wal

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// On Darwin, CLOCK_MONOTONIC advances while the host is suspended.
func readBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_MONOTONIC): %v", err))
	}
	return time.Duration(now.Nano())
}
