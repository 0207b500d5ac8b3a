package milvusapi

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// hashName returns a positive numeric ID for a name. It has 53 bits, so JavaScript holds it exactly.
func hashName(name string) int64 { return int64(xxhash.Sum64String(name)>>11 | 1) }

func listSegmentIDs(state *seguepb.CollectionState) []int64 {
	var ids []int64
	for _, segment := range state.GetSegments() {
		ids = append(ids, hashName(segment.GetId()))
	}
	return ids
}

// Flush returns when every write acknowledged before the call is in a segment.
func (s *Server) Flush(ctx context.Context, request *milvuspb.FlushRequest) (*milvuspb.FlushResponse, error) {
	response := &milvuspb.FlushResponse{
		Status:          newSuccess(),
		DbName:          catalog.FormatDatabaseName(getDatabase(ctx)),
		CollFlushTs:     map[string]uint64{},
		CollSealTimes:   map[string]int64{},
		CollSegIDs:      map[string]*schemapb.LongArray{},
		FlushCollSegIDs: map[string]*schemapb.LongArray{},
	}
	for _, name := range request.GetCollectionNames() {
		collection, err := s.backend.FindCollection(ctx, name)
		if err != nil {
			return nil, err
		}
		timestamp := getCurrentTimestamp()
		state, err := s.backend.FlushCollection(ctx, collection.GetCollection().GetId())
		if err != nil {
			return nil, err
		}
		name = getLocalName(ctx, name)
		response.CollSegIDs[name] = &schemapb.LongArray{Data: listSegmentIDs(state)}
		response.FlushCollSegIDs[name] = response.CollSegIDs[name]
		response.CollFlushTs[name] = timestamp
		response.CollSealTimes[name] = int64(timestamp>>logicalBits) / 1000
	}
	return response, nil
}

// GetFlushState always reports completion, because Flush is synchronous.
func (s *Server) GetFlushState(
	context.Context,
	*milvuspb.GetFlushStateRequest,
) (*milvuspb.GetFlushStateResponse, error) {
	return &milvuspb.GetFlushStateResponse{Status: newSuccess(), Flushed: true}, nil
}

// GetPersistentSegmentInfo lists the segments of a collection.
func (s *Server) GetPersistentSegmentInfo(
	ctx context.Context,
	request *milvuspb.GetPersistentSegmentInfoRequest,
) (*milvuspb.GetPersistentSegmentInfoResponse, error) {
	collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	state, err := s.backend.GetCollectionState(ctx, collection.GetCollection().GetId())
	if err != nil {
		return nil, err
	}
	response := &milvuspb.GetPersistentSegmentInfoResponse{Status: newSuccess()}
	for _, segment := range state.GetSegments() {
		info := &milvuspb.PersistentSegmentInfo{
			SegmentID: hashName(
				segment.GetId(),
			),
			CollectionID: getCollectionID(collection),
			PartitionID:  getCollectionID(collection),
			NumRows: int64(
				segment.GetRowCount(),
			),
			State:    commonpb.SegmentState_Flushed,
			Level:    commonpb.SegmentLevel_L1,
			IsSorted: true,
		}
		if files := segment.GetFiles(); len(files) > 0 {
			info.StorageVersion = int64(files[0].GetVersion())
		}
		response.Infos = append(response.Infos, info)
	}
	return response, nil
}

// GetQuerySegmentInfo lists the segments of a collection, all of which query nodes hold.
func (s *Server) GetQuerySegmentInfo(
	ctx context.Context,
	request *milvuspb.GetQuerySegmentInfoRequest,
) (*milvuspb.GetQuerySegmentInfoResponse, error) {
	stored, err := s.GetPersistentSegmentInfo(
		ctx,
		&milvuspb.GetPersistentSegmentInfoRequest{CollectionName: request.GetCollectionName()},
	)
	if err != nil {
		return nil, err
	}
	response := &milvuspb.GetQuerySegmentInfoResponse{Status: newSuccess()}
	for _, info := range stored.Infos {
		response.Infos = append(response.Infos, &milvuspb.QuerySegmentInfo{
			SegmentID:      info.SegmentID,
			CollectionID:   info.CollectionID,
			PartitionID:    info.PartitionID,
			NumRows:        info.NumRows,
			State:          commonpb.SegmentState_Sealed,
			Level:          info.Level,
			IsSorted:       true,
			StorageVersion: info.StorageVersion,
		})
	}
	return response, nil
}

// ManualCompaction requests a merge of each shard. The compaction ID is the collection ID.
func (s *Server) ManualCompaction(
	ctx context.Context,
	request *milvuspb.ManualCompactionRequest,
) (*milvuspb.ManualCompactionResponse, error) {
	collection, err := s.findByNameOrID(ctx, request.GetCollectionName(), request.GetCollectionID())
	if err != nil {
		return nil, err
	}
	if _, err := s.backend.CompactCollection(ctx, collection.GetCollection().GetId()); err != nil {
		return nil, err
	}
	return &milvuspb.ManualCompactionResponse{
		Status:              newSuccess(),
		CompactionID:        getCollectionID(collection),
		CompactionPlanCount: 1,
	}, nil
}

// GetCompactionStateWithPlans reports one plan, whose sources are the current segments.
func (s *Server) GetCompactionStateWithPlans(
	ctx context.Context,
	request *milvuspb.GetCompactionPlansRequest,
) (*milvuspb.GetCompactionPlansResponse, error) {
	collection, err := s.findByNameOrID(ctx, "", request.GetCompactionID())
	if err != nil {
		return nil, err
	}
	state, err := s.backend.GetCollectionState(ctx, collection.GetCollection().GetId())
	if err != nil {
		return nil, err
	}
	response := &milvuspb.GetCompactionPlansResponse{Status: newSuccess(), State: commonpb.CompactionState_Completed}
	if state.GetCompacting() {
		response.State = commonpb.CompactionState_Executing
	}
	if ids := listSegmentIDs(state); len(ids) > 0 {
		response.MergeInfos = []*milvuspb.CompactionMergeInfo{{Sources: ids, Target: ids[0]}}
	}
	return response, nil
}

// GetCompactionState reports whether the collection still has compactions to run.
func (s *Server) GetCompactionState(
	ctx context.Context,
	request *milvuspb.GetCompactionStateRequest,
) (*milvuspb.GetCompactionStateResponse, error) {
	plans, err := s.GetCompactionStateWithPlans(
		ctx,
		&milvuspb.GetCompactionPlansRequest{CompactionID: request.GetCompactionID()},
	)
	if err != nil {
		return nil, err
	}
	if plans.State == commonpb.CompactionState_Executing {
		return &milvuspb.GetCompactionStateResponse{Status: newSuccess(), State: plans.State, ExecutingPlanNo: 1}, nil
	}
	return &milvuspb.GetCompactionStateResponse{Status: newSuccess(), State: plans.State, CompletedPlanNo: 1}, nil
}
