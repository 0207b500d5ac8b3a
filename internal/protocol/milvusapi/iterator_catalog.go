package milvusapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// catalogState is the part of a collection's record that can change, and that decides the meaning of a search.
type catalogState struct {
	// addedFieldCount is that of listAddedFields. A later field masks the dynamic key of its name.
	addedFieldCount int
	// metric is that of the search, or unspecified for that of the current index.
	metric            seguepb.Metric
	hasPartitionField bool
	// releasedIDs are those of the existing partitions that are released.
	releasedIDs []uint64
	// namedIDs has the ID of each of the request's partition names, or is empty if they are unknown.
	namedIDs []uint64
}

func readCatalogState(collection *Collection, metric seguepb.Metric) catalogState {
	state := catalogState{
		addedFieldCount: len(listAddedFields(getSchema(collection))), metric: metric,
		hasPartitionField: schema.FindHiddenField(getSchema(collection), schema.PartitionField) != nil,
	}
	if releasedIDs := listReleasedPartitionIDs(collection); len(releasedIDs) > 0 {
		state.releasedIDs = listOtherPartitionIDs(collection, listOtherPartitionIDs(collection, releasedIDs))
	}
	return state
}

func (s catalogState) equals(other catalogState) bool {
	return s.addedFieldCount == other.addedFieldCount && s.metric == other.metric &&
		s.hasPartitionField == other.hasPartitionField && slices.Equal(s.releasedIDs, other.releasedIDs) &&
		slices.Equal(s.namedIDs, other.namedIDs)
}

// listPossibleStates returns current, and the earlier states that collection still shows.
func listPossibleStates(collection *Collection, current catalogState) (states []catalogState) {
	for state := current; state.addedFieldCount >= 0; state.addedFieldCount-- {
		if states = append(states, state); state.hasPartitionField {
			states = append(states, catalogState{addedFieldCount: state.addedFieldCount, metric: state.metric})
		}
		if schema.FindDynamicField(getSchema(collection)) == nil {
			break
		}
	}
	return states
}

// rewindCollection returns a copy of collection with state, which only the parsing of a request may use.
func rewindCollection(collection *Collection, state catalogState, partitionNames []string) *Collection {
	earlier := proto.CloneOf(collection)
	record, addedFields := earlier.GetCollection(), listAddedFields(getSchema(earlier))
	laterFields := addedFields[min(state.addedFieldCount, len(addedFields)):]
	record.Schema.Fields = slices.DeleteFunc(record.Schema.Fields, func(field *seguepb.Field) bool {
		return slices.Contains(laterFields, field) ||
			!state.hasPartitionField && field.GetHidden() == schema.PartitionField
	})
	for _, field := range record.Schema.Fields {
		if schema.IsVector(field) && state.metric != seguepb.Metric_METRIC_UNSPECIFIED {
			field.Metric = state.metric
		}
	}
	if !state.hasPartitionField {
		record.Schema.Partitions = nil
	} else if len(state.namedIDs) == len(partitionNames) {
		record.Schema.Partitions = restorePartitions(record.Schema.Partitions, partitionNames, state.namedIDs)
	}
	existingIDs := listOtherPartitionIDs(earlier, nil)
	for _, id := range state.releasedIDs {
		if !slices.Contains(existingIDs, id) {
			record.Schema.Partitions = append(record.Schema.Partitions, &seguepb.Partition{Id: id, Name: "$dropped"})
		}
	}
	slices.SortFunc(record.Schema.Partitions, func(left, right *seguepb.Partition) int {
		return cmp.Compare(left.GetId(), right.GetId())
	})
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[releasedPartitionsKey], _ = json.Marshal(state.releasedIDs) // Integers always encode.
	return earlier
}

// restorePartitions gives each of names its ID in ids. Its partition can have been dropped, and created again.
func restorePartitions(partitions []*seguepb.Partition, names []string, ids []uint64) []*seguepb.Partition {
	for index, name := range names {
		// An existing ID keeps its name, also if a client has reused the token of another iterator.
		hasID := func(partition *seguepb.Partition) bool { return partition.GetId() == ids[index] }
		if ids[index] != 0 && !slices.ContainsFunc(partitions, hasID) {
			hasName := func(partition *seguepb.Partition) bool { return partition.GetName() == name }
			partitions = append(slices.DeleteFunc(partitions, hasName), &seguepb.Partition{Id: ids[index], Name: name})
		}
	}
	return partitions
}

// listNamedIDs returns catalogState.namedIDs.
func listNamedIDs(collection *Collection, names []string) (ids []uint64) {
	if len(names) > schema.MaxPartitionCount {
		return nil
	}
	for _, name := range names {
		id, err := findPartitionID(collection, name)
		if ids = append(ids, id); err != nil {
			return nil
		}
	}
	return ids
}

// searchIterator answers a page as the catalog was at the iterator's first page. Another filter or output would not find
// its view, and under another metric its cursor has no meaning. parseError is that of currentPlan.
func (s *Server) searchIterator(
	ctx context.Context, currentPlan *searchPlan, parseError error, request *milvuspb.SearchRequest,
) (*milvuspb.SearchResults, error) {
	collection, timestamp, cursor := currentPlan.collection, request.GetGuaranteeTimestamp(), currentPlan.parameters.iterator
	if isJavaSDK(getHeader(ctx, userAgentHeader)) {
		// This only removes the token of an earlier iterator. searchIteratorPage checks the vector.
		_ = cursor.checkJavaCursor(nil, timestamp)
	}
	token, current := parseToken(cursor.token, timestamp), readCatalogState(collection, currentPlan.search.Metric)
	current.namedIDs = listNamedIDs(collection, request.GetPartitionNames())
	states := []catalogState{current}
	if token.settings != nil {
		states[0] = token.settings.catalogState
	} else if token.handle != 0 {
		// Only the fingerprints show which state the first page had.
		states = listPossibleStates(collection, current)
	}
	var failure error
	var failedPlans []*searchPlan
	for _, state := range states {
		plan, err := currentPlan, parseError
		if !state.equals(current) {
			plan = &searchPlan{}
			earlier := rewindCollection(collection, state, request.GetPartitionNames())
			err = plan.parseRequest(findReservation(ctx), earlier, request)
			// If no change concerns the request, the output "*" gains the added fields.
			if plan.collection = collection; err == nil && parseError == nil && plan.hasSameSelection(currentPlan) {
				plan = currentPlan
			}
		}
		if err != nil || slices.ContainsFunc(failedPlans, plan.hasSameSelection) {
			failure = selectFailure(failure, err)
			continue
		}
		s.adaptPlanToClient(ctx, plan, request)
		response, err := s.searchIteratorPage(ctx, plan, timestamp, state)
		if err == nil && cursor.hasRangeCursor() && token.handle != 0 {
			if err := checkExcludedKeys(
				request.GetDsl(),
				response.GetResults().GetIds().GetStrId().GetData(),
			); err != nil {
				return nil, err
			}
		}
		if !errors.Is(err, errIterationExpired) && !errors.Is(err, errIterationViewUnavailable) {
			return response, err
		}
		failure, failedPlans = selectFailure(failure, err), append(failedPlans, plan)
	}
	return nil, failure
}

// selectFailure prefers the error after which a client retries, and then the first one.
func selectFailure(first, later error) error {
	if first == nil || errors.Is(later, ErrUnavailable) {
		return later
	}
	return first
}

// hasSameSelection reports whether two plans of one request read the same view of an iteration, in one order.
func (p *searchPlan) hasSameSelection(other *searchPlan) bool {
	return proto.Equal(p.search.Filter, other.search.Filter) && p.search.Metric == other.search.Metric &&
		slices.Equal(p.output.dynamicKeys, other.output.dynamicKeys)
}
