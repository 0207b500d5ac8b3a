package rawsocket

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd in the runtime's poller. Setting it clears its expirations, so it is never read.
type alarm struct {
	file   *os.File
	raw    syscall.RawConn
	isDone func(descriptor uintptr) bool
}

func (a *alarm) openAlarm(takeExpiration func() bool) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	a.file = os.NewFile(uintptr(descriptor), "timerfd")
	a.isDone = func(uintptr) bool { return takeExpiration() }
	a.raw, err = a.file.SyscallConn()
	return err
}

func (a *alarm) setAlarm(delay time.Duration) {
	// This fails only after Close.
	_ = a.raw.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns true when the timer expires, which unsets it, and false once it is closed.
func (a *alarm) Wait() (hasExpired bool) { return a.raw.Read(a.isDone) == nil }

// Close ends Wait.
func (a *alarm) Close() { _ = a.file.Close() }
