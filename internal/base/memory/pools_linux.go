package memory

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const controlGroupRoot = "/sys/fs/cgroup"

// controlGroupFiles names the memory files of one version of control groups.
type controlGroupFiles struct {
	// directory is relative to controlGroupRoot.
	directory, limitFile string
	// usedKeys are the entries of memory.stat that the kernel cannot reclaim without swap.
	usedKeys []string
}

var (
	version1Files = controlGroupFiles{"memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}}
	version2Files = controlGroupFiles{"", "memory.max", []string{"anon", "shmem"}}
)

func readMachinePool() (pool, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return pool{}, err
	}
	machine, err := fileSystem.Meminfo()
	if err != nil {
		return pool{}, err
	}
	if machine.MemTotalBytes == nil || machine.MemAvailableBytes == nil {
		return pool{}, errors.New("/proc/meminfo lacks MemTotal or MemAvailable")
	}
	return pool{int64(*machine.MemTotalBytes), int64(*machine.MemTotalBytes - *machine.MemAvailableBytes)}, nil
}

// readPools also returns the anonymous memory of this process. It ignores a pool that cannot be read.
func readPools() (pools []pool, ownBytes int64) {
	if machine, err := readMachinePool(); err == nil {
		pools = append(pools, machine)
	}
	var groups []procfs.Cgroup
	if process, err := procfs.Self(); err == nil {
		groups, _ = process.Cgroups()
		status, _ := process.NewStatus()
		ownBytes = int64(status.RssAnon)
	}
	for _, group := range groups {
		if group.HierarchyID == 0 {
			pools = version2Files.appendPools(pools, controlGroupRoot, group.Path)
		} else if slices.Contains(group.Controllers, "memory") {
			pools = version1Files.appendPools(pools, controlGroupRoot, group.Path)
		}
	}
	return pools, ownBytes
}

// appendPools appends the limited groups among groupPath and its ancestors. A container may see only its own group,
// at root.
func (f controlGroupFiles) appendPools(pools []pool, root, groupPath string) []pool {
	// Version 1 reports the absence of a limit as a number near 2^63.
	const maxLimitBytes = 1 << 55
	for groupPath = filepath.Join("/", groupPath); ; groupPath = filepath.Dir(groupPath) {
		directory := filepath.Join(root, f.directory, groupPath)
		text, _ := os.ReadFile(filepath.Join(directory, f.limitFile))
		limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		if err == nil && limitBytes < maxLimitBytes {
			pools = append(pools, pool{limitBytes, f.readUsedBytes(directory)})
		}
		if groupPath == "/" {
			return pools
		}
	}
}

func (f controlGroupFiles) readUsedBytes(directory string) (usedBytes int64) {
	text, _ := os.ReadFile(filepath.Join(directory, "memory.stat"))
	for line := range strings.Lines(string(text)) {
		if key, value, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(f.usedKeys, key) {
			byteCount, _ := strconv.ParseInt(value, 10, 64)
			usedBytes += byteCount
		}
	}
	return usedBytes
}
