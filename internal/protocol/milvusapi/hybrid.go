package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
)

const (
	// subSearchBytes covers the plans and messages of one search, and partitionFilterBytes each partition in its filter.
	subSearchBytes, partitionFilterBytes = 2 << 10, 16
	// Package filter reports the memory of a filter in steps of maxUnreportedFilterBytes. A short one has at most
	// filterExpansionFactor times the size of its text.
	maxUnreportedFilterBytes, filterExpansionFactor = 32 << 10, 384
)

// hybridPlan is a valid hybrid search. Its searchPlan describes the response, and has no vectors.
type hybridPlan struct {
	searchPlan
	searches []SearchRequest
	ranker   ranker
	groups   grouping
}

// HybridSearch runs several searches on one view of each shard, and fuses their rankings.
func (s *Server) HybridSearch(
	ctx context.Context, request *milvuspb.HybridSearchRequest,
) (*milvuspb.SearchResults, error) {
	response, err := callWithCurrentName(withResultHolder(ctx, findReservation(ctx)), s, s.runHybridSearch, request)
	return admitResponse(ctx, response, err)
}

func (s *Server) runHybridSearch(
	ctx context.Context, request *milvuspb.HybridSearchRequest,
) (*milvuspb.SearchResults, error) {
	switch searchCount := len(request.GetRequests()); {
	case request.GetNamespace() != "":
		return nil, newUnsupportedError("namespace")
	case request.GetTravelTimestamp() != 0:
		return nil, newUnsupportedError("travel_timestamp")
	case searchCount < 1 || searchCount > maxSubSearchCount:
		return nil, newInvalidError(
			"the hybrid search has %d searches, outside [1, %d]",
			searchCount,
			maxSubSearchCount,
		)
	}
	collection, err := s.findReadable(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	plan := hybridPlan{searchPlan: searchPlan{collection: collection}}
	if err := plan.parseHybridRequest(findReservation(ctx), request); err != nil {
		return nil, err
	}
	s.adaptPlanToClient(ctx, &plan.searchPlan, request)
	return s.searchCompound(ctx, &plan.searchPlan, plan.searches, plan.groups, &plan.ranker)
}

func (p *hybridPlan) parseHybridRequest(reservation *Reservation, request *milvuspb.HybridSearchRequest) (err error) {
	settings, err := p.parseRankParameters(request.GetRankParams())
	if err != nil {
		return err
	}
	if err := p.setOutput(request.GetOutputFields()); err != nil {
		return err
	}
	if err := p.addSearches(reservation, request); err != nil {
		return err
	}
	if p.ranker, err = newRanker(settings, request.GetFunctionScore(), p.searches); err != nil {
		return err
	}
	p.search.Strong, p.search.Metric = isStrong(p.collection, request), p.ranker.getMetric()
	if p.groups, err = p.parameters.grouping.resolveGrouping(p.collection); err != nil {
		return err
	}
	if p.groups.combineDistances = groupScorers[cmp.Or(settings.groupScorer, "max")]; p.groups.combineDistances == nil {
		return newInvalidError("rank_group_scorer is %.64q, expected max, sum or avg", settings.groupScorer)
	}
	return nil
}

// rankSettings holds the texts of the rank_params that a plain search lacks.
type rankSettings struct{ strategy, parameters, groupScorer string }

func (p *hybridPlan) parseRankParameters(pairs []*commonpb.KeyValuePair) (settings rankSettings, err error) {
	p.parameters = searchParameters{collectionSchema: getSchema(p.collection), roundDecimal: -1}
	for _, pair := range pairs {
		switch key, value := pair.GetKey(), pair.GetValue(); {
		case p.parameters.isUnset(key, value):
		case key == "strategy":
			settings.strategy = value
		case key == "params":
			settings.parameters = value
		case key == "rank_group_scorer":
			settings.groupScorer = value
		case key == "limit":
			p.parameters.limit, err = parseInteger(key, value, 1, maxWindowRows)
		case key == "offset",
			key == "round_decimal",
			key == groupFieldKey,
			key == groupSizeKey,
			key == strictGroupSizeKey:
			err = p.parameters.setValue(key, value)
		default:
			err = checkReadParameter(key, value)
		}
		if err != nil {
			return settings, err
		}
	}
	p.search.Offset, p.search.Limit = p.parameters.offset, p.parameters.limit
	return settings, p.parameters.checkWindow()
}

// addSearches reserves for the later searches in proportion to the earlier ones. Concurrent calls that each grew by one
// search at a time would fill the budget with parts, and refuse each other.
func (p *hybridPlan) addSearches(reservation *Reservation, request *milvuspb.HybridSearchRequest) error {
	searches, parsedBytes, remainingBytes, fixedBytes := request.GetRequests(), 0, 0, 0
	inputBytes := make([]int, len(searches))
	for index, search := range searches {
		inputBytes[index] = proto.Size(search)
		remainingBytes += inputBytes[index]
		fixedBytes += subSearchBytes + len(request.GetPartitionNames())*partitionFilterBytes +
			min(len(search.GetDsl())*filterExpansionFactor, maxUnreportedFilterBytes)
	}
	fixedMemory, forecast := expansion{reservation: reservation}, expansion{reservation: reservation}
	if err := fixedMemory.setSize(fixedBytes); err != nil {
		return err
	}
	initialDemand := reservation.getDemand()
	for index, search := range searches {
		remainingBytes -= inputBytes[index]
		demandBytes := int(reservation.getDemand()-initialDemand) - forecast.byteCount
		// Larger input, such as vectors or keys, may expand far less than the earlier filters have.
		forecastBytes := min(
			demandBytes*remainingBytes/max(parsedBytes, 1), demandBytes*(len(searches)-index-1)/max(index, 1),
		)
		if err := forecast.setSize(forecastBytes); err != nil {
			return err
		}
		if err := p.addSearch(reservation, search, request.GetPartitionNames()); err != nil {
			return fmt.Errorf("search %d: %w", index, err)
		}
		parsedBytes += inputBytes[index]
		demandBytes = int(reservation.getDemand()-initialDemand) - forecast.byteCount
		if index > 0 && demandBytes > maxHybridExpansionBytes {
			return newInvalidError("the filters and sparse queries of the first %d searches need %d bytes of memory, "+
				"and the limit for a hybrid search is %d; send fewer or smaller searches",
				index+1, demandBytes, maxHybridExpansionBytes)
		}
	}
	reservation.releaseExcess()
	return nil
}

// addSearch ignores the collection, the consistency, the output fields and the rounding of request, which the SDKs copy
// from the hybrid search or leave unset.
func (p *hybridPlan) addSearch(
	reservation *Reservation,
	request *milvuspb.SearchRequest,
	partitionNames []string,
) error {
	if err := checkSearchFeatures(request); err != nil {
		return err
	}
	if ownNames := request.GetPartitionNames(); len(partitionNames) == 0 {
		partitionNames = ownNames
	} else if len(ownNames) > 0 && !slices.Equal(ownNames, partitionNames) {
		return newInvalidError("partition_names is %.255q, but the hybrid search has %.255q", ownNames, partitionNames)
	}
	var sub searchPlan
	err := sub.parseRequest(reservation, p.collection, &milvuspb.SearchRequest{
		SearchInput: request.GetSearchInput(), SearchParams: request.GetSearchParams(),
		Dsl: request.GetDsl(), ExprTemplateValues: request.GetExprTemplateValues(), PartitionNames: partitionNames,
	})
	switch {
	case err != nil:
		return err
	case sub.parameters.iterator.isIterator:
		return newInvalidError("a hybrid search cannot be an iterator")
	case sub.search.Offset != 0 && sub.search.Offset != p.search.Offset:
		return newInvalidError("offset is %d; pass it to the hybrid search, whose offset is %d",
			sub.search.Offset, p.search.Offset)
	case len(p.searches) > 0 && sub.search.GetQueryCount() != p.searches[0].GetQueryCount():
		return newInvalidError("nq is %d, but that of search 0 is %d",
			sub.search.GetQueryCount(), p.searches[0].GetQueryCount())
	}
	sub.search.Offset = 0
	p.searches = append(p.searches, sub.search)
	// The Node SDK sends the grouping only here.
	shared, own := &p.parameters.grouping, sub.parameters.grouping
	return errors.Join(shared.setValue(groupFieldKey, own.fieldName), shared.setValue(groupSizeKey, own.size))
}
