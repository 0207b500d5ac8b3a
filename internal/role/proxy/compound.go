package proxy

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// compoundPlan is the sub-searches of a read. Each call has all of them, so hedges and retries keep them on one view.
type compoundPlan struct {
	messages []*seguepb.SubSearch
	// searches is parallel to messages. These reads only select the effort and the probes, and start no call.
	searches []read
	// queryCount is the number of query vectors of each sub-search.
	queryCount int
}

// SearchCompound implements milvusapi.DataBackend.
func (r *reader) SearchCompound(
	ctx context.Context, collection *milvusapi.Collection, request *milvusapi.CompoundRequest,
) (result milvusapi.SearchResult, err error) {
	target, err := r.router.findRoute(collection)
	if err != nil {
		return result, err
	}
	if node := target.findBlockingNode(feature.CompoundSearch); node != nil {
		return result, milvusapi.NewError(milvusapi.ErrUnsupported,
			"grouped and hybrid search, because the query node at %s lacks the feature %s, so upgrade it",
			node.address, feature.CompoundSearch)
	}
	r.acquirePin(collection, request.Searches[0].Pin)
	defer releasePin(request.Searches[0].Pin)
	plan := planCompound(collection, request)
	for _, message := range plan.compound.messages {
		if err := r.weighTerms(ctx, collection, message.GetSearch(), plan.options); err != nil {
			return result, err
		}
	}
	err = r.executeRead(ctx, collection, &plan, &r.metrics.search, func(answers []*call) {
		result = mergeAnswers(&plan, answers)
		plan.compound.recordSearchTimes(sumNodeTimes(answers))
	})
	return result, err
}

// findBlockingNode returns a replica of a shard whose replicas are all connected and all lack required, or nil.
func (r *route) findBlockingNode(required feature.Set) *queryNode {
	mayAnswer := func(node *queryNode) bool {
		connection := node.connection.Load()
		return connection == nil || connection.GetPeerFeatures().Contains(required)
	}
	for index := range r.shards {
		if nodes := r.shards[index].nodes; len(nodes) > 0 && !slices.ContainsFunc(nodes, mayAnswer) {
			return nodes[0]
		}
	}
	return nil
}

func planCompound(collection *milvusapi.Collection, request *milvusapi.CompoundRequest) readPlan {
	searchCount := len(request.Searches)
	compound := &compoundPlan{searches: make([]read, searchCount), queryCount: request.Searches[0].GetQueryCount()}
	rowCount := 0
	for index := range request.Searches {
		sub := &compound.searches[index]
		sub.readPlan = planSearch(collection, &request.Searches[index])
		message := &seguepb.SubSearch{Search: sub.search, Filter: sub.options.Filter, Limit: uint32(sub.options.Limit)}
		if len(request.Groupings) > 0 {
			// The rows of one group are on many nodes, so a node can have a hit in each of the best groups.
			message.Grouping, sub.search.ReturnsShare = request.Groupings[index], false
			sub.requestBytes += proto.Size(message.Grouping)
		}
		compound.messages = append(compound.messages, message)
		rowCount += sub.options.Limit * max(int(message.GetGrouping().GetSize()), 1)
	}
	plan := planRead(collection, milvusapi.ReadOptions{
		Strong:         request.Strong,
		Pin:            request.Searches[0].Pin,
		OutputFieldIDs: request.OutputFieldIDs,
		Limit:          (rowCount + searchCount - 1) / searchCount,
	}, searchCount*compound.queryCount)
	plan.compound, plan.search, plan.requiredFeatures = compound, &seguepb.Search{}, feature.CompoundSearch
	for index := range compound.searches {
		sub := &compound.searches[index]
		plan.requestBytes += sub.requestBytes
		plan.search.ReturnsShare = plan.search.ReturnsShare || sub.search.ReturnsShare
		if sub.class == heavyRead {
			plan.class = heavyRead
		}
	}
	return plan
}

// prepareSubSearches prepares each sub-search like a plain search, until the probes have maxProbeBytes.
func (r *read) prepareSubSearches(ctx context.Context) {
	probeBytes := 0
	for index, message := range r.compound.messages {
		sub := &r.compound.searches[index]
		sub.reader, sub.admission, sub.grouping = r.reader, r.admission, message.GetGrouping()
		sub.requiredFeatures |= r.requiredFeatures & (feature.PackedProbes | feature.DifficultEfforts)
		switch {
		// The rows of given groups are usually so few that a node scans them exactly, and needs no probes.
		case probeBytes < maxProbeBytes && len(sub.grouping.GetValueCounts()) == 0:
			sub.prepareSearch(ctx)
		case !sub.search.Exact && !sub.hasKeys:
			sub.applyEffort()
			sub.measureDifficulties(ctx)
		}
		for _, probes := range sub.search.Probes {
			probeBytes += len(probes)
		}
		r.requiredFeatures |= sub.requiredFeatures
	}
}

// recordSearchTimes credits the class of each sub-search with an equal part of nodeTime.
func (p *compoundPlan) recordSearchTimes(nodeTime time.Duration) {
	// A class that is not busy has one audit at a time, which must not always be that of the first sub-search.
	firstIndex := rand.IntN(len(p.searches))
	for offset := range p.searches {
		p.searches[(firstIndex+offset)%len(p.searches)].finishClassifiedSearch(
			nodeTime/time.Duration(len(p.searches)),
			false,
		)
	}
}

// getShareLimit returns the limit of a query vector, or 0 if the nodes have withheld none of its hits.
func (p *compoundPlan) getShareLimit(queryIndex int) int {
	message := p.messages[queryIndex/p.queryCount]
	if !message.GetSearch().GetReturnsShare() {
		return 0
	}
	return int(message.GetLimit())
}

// selectHits is selectRows for one query vector of a sub-search.
func (p *compoundPlan) selectHits(selected []selectedRow, cursors []cursor, queryIndex int) []selectedRow {
	message := p.messages[queryIndex/p.queryCount]
	limit, grouping := int(message.GetLimit()), message.GetGrouping()
	if grouping == nil {
		return selectRows(selected, cursors, 0, limit)
	}
	hitCounts, size := map[column.GroupKey]int{}, int(grouping.GetSize())
	for first := findFirstCursor(cursors); first >= 0 && len(selected) < limit*size; first = findFirstCursor(cursors) {
		c := &cursors[first]
		key := c.rows.Find(grouping.GetFieldId()).GetGroupKey(c.row)
		if hitCount := hitCounts[key]; hitCount < size && (hitCount > 0 || len(hitCounts) < limit) {
			selected, hitCounts[key] = append(selected, selectedRow{first, c.row}), hitCount+1
		}
		c.row++
	}
	return selected
}
