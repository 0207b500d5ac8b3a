package bulk

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// partitionedService has every row in the last of its partitions. Its first query replaces names with laterNames.
type partitionedService struct {
	*memoryService
	partitionMutex    sync.Mutex
	names, laterNames []string
	// releasedName is omitted by a query without names, and refused by one that names it.
	releasedName string
}

func (s *partitionedService) getNames() []string {
	s.partitionMutex.Lock()
	defer s.partitionMutex.Unlock()
	return s.names
}

func (s *partitionedService) DescribeCollection(
	ctx context.Context, request *milvuspb.DescribeCollectionRequest, _ ...grpc.CallOption,
) (*milvuspb.DescribeCollectionResponse, error) {
	response, err := s.memoryService.DescribeCollection(ctx, request)
	response.NumPartitions = int64(len(s.getNames()))
	return response, err
}

func (s *partitionedService) ShowPartitions(
	context.Context, *milvuspb.ShowPartitionsRequest, ...grpc.CallOption,
) (*milvuspb.ShowPartitionsResponse, error) {
	response := &milvuspb.ShowPartitionsResponse{PartitionNames: s.getNames()}
	for _, name := range response.GetPartitionNames() {
		response.PartitionIDs = append(response.PartitionIDs, int64(name[0]))
	}
	return response, nil
}

func (s *partitionedService) Query(
	ctx context.Context, request *milvuspb.QueryRequest, _ ...grpc.CallOption,
) (*milvuspb.QueryResults, error) {
	s.partitionMutex.Lock()
	s.names = s.laterNames
	s.partitionMutex.Unlock()
	named, last := request.GetPartitionNames(), s.laterNames[len(s.laterNames)-1]
	switch {
	case slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(s.laterNames, name) }):
		return &milvuspb.QueryResults{Status: newRefusal(milvusapi.ErrPartitionNotFound)}, nil
	case slices.Contains(named, s.releasedName):
		return &milvuspb.QueryResults{Status: newRefusal(milvusapi.ErrCollectionNotLoaded)}, nil
	case slices.Contains(named, last) || len(named) == 0 && last != s.releasedName:
		return s.memoryService.Query(ctx, request)
	}
	return &milvuspb.QueryResults{}, nil
}

func TestExportHasTheRowsThatMoveIntoANewPartition(t *testing.T) {
	rows := &memoryService{}
	require.NoError(t, rows.importFile(t, writeInput(t, "rows.jsonl", twoRows)))
	for _, service := range []*partitionedService{
		{names: []string{"_default", "monday"}, laterNames: []string{"_default", "monday", "tuesday"}},
		{names: []string{"_default", "monday"}, laterNames: []string{"_default", "tuesday"}},
		{names: []string{"_default"}, laterNames: []string{"_default", "tuesday"}, releasedName: "tuesday"},
	} {
		service.memoryService = rows
		path := filepath.Join(t.TempDir(), "rows.jsonl")
		if _, err := Export(
			t.Context(),
			service,
			ExportOptions{Collection: "items", Path: path},
		); service.releasedName != "" {
			require.True(t, isRefusal(err, milvusapi.ErrCollectionNotLoaded), "%v", err)
		} else {
			require.NoError(t, err)
			expected := strings.ReplaceAll(twoRows, "}\n", `,"$partition":"tuesday"}`+"\n")
			require.Equal(t, expected, bulktest.ReadFile(t, path))
		}
	}
}

func TestImportRepeatsOnlyARefusedWriteAfterTheResendWindow(t *testing.T) {
	for message, isRefused := range map[string]bool{
		"the connection broke": false, milvusapi.NewError(milvusapi.ErrUnavailable, "backpressure").Error(): true,
	} {
		bubble.RunTest(t, func(t *testing.T) {
			start := time.Now()
			service := &memoryService{injectFault: func() error {
				if time.Since(start) < wal.ResendWindow {
					return status.Error(codes.Unavailable, message)
				}
				return nil
			}}
			err := service.importWithOptions(
				t,
				ImportOptions{RetryTimeout: time.Hour},
				writeInput(t, "rows.jsonl", twoRows),
			)
			if isRefused {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "later resend")
				require.Empty(t, service.rowsByKey)
			}
		})
	}
}

// alteredService adds the field "tier" after the first description. It takes one call at a time.
type alteredService struct {
	*memoryService
	laterID, descriptionCount int64
}

var addedField = &schemapb.FieldSchema{Name: "tier", DataType: schemapb.DataType_Int64, Nullable: true}

func (s *alteredService) DescribeCollection(
	ctx context.Context, request *milvuspb.DescribeCollectionRequest, _ ...grpc.CallOption,
) (*milvuspb.DescribeCollectionResponse, error) {
	response, err := s.memoryService.DescribeCollection(ctx, request)
	if s.descriptionCount++; s.descriptionCount > 1 {
		response = proto.CloneOf(response)
		response.CollectionID, response.UpdateTimestamp = s.laterID, 1
		response.Schema.Fields = append(response.Schema.Fields, addedField)
	}
	return response, err
}

func (s *alteredService) Upsert(
	ctx context.Context, request *milvuspb.UpsertRequest, _ ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	if request.GetSchemaTimestamp() != 1 {
		return &milvuspb.MutationResult{Status: newRefusal(milvusapi.ErrSchemaMismatch)}, nil
	}
	return s.memoryService.Upsert(ctx, request)
}

func (s *alteredService) Query(
	ctx context.Context, request *milvuspb.QueryRequest, _ ...grpc.CallOption,
) (*milvuspb.QueryResults, error) {
	response, err := s.memoryService.Query(ctx, request)
	response.FieldsData = append(response.FieldsData, &schemapb.FieldData{FieldName: addedField.GetName()})
	return response, err
}

func TestImportContinuesAfterAnAddedFieldThatItsRowsLack(t *testing.T) {
	for _, test := range []struct {
		text, expectedError string
		firstKey            *int64
		laterID             int64
	}{
		{text: `{"id":3,"vector":[1,2],"size":1}`},
		{text: `{"vector":[-3,4]}` + "\n" + `{"vector":[1,2]}`, firstKey: new(int64(2))},
		{text: `{"id":3,"vector":[1,2],"tier":1}`, expectedError: "has become a field"},
		{text: `{"id":3,"vector":[1,2]}`, laterID: 7, expectedError: "schema mismatch"},
	} {
		service := &alteredService{memoryService: &memoryService{}, laterID: test.laterID}
		require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", twoRows)))
		_, err := Import(t.Context(), service, ImportOptions{
			Collection:  "items",
			Paths:       []string{writeInput(t, "rows.jsonl", test.text)},
			FirstKey:    test.firstKey,
			Parallelism: 1,
		})
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			require.Len(t, service.rowsByKey, 2)
		} else {
			require.NoError(t, err)
			require.Len(t, service.rowsByKey, 3)
		}
	}
}
