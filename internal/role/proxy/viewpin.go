package proxy

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// pinState is milvusapi.ViewPin.State. See journal/search/retained-views.md.
type pinState struct {
	id                uint64
	expiryBoundUnixMs int64
	shards            []pinnedShard
	// statistics has those that the reads have used, so that all have the same BM25 scores.
	statistics []pinnedStatistics
}

// pinnedShard is the view from which a read of the pin has been answered.
type pinnedShard struct {
	hashRange                    *seguepb.HashRange
	node                         *queryNode
	endSequence, removalRevision uint64
}

type pinnedStatistics struct {
	fieldID uint32
	*fieldStatistics
}

func getPinState(pin *milvusapi.ViewPin) *pinState { return pin.State.(*pinState) }

// acquirePin precedes the planning of a read with pin, which may be nil. The caller must call releasePin afterwards.
func (r *reader) acquirePin(collection *milvusapi.Collection, pin *milvusapi.ViewPin) {
	if pin == nil {
		return
	}
	if pin.Mutex.Lock(); pin.State == nil {
		pin.State = &pinState{id: rand.Uint64(), expiryBoundUnixMs: computeExpiryBound(collection)}
		pin.IsIgnored = !r.hasRetainedViews(collection)
	}
}

func releasePin(pin *milvusapi.ViewPin) {
	if pin != nil {
		pin.Mutex.Unlock()
	}
}

// hasRetainedViews is false only while a connected replica of collection lacks feature.RetainedViews.
func (r *reader) hasRetainedViews(collection *milvusapi.Collection) bool {
	lacksFeature := func(node *queryNode) bool { return node.canAnswer(0) && !node.canAnswer(feature.RetainedViews) }
	// The read itself reports a missing route.
	target, err := r.router.findRoute(collection)
	return err != nil ||
		!slices.ContainsFunc(
			target.shards,
			func(shard shardRoute) bool { return slices.ContainsFunc(shard.nodes, lacksFeature) },
		)
}

// isPinned reports whether the query nodes retain the views of the read.
func (p *readPlan) isPinned() bool { return p.options.Pin != nil && !p.options.Pin.IsIgnored }

// findPinnedShard returns the view that an earlier read has used for a shard or for its ancestor, or nil.
func (r *read) findPinnedShard(shardIndex int) *pinnedShard {
	if !r.isPinned() {
		return nil
	}
	shards, hashRange := getPinState(r.options.Pin).shards, r.route.shards[shardIndex].GetRange()
	// The ranges are disjoint and sorted, so only the first one that ends after the shard's start can overlap it first.
	index, _ := slices.BinarySearchFunc(shards, hashRange.GetStart()+1, func(pinned pinnedShard, end uint64) int {
		return cmp.Compare(pinned.hashRange.GetEnd(), end)
	})
	if index == len(shards) || !schema.OverlapsRange(shards[index].hashRange, hashRange) {
		return nil
	}
	return &shards[index]
}

// recordPinnedViews adds the views of the accepted calls to the pin. It returns milvusapi.ErrViewChanged if one is not
// that of an earlier read. Another replica at the same position has the same rows, so its answer is accepted.
func (r *read) recordPinnedViews() error {
	var added []pinnedShard
	for index := range r.shards {
		answer, hashRange := r.shards[index].answer, r.route.shards[index].GetRange()
		if answer == nil {
			continue
		}
		views := answer.getResponse().GetIterationViews()
		viewIndex := slices.IndexFunc(views, func(view *seguepb.IterationView) bool {
			return view.GetHashStart() == hashRange.GetStart()
		})
		if viewIndex < 0 {
			return milvusapi.ErrViewChanged
		}
		used := pinnedShard{
			hashRange,
			answer.node,
			views[viewIndex].GetEndSequence(),
			views[viewIndex].GetRemovalRevision(),
		}
		if earlier := r.findPinnedShard(index); earlier == nil {
			added = append(added, used)
		} else if !schema.ContainsRange(earlier.hashRange, hashRange) || earlier.endSequence != used.endSequence ||
			earlier.removalRevision != used.removalRevision {
			return milvusapi.ErrViewChanged
		}
	}
	state := getPinState(r.options.Pin)
	state.shards = append(state.shards, added...)
	slices.SortFunc(state.shards, func(left, right pinnedShard) int {
		return cmp.Compare(left.hashRange.GetStart(), right.hashRange.GetStart())
	})
	return nil
}

// findPinnedStatistics returns those of an earlier read with pin that have each term of search, or nil.
func findPinnedStatistics(pin *milvusapi.ViewPin, search *seguepb.Search) *fieldStatistics {
	if pin == nil {
		return nil
	}
	for _, pinned := range getPinState(pin).statistics {
		isUnknown := func(term []byte) bool {
			_, isKnown := pinned.documentFrequencies[string(term)]
			return !isKnown
		}
		hasUnknownTerm := func(query *seguepb.SparseQuery) bool { return slices.ContainsFunc(query.GetTerms(), isUnknown) }
		if pinned.fieldID == search.GetFieldId() && !slices.ContainsFunc(search.GetSparseQueries(), hasUnknownTerm) {
			return pinned.fieldStatistics
		}
	}
	return nil
}
