// Package placement decides which nodes hold each shard, which node owns each log, and which nodes may
// stop. The planners are pure: the coordinator owns the clock and the I/O, and calls them until their
// results no longer change. Equal inputs give equal results, provided that nodes are in the same order.
package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// The capabilities that have placement rules of their own.
const (
	CapabilityProxy      = "proxy"
	CapabilityCoordinate = "coordinate"
	CapabilityQuery      = "query"
	CapabilityLog        = "log"
)

// ShardKey identifies a shard in the cluster.
type ShardKey struct {
	CollectionID uint64
	ShardID      uint32
}

func (k ShardKey) String() string {
	return fmt.Sprintf("shard %d of collection %d", k.ShardID, k.CollectionID)
}

// Compare orders keys by collection, then by shard.
func (k ShardKey) Compare(other ShardKey) int {
	return cmp.Or(cmp.Compare(k.CollectionID, other.CollectionID), cmp.Compare(k.ShardID, other.ShardID))
}

// Node is a node that has passed its gate check and is running or expected back. The caller omits a
// node once its grace period or its restart timeout has passed, which releases its replicas.
type Node struct {
	ID           string
	Capabilities []string
	Reads        VersionSet
	// Live is false for a node that has stopped or is unreachable.
	Live bool
	// Reconnecting marks a node that is not live and is expected to connect within moments.
	Reconnecting bool
	Ready        bool
	// WarmingUp marks a ready node that cannot replace another yet, because its clients may not reach it, or
	// because its readiness has lapsed for a moment.
	WarmingUp bool
	// Faulty marks a node that cannot use the bucket, or accepts no connection. It gets no new replica or log.
	Faulty bool
	// IsLastResort marks a faulty node that only the leader is known not to reach. It gets a shard that has no other
	// running node and no other candidate.
	IsLastResort bool
	// HasOnlyDiskFault marks a faulty node that can own a log, which needs no disk. It gets one that no other node can take.
	HasOnlyDiskFault bool
	// IsEjected marks a node that is much slower than its peers. It owns logs only if no other node can.
	IsEjected bool
	Leader    bool
	// DrainRequested is set from the request until the process exits.
	DrainRequested bool
	// Leaving marks a drain request for good. The node gets its permit once its replicas have moved.
	Leaving bool
	// Permitted is set from the grant of a drain permit until the next process with this ID connects.
	Permitted bool
	// Serving holds the replicas that answer reads, and Failed those that cannot load.
	Serving, Failed map[ShardKey]bool
	// Incomplete holds the serving replicas that still load optional structures. They count towards no permit.
	Incomplete map[ShardKey]bool
	// Stale holds the loaded replicas that serve again as soon as they have caught up with the log.
	Stale map[ShardKey]bool
	// OverloadedShards holds the shards whose other replicas were overloaded when they got the node's reads. The node
	// gets no permit while there is one, and each of them gets a temporary replica if a node can take it.
	OverloadedShards map[ShardKey]bool
	// HasConclusiveTrial is set if the caller measures the other replicas under all of the node's reads before it delivers
	// a permit. No predicted load then delays the permit; predictions only select the targets of temporary replicas.
	HasConclusiveTrial bool
	// Views has the replicas with running search iterators.
	Views map[ShardKey]ViewSet
	// DisconnectedProxyIDs are the proxies that have no connection to the node's replicas.
	DisconnectedProxyIDs []string
	// UsedCores is the recent CPU use of the process, which has CoreCount cores.
	UsedCores, CoreCount float64
	// AvailableCores is the part of CoreCount that the process can get, or 0 if it does not report that.
	AvailableCores float64
	// MemoryLimitBytes is that of the process, or 0 if it is unknown.
	MemoryLimitBytes uint64
	// Demands has the estimates for the node's replicas. BackgroundCores is the load that is not that of their reads.
	Demands         map[ShardKey]Demand
	BackgroundCores float64
	// Slowdown scales Shard.ReadCores for a shard that is not in Demands. Below 1, it counts as 1.
	Slowdown float64
	// HasCapacityWaitExpired limits the wait for capacity to an overload that would saturate a node.
	HasCapacityWaitExpired bool
	// IsRollback marks a drain request that waits for capacity only while that helps, and until the wait expires. The
	// release that it replaces may be the cause of the overload.
	IsRollback bool
	// Host is equal for nodes that share a machine's cores.
	Host string
	// Zone is the failure domain of the machine, or empty.
	Zone string
	// droppedCopies has the temporary replicas that a DrainPlan has moved to other nodes.
	droppedCopies []ShardKey
}

// HasCapability reports whether the node's role includes capability.
func (n *Node) HasCapability(capability string) bool {
	return slices.Contains(n.Capabilities, capability)
}

// IsAvailable reports whether the node runs and may not stop.
func (n *Node) IsAvailable() bool { return n.Live && !n.Permitted }

// canReplaceOthers reports whether what the node provides counts towards another node's permit.
func (n *Node) canReplaceOthers() bool { return !n.WarmingUp && !n.Faulty }

func (n *Node) isCountedReplica(key ShardKey) bool {
	return n.Serving[key] && !n.Incomplete[key] && n.canReplaceOthers()
}

// GetAvailableCores returns AvailableCores, or CoreCount if that is unknown.
func (n *Node) GetAvailableCores() float64 { return cmp.Or(n.AvailableCores, n.CoreCount) }

// GetStretch returns the factor by which lost CPU time raises the node's utilization. It is at least 1.
func (n *Node) GetStretch() float64 {
	if n.AvailableCores <= 0 {
		return 1
	}
	return max(n.CoreCount/n.AvailableCores, 1)
}

func (n *Node) isWaitingForPermit() bool { return n.IsAvailable() && n.DrainRequested }

// Shard is a shard that needs replicas.
type Shard struct {
	Key          ShardKey
	SizeBytes    uint64
	ReplicaCount int
	// ReadCores is the lowest Demand.Cores of its serving replicas.
	ReadCores float64
	// Versions holds the versions of the shard's files and those that the gate lets writers use.
	Versions VersionSet
	// Parent is the shard that this one was split from, while that shard is still served.
	Parent *ShardKey
	// Superseded marks the parent of a split. It keeps its replicas and gets no new ones.
	Superseded bool
}

// Replicas lists each shard's nodes. Entries beyond Shard.ReplicaCount are temporary: the source of a
// move, or a copy that covers a restart.
type Replicas map[ShardKey][]string

// VersionSet has one bit for each version of each format kind. Versions above 63 share the last bit.
type VersionSet [16]uint64

// Add includes one version of kind.
func (s *VersionSet) Add(kind format.Kind, version format.Version) {
	if int(kind) < len(s) {
		s[kind] |= 1 << min(version, 63)
	}
}

// AddGeneration includes every version that generation writes.
func (s *VersionSet) AddGeneration(generation format.Generation) {
	for kind, version := range format.Generations[generation] {
		s.Add(kind, version)
	}
}

// AddContents includes the version of every file of contents.
func (s *VersionSet) AddContents(contents *seguepb.ShardContents) {
	addFile := func(file *seguepb.FileReference) { s.Add(format.Kind(file.GetKind()), file.GetVersion()) }
	for _, segment := range contents.GetSegments() {
		for _, file := range segment.GetFiles() {
			addFile(file)
		}
		for _, index := range segment.GetIndexes() {
			addFile(index.GetFile())
		}
	}
	for _, tombstones := range contents.GetTombstoneFiles() {
		addFile(tombstones.GetFile())
	}
}

// Covers reports whether every version of other is in the set.
func (s *VersionSet) Covers(other *VersionSet) bool {
	for kind := range s {
		if other[kind]&^s[kind] != 0 {
			return false
		}
	}
	return true
}

// NewReadSet returns the versions that a node reads. A kind that it does not report is at version 1.
func NewReadSet(registration *seguepb.NodeRegistration) VersionSet {
	var set VersionSet
	for index := range set {
		kind := format.Kind(index)
		versions, reported := registration.GetReadVersions()[kind.String()]
		if !reported {
			versions = &seguepb.VersionRange{Min: 1, Max: 1}
		}
		for version := versions.GetMin(); version <= min(versions.GetMax(), 63); version++ {
			set.Add(kind, version)
		}
	}
	return set
}
