package localcluster

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// getNiceValue returns the priority of a process relative to those that serve searches. All of them
// share the host, and a search that wakes up behind a process of its own priority waits for that
// process's time slice. journal/control/worker-scheduling.md has the measurements.
func getNiceValue(node *Node) int {
	switch {
	case node.Role == RoleIndex || node.Role == RoleData && node.Generation != OldGeneration:
		return 10
	case node.Role == RoleData || node.Role == RoleStream || node.Role == ServiceStore:
		return 3
	}
	return 0
}

// setSessionNiceValue sets the priority of the scheduler group that Linux gives each session. The
// nice value of a thread counts only inside that group. It does nothing on a system without such groups.
func (p Process) setSessionNiceValue(niceValue int) {
	// The kernel accepts one unprivileged change in 100 ms on the whole host.
	for niceValue != 0 && p.IsRunning() {
		file, err := os.OpenFile(fmt.Sprintf("/proc/%d/autogroup", p.PID), os.O_WRONLY, 0)
		if err != nil {
			return
		}
		_, err = file.WriteString(strconv.Itoa(niceValue))
		if file.Close(); !errors.Is(err, syscall.EAGAIN) {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}
