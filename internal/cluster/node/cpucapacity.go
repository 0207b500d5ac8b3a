package node

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// minCPUSampleInterval bounds the reads of /proc, since reports can follow each other closely.
	minCPUSampleInterval = 200 * time.Millisecond
	// minAvailableShare is the least part of its cores that a node reports as available.
	minAvailableShare = 0.1
	controlGroupRoot  = "/sys/fs/cgroup"
	// proxyTimeConstant is short, because a starved proxy delays its clients until the leader ejects it.
	proxyTimeConstant = 500 * time.Millisecond
)

// cpuSample has totals in seconds. One that the system does not provide is 0.
type cpuSample struct {
	usedSeconds float64
	// waitSeconds is the time of the process's threads in the run queues.
	waitSeconds float64
	// stolenSeconds is the mean, over the machine's processors, of the time that the hypervisor gave to others.
	stolenSeconds float64
	// quotaCores is the lowest quota of the process's control groups, or infinite.
	quotaCores float64
}

func readCPUSample() cpuSample {
	sample := cpuSample{usedSeconds: ReadCPUTime().Seconds(), quotaCores: math.Inf(1)}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if machine, err := fileSystem.Stat(); err == nil {
		sample.stolenSeconds = machine.CPUTotal.Steal / float64(max(len(machine.CPU), 1))
	}
	process, err := fileSystem.Self()
	if err != nil {
		return sample
	}
	threads, _ := fileSystem.AllThreads(process.PID)
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		sample.waitSeconds += float64(statistics.WaitingNanoseconds) / float64(time.Second)
	}
	groups, _ := process.Cgroups()
	sample.quotaCores = readQuotaCores(controlGroupRoot, groups)
	return sample
}

// readQuotaCores also reads the ancestors of groups. A container may see only its own group, at root.
func readQuotaCores(root string, groups []procfs.Cgroup) float64 {
	quotaCores := math.Inf(1)
	for _, group := range groups {
		directory, names := root, []string{"cpu.max"}
		if slices.Contains(group.Controllers, "cpu") {
			directory, names = filepath.Join(root, "cpu"), []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if group.HierarchyID != 0 {
			continue
		}
		for path, isRoot := filepath.Join("/", group.Path), false; !isRoot; path, isRoot = filepath.Dir(path), path == "/" {
			var fields []string
			for _, name := range names {
				text, _ := os.ReadFile(filepath.Join(directory, path, name))
				fields = append(fields, strings.Fields(string(text))...)
			}
			if len(fields) != 2 {
				continue
			}
			// Without a limit, the quota is "max" or -1.
			quota, _ := strconv.ParseFloat(fields[0], 64)
			if period, _ := strconv.ParseFloat(fields[1], 64); quota > 0 && period > 0 {
				quotaCores = min(quotaCores, quota/period)
			}
		}
	}
	return quotaCores
}

// capacityMeter measures what a query node or a proxy needs while it only serves, and the cores that it can get.
type capacityMeter struct {
	// elapsed averages the constant 1. A division by it removes the bias of an average that has begun at 0.
	elapsed, used, stolen RateMeter
	// These omit the loads of replicas, whose threads take every core and wait for each other.
	servingElapsed, servingUsed, servingWait RateMeter
	// completeCount is the number of replicas at the previous sample, or -1 if one of them loaded.
	completeCount int
	quotaCores    float64
}

func (m *capacityMeter) setTimeConstant(timeConstant time.Duration) {
	for _, meter := range []*RateMeter{&m.elapsed, &m.used, &m.stolen, &m.servingElapsed, &m.servingUsed, &m.servingWait} {
		meter.timeConstant = timeConstant
	}
}

// fillReport must follow the components, which add the replicas.
func (m *capacityMeter) fillReport(report *seguepb.NodeReport, readSample func() cpuSample, now time.Time) {
	if now.Sub(m.elapsed.sampleTime) >= minCPUSampleInterval {
		m.addSample(readSample(), report.GetReplicas(), now)
	}
	coreCount := float64(report.GetRegistration().GetCoreCount())
	getMean := func(meter, elapsed RateMeter) float64 { return meter.rate / max(elapsed.rate, 1e-9) }
	// A thread also waits in the run queue of a processor whose time is stolen, so the sum would count that twice.
	lostCores := max(coreCount*getMean(m.stolen, m.elapsed), getMean(m.servingWait, m.servingElapsed))
	availableCores := max(coreCount-lostCores, getMean(m.used, m.elapsed), minAvailableShare*coreCount)
	report.AvailableCores = float32(min(availableCores, coreCount, m.quotaCores))
	report.ServingCores = new(float32(m.servingUsed.rate))
}

func (m *capacityMeter) addSample(sample cpuSample, replicas []*seguepb.ReplicaReport, now time.Time) {
	var seconds float64
	if !m.elapsed.sampleTime.IsZero() {
		seconds = m.elapsed.total + now.Sub(m.elapsed.sampleTime).Seconds()
	}
	m.elapsed.AddSample(seconds, now)
	m.used.AddSample(sample.usedSeconds, now)
	m.stolen.AddSample(sample.stolenSeconds, now)
	completeCount := len(replicas)
	if slices.ContainsFunc(replicas, func(replica *seguepb.ReplicaReport) bool {
		return replica.GetIsIncomplete() || !replica.GetServing() && replica.GetError() == ""
	}) {
		completeCount = -1
	}
	// The total of the waits falls when a thread exits.
	isSteady := completeCount >= 0 && completeCount == m.completeCount && sample.waitSeconds >= m.servingWait.total
	for meter, total := range map[*RateMeter]float64{
		&m.servingElapsed: seconds, &m.servingUsed: sample.usedSeconds, &m.servingWait: sample.waitSeconds,
	} {
		if isSteady {
			meter.AddSample(total, now)
		} else {
			meter.skipSample(total, now)
		}
	}
	m.completeCount, m.quotaCores = completeCount, sample.quotaCores
}

// hasOnlyProvisionalCosts reports whether the node has just begun to serve, so that a permit may wait for its reports.
func hasOnlyProvisionalCosts(report *seguepb.NodeReport) bool {
	return len(report.GetReplicas()) > 0 && !slices.ContainsFunc(
		report.GetReplicas(),
		func(replica *seguepb.ReplicaReport) bool { return !replica.GetIsCostProvisional() },
	)
}
