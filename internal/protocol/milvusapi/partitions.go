package milvusapi

import (
	"bytes"
	"context"
	"encoding/json"
	"regexp"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// A partition is a value of a hidden field, and a read of some partitions is a filter on it. The default one has ID 0.

const (
	defaultPartition = "_default"
	// releasedPartitionsKey is the attribute with the JSON array of the released partitions' IDs, in a collection that
	// is not released as a whole. It is stored: never change it.
	releasedPartitionsKey = "milvus.released_partitions"
)

var partitionNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_-]{0,254}$`)

// listPartitions starts with the default partition.
func listPartitions(collection *Collection) []*seguepb.Partition {
	first := &seguepb.Partition{Name: defaultPartition, CreatedUnixMs: collection.GetCollection().GetCreatedUnixMs()}
	return append([]*seguepb.Partition{first}, getSchema(collection).GetPartitions()...)
}

// findPartitionID returns that of the default partition for an empty name.
func findPartitionID(collection *Collection, name string) (uint64, error) {
	partition := schema.FindPartition(getSchema(collection), name)
	if partition == nil && name != "" && name != defaultPartition {
		return 0, NewError(ErrPartitionNotFound, "collection %q has no partition %.255q", collection.GetName(), name)
	}
	return partition.GetId(), nil
}

// findPartitionIDs returns distinct ascending IDs. It ignores an empty name, which some SDKs send for none.
func findPartitionIDs(collection *Collection, names []string) (ids []uint64, err error) {
	for _, name := range names {
		id, err := findPartitionID(collection, name)
		if err != nil {
			return nil, err
		}
		if name != "" {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// listOtherPartitionIDs returns the ascending IDs of the partitions that are not in excludedIDs.
func listOtherPartitionIDs(collection *Collection, excludedIDs []uint64) (ids []uint64) {
	for _, partition := range listPartitions(collection) {
		if !slices.Contains(excludedIDs, partition.GetId()) {
			ids = append(ids, partition.GetId())
		}
	}
	return ids
}

// matchPartitions returns the filter of the rows in the partitions with ids. It is nil if every row is in them.
func matchPartitions(collection *Collection, ids []uint64) *seguepb.Expression {
	field := schema.FindHiddenField(getSchema(collection), schema.PartitionField)
	if field == nil {
		return nil
	}
	return filter.MatchValues(field, &column.Column{Width: 8, Data: column.Cast[byte](ids)})
}

// excludePartitions returns the filter of the rows outside the partitions with ids, or nil if those were dropped. It
// also matches a partition that collection lacks yet, since a creation does not raise the schema's epoch.
func excludePartitions(collection *Collection, ids []uint64) *seguepb.Expression {
	field := schema.FindHiddenField(getSchema(collection), schema.PartitionField)
	existingIDs := listOtherPartitionIDs(collection, nil)
	existingIDs = slices.DeleteFunc(existingIDs, func(id uint64) bool { return !slices.Contains(ids, id) })
	if field == nil || len(existingIDs) == 0 {
		return nil
	}
	return filter.ExcludeGroups(field, &column.Column{Width: 8, Data: column.Cast[byte](existingIDs)})
}

// selectLoadedPartitions returns the filter of a read of the partitions with names, or of all loaded ones without a
// name. It may be nil.
func selectLoadedPartitions(collection *Collection, names []string) (*seguepb.Expression, error) {
	ids, err := findPartitionIDs(collection, names)
	releasedIDs := listReleasedPartitionIDs(collection)
	switch {
	case err != nil || len(ids) == 0 && len(releasedIDs) == 0:
		return nil, err
	case len(ids) == 0:
		return excludePartitions(collection, releasedIDs), nil
	case containsAny(releasedIDs, ids):
		return nil, NewError(ErrCollectionNotLoaded, "one of the partitions %.255q was released", names)
	}
	return matchPartitions(collection, ids), nil
}

func containsAny(ids, otherIDs []uint64) bool {
	return slices.ContainsFunc(otherIDs, func(id uint64) bool { return slices.Contains(ids, id) })
}

// setPartition puts rowCount rows into the partition with name. Without a name, it leaves them as they are.
func setPartition(collection *Collection, name string, rows column.Batch, rowCount int) (column.Batch, error) {
	id, err := findPartitionID(collection, name)
	if err != nil || name == "" {
		return rows, err
	}
	field := schema.FindHiddenField(getSchema(collection), schema.PartitionField)
	return setHiddenColumn(rows, field, rowCount, int64(id)), nil
}

// setHiddenColumn gives field, which may be nil, one value in each row. It adds the column to a partial upsert.
func setHiddenColumn(rows column.Batch, field *seguepb.Field, rowCount int, value int64) column.Batch {
	if field == nil {
		return rows
	}
	if rows.Find(field.GetId()) == nil {
		rows = append(rows, schema.NewColumn(field))
	}
	rows.Find(field.GetId()).Data = bytes.Repeat(schema.EncodeInt64(value), rowCount)
	return rows
}

// CreatePartition succeeds also if the partition exists.
func (s *Server) CreatePartition(
	ctx context.Context, request *milvuspb.CreatePartitionRequest,
) (*commonpb.Status, error) {
	name := request.GetPartitionName()
	if !partitionNamePattern.MatchString(name) {
		return nil, newInvalidError("partition name %.255q does not match %s", name, partitionNamePattern)
	}
	collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
	if err != nil || name == defaultPartition {
		return toStatus(err)
	}
	return s.alterSchema(ctx, "named partitions", &seguepb.AlterCollectionRequest{
		CollectionId: collection.GetCollection().GetId(),
		SchemaChange: &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: name}},
	})
}

// DropPartition removes a partition with its rows. It succeeds also if the partition does not exist.
func (s *Server) DropPartition(ctx context.Context, request *milvuspb.DropPartitionRequest) (*commonpb.Status, error) {
	name := request.GetPartitionName()
	if name == "" || name == defaultPartition {
		return nil, newInvalidError("the partition %s cannot be dropped", defaultPartition)
	}
	collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	drop := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: name}}
	change := &seguepb.AlterCollectionRequest{CollectionId: collection.GetCollection().GetId()}
	if change.SchemaChange, err = s.selectRemoval(ctx, drop); err != nil {
		return nil, err
	}
	return toStatus(s.backend.AlterCollection(ctx, change))
}

// HasPartition reports whether a partition has the name.
func (s *Server) HasPartition(
	ctx context.Context, request *milvuspb.HasPartitionRequest,
) (*milvuspb.BoolResponse, error) {
	collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	ids, _ := findPartitionIDs(collection, []string{request.GetPartitionName()})
	return &milvuspb.BoolResponse{Status: newSuccess(), Value: len(ids) > 0}, nil
}

// ShowPartitions lists the partitions in the order of their creation.
func (s *Server) ShowPartitions(
	ctx context.Context, request *milvuspb.ShowPartitionsRequest,
) (*milvuspb.ShowPartitionsResponse, error) {
	collection, err := s.findByNameOrID(ctx, request.GetCollectionName(), request.GetCollectionID())
	if err != nil {
		return nil, err
	}
	ids, err := findPartitionIDs(collection, request.GetPartitionNames())
	if err != nil {
		return nil, err
	}
	response := &milvuspb.ShowPartitionsResponse{Status: newSuccess()}
	//nolint:staticcheck // The Java SDK sends it.
	releasedIDs, onlyLoaded := listReleasedPartitionIDs(collection), request.GetType() == milvuspb.ShowType_InMemory
	for _, partition := range listPartitions(collection) {
		if len(ids) > 0 && !slices.Contains(ids, partition.GetId()) {
			continue
		}
		var loadPercent int64
		if checkNotReleased(collection) == nil && !slices.Contains(releasedIDs, partition.GetId()) {
			loadPercent = getLoadPercent(collection)
		} else if onlyLoaded && len(ids) == 0 {
			continue
		}
		//nolint:staticcheck // The Java SDK waits for a load with it.
		response.InMemoryPercentages = append(response.InMemoryPercentages, loadPercent)
		response.PartitionNames = append(response.PartitionNames, partition.GetName())
		response.PartitionIDs = append(response.PartitionIDs, int64(partition.GetId()<<32)+getCollectionID(collection))
		response.CreatedTimestamps = append(response.CreatedTimestamps, makeTimestamp(partition.GetCreatedUnixMs()))
		response.CreatedUtcTimestamps = append(response.CreatedUtcTimestamps, uint64(partition.GetCreatedUnixMs()))
	}
	return response, nil
}

// GetPartitionStatistics returns the exact number of live rows in a partition.
func (s *Server) GetPartitionStatistics(
	ctx context.Context, request *milvuspb.GetPartitionStatisticsRequest,
) (*milvuspb.GetPartitionStatisticsResponse, error) {
	return callWithCurrentName(ctx, s, s.countPartitionRows, request)
}

func (s *Server) countPartitionRows(
	ctx context.Context, request *milvuspb.GetPartitionStatisticsRequest,
) (*milvuspb.GetPartitionStatisticsResponse, error) {
	collection, err := s.backend.FindCachedCollection(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	id, err := findPartitionID(collection, request.GetPartitionName())
	if err != nil {
		return nil, err
	}
	statistics, err := s.computeStatistics(ctx, collection, matchPartitions(collection, []uint64{id}))
	if err != nil {
		return nil, err
	}
	return &milvuspb.GetPartitionStatisticsResponse{Status: newSuccess(), Stats: statistics}, nil
}

func listReleasedPartitionIDs(collection *Collection) []uint64 {
	encoded := getAttribute(collection, releasedPartitionsKey)
	if encoded == nil {
		return nil
	}
	var ids []uint64
	_ = json.Unmarshal(encoded, &ids) // Only planLoadedPartitions writes it.
	return ids
}

// LoadPartitions makes reads cover the partitions, beside those that are loaded.
func (s *Server) LoadPartitions(
	ctx context.Context, request *milvuspb.LoadPartitionsRequest,
) (*commonpb.Status, error) {
	if err := checkResourceGroups(request.GetResourceGroups()); err != nil {
		return nil, err
	}
	return toStatus(s.alterIfUnchanged(ctx, request.GetCollectionName(),
		func(collection *Collection) (*seguepb.AlterCollectionRequest, error) {
			ids, err := findRequiredPartitionIDs(collection, request.GetPartitionNames())
			if checkNotReleased(collection) == nil {
				ids = append(ids, listOtherPartitionIDs(collection, listReleasedPartitionIDs(collection))...)
			}
			change := planLoadedPartitions(collection, ids)
			change.ReplicaCount = decodeReplicaCount(collection, request.GetReplicaNumber())
			return change, err
		}))
}

// ReleasePartitions makes reads omit the partitions until their next load.
func (s *Server) ReleasePartitions(
	ctx context.Context, request *milvuspb.ReleasePartitionsRequest,
) (*commonpb.Status, error) {
	return toStatus(s.alterIfUnchanged(ctx, request.GetCollectionName(),
		func(collection *Collection) (*seguepb.AlterCollectionRequest, error) {
			ids, err := findRequiredPartitionIDs(collection, request.GetPartitionNames())
			var loadedIDs []uint64
			if checkNotReleased(collection) == nil {
				loadedIDs = listOtherPartitionIDs(collection, append(ids, listReleasedPartitionIDs(collection)...))
			}
			return planLoadedPartitions(collection, loadedIDs), err
		}))
}

func findRequiredPartitionIDs(collection *Collection, names []string) ([]uint64, error) {
	ids, err := findPartitionIDs(collection, names)
	if err == nil && len(ids) == 0 {
		err = newInvalidError("partition_names is empty")
	}
	return ids, err
}

// planLoadedPartitions returns the change after which exactly the partitions with ids are loaded.
func planLoadedPartitions(collection *Collection, ids []uint64) *seguepb.AlterCollectionRequest {
	attributes := map[string][]byte{loadStateKey: []byte(loadedValue), releasedPartitionsKey: nil}
	if releasedIDs := listOtherPartitionIDs(collection, ids); len(ids) == 0 {
		attributes[loadStateKey] = []byte(releasedValue)
	} else if len(releasedIDs) > 0 {
		attributes[releasedPartitionsKey], _ = json.Marshal(releasedIDs) // Integers always encode.
	}
	return &seguepb.AlterCollectionRequest{Attributes: attributes}
}
