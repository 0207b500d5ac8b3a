package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// Process identifies a process. The start time distinguishes it from a later one with the same PID.
type Process struct {
	// PID is 0 if the process was stopped or has never run.
	PID       int    `json:"pid"`
	StartTime string `json:"start_time,omitempty"`
}

// Indexes in the result of readStatFields; proc(5) numbers the state field 3.
const (
	statState       = 0
	statUserTicks   = 11
	statSystemTicks = 12
	statThreadCount = 17
	statStartTime   = 19
	statRSSPages    = 21
)

func readStatFields(pid int) []string {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:])); len(fields) > statRSSPages {
		return fields
	}
	return nil
}

// readStartTime returns "" for a process that has exited.
func readStartTime(pid int) string {
	if runtime.GOOS != "linux" {
		output, _ := exec.Command("ps", "-o", "state=,lstart=", "-p", strconv.Itoa(pid)).Output()
		if fields := strings.Fields(string(output)); len(fields) > 1 && fields[0][0] != 'Z' {
			return strings.Join(fields[1:], " ")
		}
		return ""
	}
	fields := readStatFields(pid)
	if fields == nil {
		return ""
	}
	// The main thread is a zombie while the other threads still hold the process's sockets. While the parent reaps
	// the process, its state becomes X, and its thread count 0.
	threadCount, _ := strconv.Atoi(fields[statThreadCount])
	if strings.ContainsAny(fields[statState], "ZX") && threadCount <= 1 {
		return ""
	}
	return fields[statStartTime]
}

// IsRunning reports whether the process exists. A paused process does.
func (p Process) IsRunning() bool {
	return p.PID > 0 && p.StartTime != "" && readStartTime(p.PID) == p.StartTime
}

// Signal does nothing if the process has exited.
func (p Process) Signal(signal syscall.Signal) error {
	if !p.IsRunning() {
		return nil
	}
	if err := syscall.Kill(p.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to process %d: %w", signal, p.PID, err)
	}
	return nil
}

func (p Process) waitForExit(ctx context.Context) error {
	for p.IsRunning() {
		if err := syncutil.SleepOrError(ctx, 5*time.Millisecond); err != nil {
			return fmt.Errorf("wait for process %d to exit: %w", p.PID, err)
		}
	}
	return nil
}

// kill sends SIGKILL and waits for the exit.
func (p Process) kill(ctx context.Context) error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	return p.waitForExit(ctx)
}

// Usage is a process's resource consumption.
type Usage struct {
	CPUTime time.Duration
	// ResidentBytes includes mapped files.
	ResidentBytes int64
}

// GetUsage returns false if the process has exited or the system has no /proc.
func (p Process) GetUsage() (Usage, bool) {
	fields := readStatFields(p.PID)
	if fields == nil || fields[statStartTime] != p.StartTime {
		return Usage{}, false
	}
	getField := func(index int) int64 {
		value, _ := strconv.ParseInt(fields[index], 10, 64)
		return value
	}
	const tick = 10 * time.Millisecond
	return Usage{
		time.Duration(getField(statUserTicks)+getField(statSystemTicks)) * tick,
		getField(statRSSPages) * int64(os.Getpagesize()),
	}, true
}
