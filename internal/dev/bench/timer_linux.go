package bench

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. The runtime's timers round short sleeps up to 1 ms, and a blocking
// system call would cost three more thread wakeups per request.
type preciseTimer struct {
	descriptor uintptr
	// file is nil if the kernel has refused the timer.
	file *os.File
}

func newPreciseTimer() preciseTimer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}
	}
	return preciseTimer{uintptr(descriptor), os.NewFile(uintptr(descriptor), "timerfd")}
}

// sleepFor needs a positive duration.
func (t preciseTimer) sleepFor(duration time.Duration) {
	var errno unix.Errno
	isArmed := false
	poller, err := t.file.SyscallConn()
	if err == nil {
		// Setting the timer clears its expirations, so it never needs to be read.
		err = poller.Read(func(uintptr) (isDone bool) {
			if isArmed {
				return true
			}
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
			_, _, errno = unix.RawSyscall6(
				unix.SYS_TIMERFD_SETTIME,
				t.descriptor,
				0,
				uintptr(unsafe.Pointer(&setting)),
				0,
				0,
				0,
			)
			isArmed = true
			return errno != 0
		})
	}
	if err != nil || errno != 0 {
		time.Sleep(duration)
	}
}

func (t preciseTimer) close() { t.file.Close() }
