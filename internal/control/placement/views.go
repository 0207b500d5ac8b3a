package placement

import (
	"fmt"
	"slices"
)

// ViewSet is the views of the running search iterators on one replica. Once its rows have changed, a view cannot be built
// again, so no plan removes the last copy of a needed view. The caller checks the other views before the replica ends.
type ViewSet struct {
	// IDs is equal on replicas that have the same view.
	IDs []uint64
	// The first NeededCount of IDs must stay on some replica.
	NeededCount int
	// HasUnlistedView is set if IDs lacks a view that must stay.
	HasUnlistedView bool
}

// HasLastView reports whether a needed view is unlisted, or mayEnd is false for its index in IDs.
func (s ViewSet) HasLastView(mayEnd func(index int) bool) bool {
	for index := range s.NeededCount {
		if !mayEnd(index) {
			return true
		}
	}
	return s.HasUnlistedView
}

// hasLastView reports whether the replica of key on n has a needed view that none of others has.
func (n *Node) hasLastView(key ShardKey, others []*Node) bool {
	own := n.Views[key]
	return own.HasLastView(func(index int) bool {
		return slices.ContainsFunc(others, func(other *Node) bool {
			return other != n && slices.Contains(other.Views[key].IDs, own.IDs[index])
		})
	})
}

// DescribeViewBlocker returns the blocker of a permit that waits for a view of the shard with key.
func DescribeViewBlocker(key ShardKey) string {
	return fmt.Sprintf("a running search iterator needs its replica of %s, for at most 10 minutes", key)
}

// findViewBlocker names a shard whose search iterator would expire if node stopped, or returns "".
func (p *drainPlanner) findViewBlocker(node *Node) string {
	for _, margin := range p.marginsByNode[node.ID] {
		if node.hasLastView(margin.key, margin.servingNodes) {
			return DescribeViewBlocker(margin.key)
		}
	}
	return ""
}

// inheritParentHolders makes each node that can have views of parent a holder of its child shard. A node keeps a view only
// while it has a replica of its rows.
func inheritParentHolders(shard, parent *shardPlan) {
	for _, node := range parent.holders {
		if (node.Serving[parent.Key] || len(node.Views[parent.Key].IDs) > 0) && !node.Faulty && shard.canLoadOn(node) {
			appendHolder(shard, node)
		}
	}
}

// findDroppableHolder returns a temporary holder without the last copy of a needed view, or nil. One that does not serve
// comes first, because the others may still count on it as a peer.
func (s *shardPlan) findDroppableHolder() *queryNode {
	var serving []*Node
	for _, holder := range s.holders {
		if holder.IsAvailable() && holder.Serving[s.Key] {
			serving = append(serving, holder.Node)
		}
	}
	var droppable *queryNode
	for _, holder := range s.holders[s.ReplicaCount:] {
		switch {
		case !holder.IsAvailable() || holder.Failed[s.Key]:
			return holder
		case holder.hasLastView(s.Key, serving):
		case s.Parent != nil && (holder.Serving[*s.Parent] || len(holder.Views[*s.Parent].IDs) > 0):
		case !holder.Serving[s.Key]:
			return holder
		default:
			droppable = holder
		}
	}
	return droppable
}
