package proxy

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// A restarted query node cannot restore the view of a search iterator once a flush or a compaction has dropped one of
// its rows. So a second replica retains that view too.

// Renewals in progress may have 1/viewRenewalDivisor of Config.MaxConcurrentReads, and so may announcements. Further
// ones are skipped.
const viewRenewalDivisor = 32

// viewCopyMetrics are not exported, because no client waits for a copy.
var viewCopyMetrics = newMetrics(nil)

// announceFirstPage makes the second replica of each shard keep the rows that a flush drops before startViewCopy. It does
// not wait either. pageContext is that of the first page, whose timeout bounds the retention.
func (r *reader) announceFirstPage(pageContext context.Context, collection *milvusapi.Collection, iterationID uint64) {
	target, err := r.router.findRoute(collection)
	if err != nil || !target.hasSecondReplica() || !target.hasFeatures(feature.AnnouncedIterations) ||
		!r.announcements.TryAcquire(1) {
		return
	}
	plan := planRead(collection, milvusapi.ReadOptions{}, 1)
	plan.isCount, plan.isViewCopy, plan.requiredFeatures = true, true, feature.AnnouncedIterations
	plan.iteration = &seguepb.Iteration{Id: iterationID, IsAnnouncement: true}
	deadline, hasDeadline := pageContext.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(r.config.ReadTimeout)
	}
	go func() {
		defer r.announcements.Release(1)
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		_ = r.executeRead(ctx, collection, &plan, &viewCopyMetrics.count, func([]*call) {})
	}()
}

// hasSecondReplica reports whether any shard has several nodes.
func (r *route) hasSecondReplica() bool {
	return slices.ContainsFunc(r.collection.GetShards(), func(shard *seguepb.ShardRoute) bool {
		return len(shard.GetAddresses()) > 1
	})
}

// startViewCopy makes a second replica of each shard retain views, which have answered the page of plan. It does
// not wait, so that a paused replica delays no iterator. After a failure, only the first replica has the view.
func (r *reader) startViewCopy(collection *milvusapi.Collection, plan readPlan, views []*seguepb.IterationView) {
	target, err := r.router.findRoute(collection)
	if err != nil || slices.ContainsFunc(views, (*seguepb.IterationView).GetIsIdInUse) {
		return
	}
	isContinuation := plan.requiredFeatures.Contains(feature.IterationViews)
	if plan.requiredFeatures.Contains(feature.RetainedViews) && target.hasFeatures(feature.ConfirmedViews) {
		plan.requiredFeatures |= feature.ConfirmedViews
	}
	// The first choice must learn that its rebuilt view is right. After a change of the routing, it may have none.
	needsConfirmation := plan.requiredFeatures.Contains(feature.ConfirmedViews) &&
		slices.ContainsFunc(views, (*seguepb.IterationView).GetIsRebuilt)
	shards := target.collection.GetShards()
	hasSameAddresses := func(left, right *seguepb.ShardRoute) bool {
		return slices.Equal(left.GetAddresses(), right.GetAddresses())
	}
	if needsConfirmation || !isContinuation && !slices.EqualFunc(collection.GetShards(), shards, hasSameAddresses) {
		r.sendViewRequest(collection, plan, views)
	}
	if target.hasSecondReplica() {
		plan.isViewCopy = true
		r.sendViewRequest(collection, plan, views)
	}
}

// finishIteration tells the replicas with the views of plan that its page was the last.
func (r *reader) finishIteration(collection *milvusapi.Collection, plan readPlan, views []*seguepb.IterationView) {
	plan.iteration = proto.CloneOf(plan.iteration)
	plan.iteration.IsFinished, plan.requiredFeatures = true, plan.requiredFeatures|feature.IterationViews
	r.sendViewRequest(collection, plan, views)
	r.startViewCopy(collection, plan, views)
	// A departing replica is a fallback, and waits for its views.
	if target, err := r.router.findRoute(collection); err == nil {
		for _, shard := range target.shards {
			for plan.fallbackOrdinal < len(shard.nodes)-shard.preferredCount {
				plan.fallbackOrdinal++
				r.sendViewRequest(collection, plan, views)
			}
		}
	}
}

// findRequestedFallback returns the node of shard with readPlan.fallbackOrdinal, or nil. It gets only one call.
func (r *read) findRequestedFallback(shard *shardRoute) *queryNode {
	index := shard.preferredCount + r.fallbackOrdinal - 1
	if r.fallbackOrdinal == 0 || r.hasStarted || index >= len(shard.nodes) ||
		!shard.nodes[index].canAnswer(r.requiredFeatures) {
		return nil
	}
	return shard.nodes[index]
}

// hasNodeDeparted reports whether the node of c, an answer, has stopped serving one of its shards during the read. The
// coordinator does not wait for a view that a replica retains after that.
func (c *call) hasNodeDeparted() bool {
	r := c.read
	current, err := r.reader.router.findRoute(r.route.collection)
	return err == nil && current != r.admittedRoute && slices.ContainsFunc(c.shardIndexes, func(index uint32) bool {
		hashRange := r.route.shards[index].GetRange()
		return r.admittedRoute.isServedBy(c.node, hashRange) && !current.isServedBy(c.node, hashRange)
	})
}

// isServedBy reports whether node is a preferred one of each shard that overlaps hashRange.
func (r *route) isServedBy(node *queryNode, hashRange *seguepb.HashRange) bool {
	return !slices.ContainsFunc(r.shards, func(shard shardRoute) bool {
		return schema.OverlapsRange(shard.GetRange(), hashRange) &&
			!slices.Contains(shard.nodes[:shard.preferredCount], node)
	})
}

// rejectFirstPage ends the iteration of plan, and makes the caller repeat its first page under another ID.
func (r *reader) rejectFirstPage(collection *milvusapi.Collection, plan readPlan, views []*seguepb.IterationView) {
	if plan.requiredFeatures.Contains(feature.RetainedViews) &&
		!slices.ContainsFunc(views, (*seguepb.IterationView).GetIsIdInUse) {
		r.finishIteration(collection, plan, views)
	}
	views[0].IsIdInUse = true
}

// sendViewRequest sends the page of plan for views, without its scan, and ignores the result.
func (r *reader) sendViewRequest(collection *milvusapi.Collection, plan readPlan, views []*seguepb.IterationView) {
	// The memory of the request can be reused after its response.
	plan.search, plan.options.OutputFieldIDs = proto.CloneOf(plan.search), slices.Clone(plan.options.OutputFieldIDs)
	plan.iteration = proto.CloneOf(plan.iteration)
	if plan.iteration.Views = listViewPositions(views); plan.iteration.ExpiryBoundUnixMs != nil {
		plan.iteration.ExpiryBoundUnixMs = new(milvusapi.FindExpiryBound(views))
	}
	if plan.requiredFeatures.Contains(feature.ConfirmedViews) {
		for index, stated := range plan.iteration.GetViews() {
			stated.Fingerprint, stated.OutputFingerprint = views[index].Fingerprint, views[index].GetOutputFingerprint()
		}
	}
	// An OR without operands matches no row, which saves the scan.
	plan.options.Filter, plan.options.Limit = &seguepb.Expression{
		Operator: seguepb.FilterOperator_FILTER_OPERATOR_OR,
	}, 1
	plan.requiredFeatures |= feature.IterationRestore
	plan.avoidsRebuiltViews = false
	go func() {
		if isRenewal := plan.requiredFeatures.Contains(feature.IterationViews); isRenewal {
			if !r.viewRenewals.TryAcquire(plan.getWeight()) {
				return
			}
			defer r.viewRenewals.Release(plan.getWeight())
		}
		_ = r.executeRead(context.Background(), collection, &plan, &viewCopyMetrics.search, func([]*call) {})
	}()
}

// shouldSkipRebuiltView reports whether c has used a rebuilt view, and another node may have that of the first page.
func (r *read) shouldSkipRebuiltView(c *call) bool {
	return r.avoidsRebuiltViews && r.blockedTime == 0 &&
		slices.ContainsFunc(c.getResponse().GetIterationViews(), (*seguepb.IterationView).GetIsRebuilt) &&
		r.chooseNode(int(c.shardIndexes[0]), readClock()) != nil
}

// hasMissedAnswer reports whether a node has failed a call or lost it to a hedge. It may have the view that an answer lacks.
func (r *read) hasMissedAnswer() bool {
	return r.lastFailure != "" || slices.ContainsFunc(r.allCalls, func(c *call) bool { return c.state == callPending })
}
