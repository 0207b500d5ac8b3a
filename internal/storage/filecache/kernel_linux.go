package filecache

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMemoryLimit returns the least of the machine's memory and the limits of the process's control groups.
func readMemoryLimit() uint64 {
	limit := readControlGroupLimit(os.DirFS("/"))
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) == nil {
		limit = min(limit, uint64(info.Totalram)*uint64(info.Unit)) //nolint:unconvert // The type depends on the architecture.
	}
	return limit
}

func readControlGroupLimit(root fs.FS) uint64 {
	// In a container, the root of either version of the hierarchy is the container's group.
	paths := []string{"sys/fs/cgroup/memory.max", "sys/fs/cgroup/memory/memory.limit_in_bytes"}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		if group, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::"); isUnified {
			for group = path.Join("/", group); group != "/"; group = path.Dir(group) {
				paths = append(paths, path.Join("sys/fs/cgroup", group, "memory.max"))
			}
		}
	}
	limit := uint64(math.MaxUint64)
	for _, limitPath := range paths {
		// A group without a limit has no file, or one that says "max".
		text, _ := fs.ReadFile(root, limitPath)
		if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, value)
		}
	}
	return limit
}

// evictPages removes data, which maps all of file, from the page cache. A failure costs only speed.
func evictPages(file *os.File, data []byte) {
	// The kernel keeps pages that are dirty or mapped.
	_ = unix.Fdatasync(int(file.Fd()))
	_ = unix.Madvise(data, unix.MADV_DONTNEED)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
