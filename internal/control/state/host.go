package state

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// Node is a registered node, as the coordinator sees it.
type Node struct {
	Registration *seguepb.NodeRegistration
	// Report is the latest report of this incarnation to this coordinator, or nil.
	Report *seguepb.NodeReport
	// ReportTime is when Report arrived, by time.Now.
	ReportTime time.Time
	// Draining is set while the node holds a drain permit.
	Draining bool
	// IsUnreachable is set while the leader cannot connect to the node's internal port.
	IsUnreachable bool
}

// HasCapability reports whether the node has one of capabilities.
func (n Node) HasCapability(capabilities ...string) bool {
	return slices.ContainsFunc(capabilities, func(capability string) bool {
		return slices.Contains(n.Registration.GetCapabilities(), capability)
	})
}

// Replica is a copy of a shard that a node holds or has been assigned.
type Replica struct {
	NodeID string
	// Report is nil until the node has reported the shard.
	Report *seguepb.ReplicaReport
}

// Host is what background work needs from the coordinator. The methods are called from several
// goroutines, never from within ObserveReport, and must not block on I/O. The results are read-only.
type Host interface {
	// ListNodes returns every registered node, with or without a gate check.
	ListNodes() []Node
	// ListReplicas returns the registered nodes that are assigned the shard or still report it, even
	// if the shard has left its collection. Their reports hold the readers' pins.
	ListReplicas(collectionID uint64, shardID uint32) []Replica
	// HasCompletePins reports whether every registered query node has reported to this coordinator.
	HasCompletePins() bool
	// GetLogOwner returns the ID of the node that is assigned the log, or "".
	GetLogOwner(log uint32) string
	// SetOverloadedCollections makes these collections, and no others, refuse writes for compaction debt.
	SetOverloadedCollections(collectionIDs map[uint64]bool)
}
