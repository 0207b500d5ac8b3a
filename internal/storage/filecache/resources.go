package filecache

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

const (
	// Open files take at most fileDescriptorPercent of RLIMIT_NOFILE, and downloads and verifications each
	// loadDescriptorPercent. The rest is left to sockets.
	fileDescriptorPercent, loadDescriptorPercent = 70, 5
	// Files, and files with their extents, take at most these percentages of vm.max_map_count. The Go runtime ends the
	// process if it cannot add a mapping.
	fileMappingPercent, extentMappingPercent = 94, 88
	// An extent is a mapping, and splits that of its file.
	mappingsPerExtent = 2
)

// kernelResources counts the descriptors and the mappings of the open files.
type kernelResources struct {
	descriptorCount, mappingCount atomic.Int64
	descriptorLimit               int64
	// mappingLimit is the last result of readMappingLimit.
	mappingLimit     atomic.Int64
	readMappingLimit func() (int64, error)
	// These have a unit for each file that is being loaded. They are separate, so that a stalled store delays no cached file.
	downloads, verifications *semaphore.Weighted
}

func (r *kernelResources) setLimits(descriptorLimit int64, readMappingLimit func() (int64, error)) {
	r.descriptorLimit, r.readMappingLimit = descriptorLimit, readMappingLimit
	loadCount := max(descriptorLimit*loadDescriptorPercent/100, 1)
	r.downloads, r.verifications = semaphore.NewWeighted(loadCount), semaphore.NewWeighted(loadCount)
	r.mappingLimit.Store(math.MaxInt32)
	r.updateMappingLimit()
}

func readDescriptorLimit() int64 {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt32))
}

func readMappingLimit() (int64, error) {
	text, err := os.ReadFile("/proc/sys/vm/max_map_count")
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
}

func (r *kernelResources) updateMappingLimit() {
	if limit, err := r.readMappingLimit(); err == nil {
		r.mappingLimit.Store(limit)
	}
}

// countMapping has sign 1 when an entry gets mapped, and -1 before it closes it.
func (r *kernelResources) countMapping(mapped *mapping, sign int64) {
	r.mappingCount.Add(sign)
	if mapped.blocks.pages != nil {
		r.mappingCount.Add(sign)
	}
	if mapped.file != nil {
		r.descriptorCount.Add(sign)
	}
}

func (r *kernelResources) isMappingCountBelow(percent int64) bool {
	return r.mappingCount.Load() < r.mappingLimit.Load()*percent/100
}

func (r *kernelResources) hasCapacityForExtent() bool {
	return r.isMappingCountBelow(extentMappingPercent)
}

// limitDescriptors closes the file of a new mapping if the open files have their share of descriptors. The mapping stays
// valid and verified, but has no lease, no resident ranges and no direct reads.
func (c *Cache) limitDescriptors(mapped *mapping) {
	r := &c.resources
	if mapped.file == nil || r.descriptorCount.Load() < r.descriptorLimit*fileDescriptorPercent/100 {
		return
	}
	if !c.hasWarnedOfDescriptors.Swap(true) {
		c.logger.Warn("reads of further files are slower, because the limit of open files is too low",
			"limit", r.descriptorLimit)
	}
	releaseLease(mapped.file)
	_ = mapped.file.Close()
	mapped.file, mapped.hasLease = nil, false
}

// checkMappingCount fails unless another file may be mapped. It first gives up the resident ranges.
func (c *Cache) checkMappingCount() error {
	r := &c.resources
	if r.isMappingCountBelow(fileMappingPercent) {
		return nil
	}
	if r.updateMappingLimit(); !r.isMappingCountBelow(fileMappingPercent) {
		c.residency.EvictDownTo(0)
	}
	if r.isMappingCountBelow(fileMappingPercent) {
		return nil
	}
	return fmt.Errorf("the open files have %d%% of the %d mappings that vm.max_map_count allows",
		fileMappingPercent, r.mappingLimit.Load())
}
