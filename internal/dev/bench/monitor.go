package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// Sample describes one second of a run.
type Sample struct {
	// Second is the start of the second, since the traffic began.
	Second int    `json:"second"`
	Stage  string `json:"stage"`
	// Requests are counted in the second for which they were scheduled.
	SearchRate            int     `json:"search_rate"`
	WriteRate             int     `json:"write_rate"`
	FailedSearches        int     `json:"failed_searches"`
	FailedWrites          int     `json:"failed_writes"`
	SearchP50Milliseconds float64 `json:"search_p50_ms"`
	SearchP99Milliseconds float64 `json:"search_p99_ms"`
	StrongP99Milliseconds float64 `json:"strong_p99_ms"`
	WriteP99Milliseconds  float64 `json:"write_p99_ms"`
	// WindowP99Milliseconds is over the 10 s that end with this second.
	WindowP99Milliseconds float64 `json:"window_p99_ms"`
	// The host's noise: the p99 of an echo over loopback, and the processors that a hypervisor has withheld.
	EchoP99Milliseconds float64 `json:"echo_p99_ms"`
	StolenCores         float64 `json:"stolen_cores"`

	// The cluster's status; that of the previous second if no coordinator answered.
	Gate                 string            `json:"gate"`
	NodesByGeneration    map[uint32]int    `json:"nodes_by_generation"`
	BytesByFormat        map[uint32]uint64 `json:"bytes_by_format"`
	SegmentCount         uint64            `json:"segment_count"`
	UnflushedBytes       uint64            `json:"unflushed_bytes"`
	LogChunkCount        uint64            `json:"log_chunk_count"`
	UnreferencedBytes    uint64            `json:"unreferenced_bytes"`
	BudgetBytesPerSecond uint64            `json:"budget_bytes_per_second"`
	RunningTaskCount     uint32            `json:"running_task_count"`
	// MeanEffort is the highest among the collections.
	MeanEffort float64 `json:"mean_effort"`
	// memoryBytesByNode is what each node reports as its own memory.
	memoryBytesByNode map[string]uint64

	// The following are present only for a local cluster. Roles include the services and "bench".
	CoresByRole         map[string]float64 `json:"cores_by_role"`
	RSSBytesByRole      map[string]int64   `json:"rss_bytes_by_role"`
	StoreBytesPerSecond uint64             `json:"store_bytes_per_second"`
	StoreRequestRate    uint64             `json:"store_request_rate"`
}

// usageMeter adds up the CPU time of the cluster's processes across their restarts.
type usageMeter struct {
	cluster *localcluster.Cluster

	mutex     sync.Mutex
	byProcess map[localcluster.Process]time.Duration
	byRole    map[string]time.Duration
	servers   time.Duration
}

// usage holds cumulative CPU times and current memory sizes.
type usage struct {
	takenAt        time.Time
	stolenTime     time.Duration
	cpuByRole      map[string]time.Duration
	rssBytesByRole map[string]int64
	// The following exclude the services and the benchmark.
	serverCPU         time.Duration
	serverCount       int
	maxServerRSSBytes int64
}

func (m *usageMeter) measureUsage() usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := usage{takenAt: time.Now(), cpuByRole: map[string]time.Duration{}, rssBytesByRole: map[string]int64{}}
	result.stolenTime = readStolenTime()
	var nodes []*localcluster.Node
	if m.cluster != nil {
		if state, err := m.cluster.ReadState(); err == nil {
			nodes = state.ListAll()
		}
	}
	for _, node := range nodes {
		current, running := node.GetUsage()
		if !running {
			continue
		}
		added := current.CPUTime - m.byProcess[node.Process]
		m.byProcess[node.Process] = current.CPUTime
		m.byRole[node.Role] += added
		result.rssBytesByRole[node.Role] += current.ResidentBytes
		if !node.IsService() {
			m.servers += added
			result.serverCount++
			result.maxServerRSSBytes = max(result.maxServerRSSBytes, current.ResidentBytes)
		}
	}
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		m.byRole["bench"] = time.Duration(own.Utime.Nano() + own.Stime.Nano())
	}
	for role, total := range m.byRole {
		result.cpuByRole[role] = total
	}
	result.serverCPU = m.servers
	return result
}

// getStatus returns nil if no coordinator answers in time.
func (r *run) getStatus(ctx context.Context) *seguepb.ClusterStatus {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	status, _ := r.operator.GetStatus(ctx)
	return status
}

func (s *Sample) setStatus(status *seguepb.ClusterStatus) {
	storage := status.GetStorage()
	s.Gate, s.BytesByFormat, s.NodesByGeneration = status.GetGate(), storage.GetBytesByVersion(), map[uint32]int{}
	s.memoryBytesByNode = map[string]uint64{}
	for _, node := range status.GetNodes() {
		s.memoryBytesByNode[node.GetRegistration().GetId()] = node.GetMemoryUsedBytes()
		if node.GetReady() {
			s.NodesByGeneration[node.GetRegistration().GetGeneration()]++
		}
	}
	for _, measured := range status.GetRecalls() {
		s.MeanEffort = max(s.MeanEffort, measured.GetMeanEffort())
	}
	for _, count := range storage.GetSegmentCounts() {
		s.SegmentCount += count
	}
	s.UnflushedBytes, s.LogChunkCount, s.UnreferencedBytes = storage.GetUnflushedBytes(), storage.GetUntrimmedChunkCount(), storage.GetUnreferencedBytes()
	s.BudgetBytesPerSecond, s.RunningTaskCount = storage.GetBudgetBytesPerSecond(), storage.GetRunningTaskCount()
}

func (t *traffic) fillSample(s *Sample) {
	second := interval{time.Duration(s.Second) * time.Second, time.Duration(s.Second+1) * time.Second}
	searches, writes := t.searches.getHistogram(second), t.writes.getHistogram(second)
	s.FailedSearches, s.FailedWrites = searches.getFailureCount(), writes.getFailureCount()
	s.SearchRate = searches.count - s.FailedSearches
	_, s.WriteRate = t.countWrittenRows(second)
	s.SearchP50Milliseconds, s.SearchP99Milliseconds = searches.getPercentile(50), searches.getPercentile(99)
	s.StrongP99Milliseconds, s.WriteP99Milliseconds = t.strongSearches.getHistogram(second).
		getPercentile(99),
		writes.getPercentile(
			99,
		)
	s.EchoP99Milliseconds = t.echoes.getHistogram(second).getPercentile(99)
	s.WindowP99Milliseconds = t.searches.getHistogram(interval{second.end - windowDuration, second.end}).
		getPercentile(99)
}

func (r *run) getStoreTotals(ctx context.Context) (byteCount, requestCount uint64) {
	var status emulator.StoreStatus
	if r.cluster != nil {
		status, _ = r.cluster.GetStoreStatus(ctx)
	}
	counters := status.Counters
	return counters.ReceivedBytes + counters.SentBytes, counters.GetCount + counters.PutCount + counters.DeleteCount + counters.ListCount
}

// monitorCluster returns a sample for each second until ctx ends, and prints the progress.
func (r *run) monitorCluster(ctx context.Context) (timeline []Sample) {
	var status *seguepb.ClusterStatus
	previous := r.meter.measureUsage()
	previousBytes, previousRequests := r.getStoreTotals(ctx)
	for second := 0; syncutil.SleepOrError(ctx, time.Duration(second+1)*time.Second-r.traffic.getTime()) == nil; second++ {
		current := r.meter.measureUsage()
		sample := Sample{
			Second:         second,
			Stage:          r.getStageName(),
			CoresByRole:    map[string]float64{},
			RSSBytesByRole: current.rssBytesByRole,
		}
		for role, total := range current.cpuByRole {
			sample.CoresByRole[role] = float64(
				int(100*(total-previous.cpuByRole[role]).Seconds()/current.takenAt.Sub(previous.takenAt).Seconds()),
			) / 100
		}
		sample.StolenCores = (current.stolenTime - previous.stolenTime).Seconds() / current.takenAt.Sub(previous.takenAt).
			Seconds()
		previous = current
		if byteCount, requestCount := r.getStoreTotals(ctx); byteCount > 0 {
			sample.StoreBytesPerSecond, sample.StoreRequestRate = byteCount-min(
				previousBytes,
				byteCount,
			), requestCount-min(
				previousRequests,
				requestCount,
			)
			previousBytes, previousRequests = byteCount, requestCount
		}
		if latest := r.getStatus(ctx); latest != nil {
			status = latest
		}
		sample.setStatus(status)
		if timeline = append(timeline, sample); second%2 == 1 {
			// The requests of the previous second have mostly finished.
			r.printSample(timeline[second-1])
		}
	}
	return timeline
}

func (r *run) printSample(s Sample) {
	r.traffic.fillSample(&s)
	const older, newer = localcluster.OldGeneration, localcluster.NewGeneration
	r.printf(
		"%4ds %-10s %6d searches/s p99 %8s | %6d writes/s p99 %8s | nodes %d old %d new | data %d MiB old %d MiB new | store %d MiB/s | %d failed %d wrong",
		s.Second,
		s.Stage,
		s.SearchRate,
		formatMilliseconds(s.SearchP99Milliseconds),
		s.WriteRate,
		formatMilliseconds(s.WriteP99Milliseconds),
		s.NodesByGeneration[older],
		s.NodesByGeneration[newer],
		s.BytesByFormat[older]>>20,
		s.BytesByFormat[newer]>>20,
		s.StoreBytesPerSecond>>20,
		r.traffic.countFailedSearches(),
		r.checker.getViolationCount(),
	)
}
