package admin

import (
	"cmp"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// Report is the JSON form of a cluster's status. Scripts depend on its field names.
type Report struct {
	ClusterID       string         `json:"cluster_id"`
	Gate            string         `json:"gate"`
	WriteGeneration uint32         `json:"write_generation"`
	RollbackAllowed bool           `json:"rollback_allowed"`
	Serving         bool           `json:"serving"`
	Nodes           []NodeReport   `json:"nodes"`
	Damages         []DamageReport `json:"damages"`
	// PendingGeneration is the target of a proposed or armed gate, or 0.
	PendingGeneration uint32 `json:"pending_generation"`
	// Collections is empty unless the status is a detailed one.
	Collections []CollectionReport `json:"collections"`
	// Segments counts the segments by format version.
	Segments                  map[uint32]uint64 `json:"segments"`
	BytesByVersion            map[uint32]uint64 `json:"bytes_by_version"`
	UnderReplicatedShardCount uint32            `json:"under_replicated_shard_count"`
	ZoneRisks                 []string          `json:"zone_risks"`
	FinalizeBlockers          []string          `json:"finalize_blockers"`
	Conversion                ConversionReport  `json:"conversion"`
	RunningTaskCount          uint32            `json:"running_task_count"`
	UnflushedBytes            uint64            `json:"unflushed_bytes"`
	UntrimmedChunkCount       uint64            `json:"untrimmed_chunk_count"`
	UnreferencedBytes         uint64            `json:"unreferenced_bytes"`
	PendingIndexRowCount      uint64            `json:"pending_index_row_count"`
	SearchP99Milliseconds     float32           `json:"search_p99_ms"`
	// Recalls has the collections with recent audits, by name.
	Recalls            map[string]RecallReport `json:"recalls"`
	CalibrationVersion uint64                  `json:"calibration_version"`
}

// RecallReport is the JSON form of a collection's recent audits.
type RecallReport struct {
	Recall     float64 `json:"recall"`
	MeanEffort float64 `json:"mean_effort"`
	AuditCount uint64  `json:"audit_count"`
	// LowestRecall is that of the difficulty range with the lowest recall, which has LowestRecallShare of the searches.
	LowestRecall      float64 `json:"lowest_recall,omitempty"`
	LowestRecallShare float64 `json:"lowest_recall_share,omitempty"`
}

// NodeReport is the JSON form of a node's status.
type NodeReport struct {
	ID           string   `json:"id"`
	Role         string   `json:"role"`
	Generation   uint32   `json:"generation"`
	Build        string   `json:"build"`
	Address      string   `json:"address"`
	Zone         string   `json:"zone,omitempty"`
	Capabilities []string `json:"capabilities"`
	// ReadVersions and WriteVersions are keyed by format kind.
	ReadVersions   map[string]VersionRange `json:"read_versions"`
	WriteVersions  map[string]VersionRange `json:"write_versions"`
	Ready          bool                    `json:"ready"`
	Leader         bool                    `json:"leader"`
	DrainRequested bool                    `json:"drain_requested"`
	DrainPermitted bool                    `json:"drain_permitted"`
	DrainBlocker   string                  `json:"drain_blocker,omitempty"`
	ReplicaCount   uint32                  `json:"replica_count"`
	Logs           []uint32                `json:"logs"`
	Fault          string                  `json:"fault,omitempty"`
	// Only nodes that query or compact report their memory.
	MemoryUsedBytes  uint64 `json:"memory_used_bytes,omitempty"`
	MemoryLimitBytes uint64 `json:"memory_limit_bytes,omitempty"`
}

// VersionRange is an inclusive range of format versions.
type VersionRange struct {
	Min uint32 `json:"min"`
	Max uint32 `json:"max"`
}

// ConversionReport is the JSON form of the conversion's progress.
type ConversionReport struct {
	Converted            bool     `json:"converted"`
	Paused               bool     `json:"paused"`
	RemainingBytes       uint64   `json:"remaining_bytes"`
	BytesPerSecond       uint64   `json:"bytes_per_second"`
	BudgetBytesPerSecond uint64   `json:"budget_bytes_per_second"`
	LimitBytesPerSecond  uint64   `json:"limit_bytes_per_second"`
	Blockers             []string `json:"blockers"`
}

// EstimateTimeLeft divides the remaining bytes by the current rate. It has no estimate unless conversion is running.
func (c ConversionReport) EstimateTimeLeft() (timeLeft time.Duration, isKnown bool) {
	if c.Paused || c.Converted || c.BytesPerSecond == 0 {
		return 0, false
	}
	const maxSeconds = 1 << 32
	return time.Duration(min(c.RemainingBytes/c.BytesPerSecond, maxSeconds)) * time.Second, true
}

// NewReport converts a status. Empty lists and maps are encoded as [] and {}, never as null.
func NewReport(cluster *seguepb.ClusterStatus) Report {
	storage := cluster.GetStorage()
	report := Report{
		ClusterID:                 cluster.GetClusterId(),
		Gate:                      cluster.GetGate(),
		WriteGeneration:           cluster.GetWriteGeneration(),
		PendingGeneration:         cluster.GetPendingGeneration(),
		RollbackAllowed:           cluster.GetRollbackAllowed(),
		Serving:                   cluster.GetServing(),
		Collections:               newCollectionReports(cluster.GetCollections()),
		Nodes:                     []NodeReport{},
		Damages:                   NewDamageReports(cluster.GetDamages()),
		Segments:                  copyNonzeroCounts(storage.GetSegmentCounts()),
		BytesByVersion:            copyNonzeroCounts(storage.GetBytesByVersion()),
		UnderReplicatedShardCount: cluster.GetUnderReplicatedShardCount(),
		ZoneRisks:                 append([]string{}, cluster.GetZoneRisks()...),
		FinalizeBlockers:          append([]string{}, cluster.GetFinalizeBlockers()...),
		Conversion: ConversionReport{
			Converted:            storage.GetConverted(),
			Paused:               cluster.GetConversionPaused(),
			RemainingBytes:       storage.GetConversionRemainingBytes(),
			BytesPerSecond:       storage.GetConversionBytesPerSecond(),
			BudgetBytesPerSecond: storage.GetBudgetBytesPerSecond(),
			LimitBytesPerSecond:  cluster.GetConversionLimitBytesPerSecond(),
			Blockers:             append([]string{}, storage.GetBlockers()...),
		},
		RunningTaskCount:      storage.GetRunningTaskCount(),
		UnflushedBytes:        storage.GetUnflushedBytes(),
		UntrimmedChunkCount:   storage.GetUntrimmedChunkCount(),
		UnreferencedBytes:     storage.GetUnreferencedBytes(),
		PendingIndexRowCount:  storage.GetPendingIndexRowCount(),
		SearchP99Milliseconds: storage.GetSearchP99Ms(),
		Recalls:               map[string]RecallReport{},
		CalibrationVersion:    cluster.GetCalibrationVersion(),
	}
	for _, measured := range cluster.GetRecalls() {
		report.Recalls[measured.GetCollectionName()] = RecallReport{
			Recall: measured.GetRecall(), MeanEffort: measured.GetMeanEffort(), AuditCount: measured.GetAuditCount(),
			LowestRecall: measured.GetLowestRecall(), LowestRecallShare: measured.GetLowestRecallShare(),
		}
	}
	for _, node := range cluster.GetNodes() {
		registration := node.GetRegistration()
		report.Nodes = append(report.Nodes, NodeReport{
			ID:               registration.GetId(),
			Role:             registration.GetRole(),
			Generation:       registration.GetGeneration(),
			Build:            GetBuild(registration),
			Address:          registration.GetAddress(),
			Zone:             registration.GetZone(),
			Capabilities:     append([]string{}, registration.GetCapabilities()...),
			ReadVersions:     convertRanges(registration.GetReadVersions()),
			WriteVersions:    convertRanges(registration.GetWriteVersions()),
			Ready:            node.GetReady(),
			Leader:           node.GetLeader(),
			DrainRequested:   node.GetDrainRequested(),
			DrainPermitted:   node.GetDrainPermitted(),
			DrainBlocker:     node.GetDrainBlocker(),
			ReplicaCount:     node.GetReplicaCount(),
			Logs:             append([]uint32{}, node.GetLogs()...),
			MemoryUsedBytes:  node.GetMemoryUsedBytes(),
			MemoryLimitBytes: node.GetMemoryLimitBytes(),
			Fault:            node.GetFault(),
		})
	}
	return report
}

// GetBuild returns the version that a node's --version prints, or "unreported" for a release that does not register it.
func GetBuild(registration *seguepb.NodeRegistration) string {
	return cmp.Or(registration.GetBuild(), "unreported")
}

func copyNonzeroCounts(counts map[uint32]uint64) map[uint32]uint64 {
	result := map[uint32]uint64{}
	for version, count := range counts {
		if count > 0 {
			result[version] = count
		}
	}
	return result
}

func convertRanges(ranges map[string]*seguepb.VersionRange) map[string]VersionRange {
	result := map[string]VersionRange{}
	for kind, versions := range ranges {
		result[kind] = VersionRange{Min: versions.GetMin(), Max: versions.GetMax()}
	}
	return result
}
