package worker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// runAtLowerPriority runs job on a thread whose nice value is higher by niceIncrement. It must be the
// first function of a goroutine. An unprivileged process cannot restore the value, so the goroutine
// ends while locked to the thread, which makes the runtime end the thread too.
func runAtLowerPriority(niceIncrement int, job func()) {
	runtime.LockOSThread()
	threadID := unix.Gettid()
	if threadID == unix.Getpid() {
		// The main thread cannot end. Holding it forces the next goroutine onto another thread.
		defer runtime.UnlockOSThread()
		started := make(chan struct{})
		go runAtLowerPriority(niceIncrement, func() { close(started); job() })
		<-started
		return
	}
	// The system call returns 20 minus the nice value. After a failure job runs at normal priority.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, 20-priority+niceIncrement)
	}
	job()
}
