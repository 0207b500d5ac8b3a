package placement

import (
	"fmt"
	"slices"
)

// ViewSet is the views of the running search iterators on one replica. Once its rows have changed, a view cannot be built
// again, so no planned operation removes the last copy.
type ViewSet struct {
	// IDs is equal on replicas that have the same view.
	IDs []uint64
	// The first NeededCount of IDs must stay on some replica.
	NeededCount int
	// HasUnlistedView is set if IDs lacks a view that must stay.
	HasUnlistedView bool
}

// hasLastView reports whether the replica of key on n has a needed view that none of others has.
func (n *Node) hasLastView(key ShardKey, others []*Node) bool {
	own := n.Views[key]
	return own.HasUnlistedView || slices.ContainsFunc(own.IDs[:own.NeededCount], func(id uint64) bool {
		return !slices.ContainsFunc(others, func(other *Node) bool {
			return other != n && slices.Contains(other.Views[key].IDs, id)
		})
	})
}

// findViewBlocker names a shard whose search iterator would expire if node stopped, or returns "".
func (p *drainPlanner) findViewBlocker(node *Node) string {
	for _, margin := range p.marginsByNode[node.ID] {
		if node.hasLastView(margin.key, margin.servingNodes) {
			return fmt.Sprintf("a running search iterator needs its replica of %s, for at most 10 minutes", margin.key)
		}
	}
	return ""
}

// needsTemporaryView reports whether a temporary holder has a needed view that no permanent one has.
func (s *shardPlan) needsTemporaryView() bool {
	var permanent []*Node
	for _, holder := range s.getPermanentHolders() {
		permanent = append(permanent, holder.Node)
	}
	return slices.ContainsFunc(s.holders[len(permanent):], func(holder *queryNode) bool {
		return holder.IsAvailable() && holder.Serving[s.Key] && holder.hasLastView(s.Key, permanent)
	})
}
