package bulk

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// partitionRowService has the partition of each integer key. A key without one is deleted.
type partitionRowService struct {
	*memoryService
	partitionMutex sync.Mutex
	names          []string
	namesByKey     map[int64]string
	upsertCount    int
	// onQuery, if set, runs after each query, with partitionMutex held.
	onQuery func(request *milvuspb.QueryRequest)
}

func newPartitionRowService(names ...string) *partitionRowService {
	return &partitionRowService{
		memoryService: &memoryService{}, names: append([]string{"_default"}, names...), namesByKey: map[int64]string{},
	}
}

func (s *partitionRowService) getNames() []string {
	s.partitionMutex.Lock()
	defer s.partitionMutex.Unlock()
	return s.names
}

func (s *partitionRowService) DescribeCollection(
	ctx context.Context, request *milvuspb.DescribeCollectionRequest, _ ...grpc.CallOption,
) (*milvuspb.DescribeCollectionResponse, error) {
	return (&partitionedService{memoryService: s.memoryService, names: s.getNames()}).DescribeCollection(ctx, request)
}

func (s *partitionRowService) ShowPartitions(
	ctx context.Context, request *milvuspb.ShowPartitionsRequest, _ ...grpc.CallOption,
) (*milvuspb.ShowPartitionsResponse, error) {
	return (&partitionedService{names: s.getNames()}).ShowPartitions(ctx, request)
}

func (s *partitionRowService) HasPartition(
	_ context.Context, request *milvuspb.HasPartitionRequest, _ ...grpc.CallOption,
) (*milvuspb.BoolResponse, error) {
	return &milvuspb.BoolResponse{Value: slices.Contains(s.getNames(), request.GetPartitionName())}, nil
}

func (s *partitionRowService) CreatePartition(
	_ context.Context, request *milvuspb.CreatePartitionRequest, _ ...grpc.CallOption,
) (*commonpb.Status, error) {
	s.partitionMutex.Lock()
	defer s.partitionMutex.Unlock()
	s.names = append(s.names, request.GetPartitionName())
	return nil, nil
}

func listIntegerKeys(fieldsData []*schemapb.FieldData) []int64 {
	index := slices.IndexFunc(fieldsData, func(data *schemapb.FieldData) bool { return data.GetFieldName() == "id" })
	return fieldsData[index].GetScalars().GetLongData().GetData()
}

func (s *partitionRowService) Upsert(
	ctx context.Context, request *milvuspb.UpsertRequest, _ ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	s.partitionMutex.Lock()
	defer s.partitionMutex.Unlock()
	name := cmp.Or(request.GetPartitionName(), "_default")
	if s.upsertCount++; !slices.Contains(s.names, name) {
		return &milvuspb.MutationResult{Status: newRefusal(milvusapi.ErrPartitionNotFound)}, nil
	}
	for _, key := range listIntegerKeys(request.GetFieldsData()) {
		s.namesByKey[key] = name
	}
	return s.memoryService.Upsert(ctx, request)
}

func (s *partitionRowService) Query(
	ctx context.Context, request *milvuspb.QueryRequest, _ ...grpc.CallOption,
) (*milvuspb.QueryResults, error) {
	s.partitionMutex.Lock()
	defer s.partitionMutex.Unlock()
	listed, keys := request.GetExprTemplateValues()["listed"], &schemapb.LongArray{}
	for key, name := range s.namesByKey {
		if (len(request.GetPartitionNames()) == 0 || slices.Contains(request.GetPartitionNames(), name)) &&
			(listed == nil || slices.Contains(listed.GetArrayVal().GetLongData().GetData(), key)) {
			keys.Data = append(keys.Data, key)
		}
	}
	restricted := proto.CloneOf(request)
	if restricted.ExprTemplateValues == nil {
		restricted.ExprTemplateValues = map[string]*schemapb.TemplateValue{}
	}
	restricted.ExprTemplateValues["listed"] = &schemapb.TemplateValue{Val: &schemapb.TemplateValue_ArrayVal{
		ArrayVal: &schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_LongData{LongData: keys}},
	}}
	if s.onQuery != nil {
		defer s.onQuery(request)
	}
	return s.memoryService.Query(ctx, restricted)
}

// newFilledPartitions returns rowCount rows in three partitions, and an empty partition.
func newFilledPartitions(t *testing.T, rowCount int64) *partitionRowService {
	service, text := newPartitionRowService("monday", "tuesday", "empty"), ""
	for key := range rowCount {
		service.namesByKey[key] = service.names[key%3]
		text += fmt.Sprintf(`{"id":%d,"vector":[%[1]d.5],"size":%[1]d}`+"\n", key)
	}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", text)))
	return service
}

func exportPartitions(t *testing.T, service milvuspb.MilvusServiceClient, name string) (path string, err error) {
	path = filepath.Join(t.TempDir(), name)
	_, err = Export(t.Context(), service, ExportOptions{Collection: "items", Path: path})
	return path, err
}

func TestExportAndImportKeepPartitions(t *testing.T) {
	original := newFilledPartitions(t, 300)
	for _, name := range []string{"rows.parquet", "rows.jsonl"} {
		path, err := exportPartitions(t, original, name)
		require.NoError(t, err)
		importFile := func(service *partitionRowService, partition string, shouldCreate bool) error {
			_, err := Import(t.Context(), service, ImportOptions{
				Collection: "items",
				Paths:      []string{path},
				Partition:  partition,
				Create:     shouldCreate,
				chunkBytes: 2000,
			})
			return err
		}
		copied := newPartitionRowService()
		require.NoError(t, importFile(copied, "", true))
		require.Equal(t, original.names, copied.names)
		require.Equal(t, original.namesByKey, copied.namesByKey)
		require.Equal(t, original.exportText(t), copied.exportText(t))

		merged := newPartitionRowService()
		require.NoError(t, importFile(merged, "_default", true))
		require.Equal(t, original.exportText(t), merged.exportText(t))
		clear(merged.namesByKey)
		require.ErrorContains(t, importFile(merged, "", false), "--ignore '$partition'")
		require.Empty(t, merged.namesByKey)
	}
}

func TestExportFollowsARowIntoAPartitionThatItHasRead(t *testing.T) {
	service := newFilledPartitions(t, 3)
	service.onQuery = func(request *milvuspb.QueryRequest) {
		if slices.Equal(request.GetPartitionNames(), []string{"_default"}) {
			service.namesByKey = map[int64]string{0: "tuesday", 2: "_default"}
		}
	}
	path, err := exportPartitions(t, service, "rows.jsonl")
	require.NoError(t, err)
	require.Equal(t, `{"id":0,"vector":[0.5],"size":0,"$partition":"_default"}
{"id":2,"vector":[2.5],"size":2,"$partition":"_default"}
`, bulktest.ReadFile(t, path))
}

func TestExportContinuesAfterAPageWhoseRowsWereDeleted(t *testing.T) {
	service := newFilledPartitions(t, 200)
	service.onQuery = func(request *milvuspb.QueryRequest) {
		// This is the first query that the service answers with the keys of a page.
		if request.GetQueryParams()[0].GetValue() == "32" {
			for key := range int64(32) {
				delete(service.namesByKey, key)
			}
		}
	}
	path, err := exportPartitions(t, service, "rows.jsonl")
	require.NoError(t, err)
	require.Equal(t, 200-32, strings.Count(bulktest.ReadFile(t, path), "\n"))
}

func TestExportStartsAgainAfterTheFirstNamedPartition(t *testing.T) {
	service := newFilledPartitions(t, 1)
	service.names = service.names[:1]
	service.onQuery = func(*milvuspb.QueryRequest) {
		service.names, service.namesByKey[0] = []string{"_default", "monday"}, "monday"
	}
	path, err := exportPartitions(t, service, "rows.jsonl")
	require.NoError(t, err)
	require.JSONEq(t, `{"id":0,"vector":[0.5],"size":0,"$partition":"monday"}`, bulktest.ReadFile(t, path))
}

func TestLastRowOfAKeySelectsItsPartition(t *testing.T) {
	exported, err := exportPartitions(t, newFilledPartitions(t, 1), "rows.jsonl")
	require.NoError(t, err)
	path := writeInput(t, "rows.jsonl", `{"id":0,"vector":[1],"$partition":"tuesday"}
{"id":0,"vector":[2],"$partition":"later"}`)
	require.NoError(t, os.Rename(exported+definitionSuffix, path+definitionSuffix))
	service := newPartitionRowService()
	_, err = Import(t.Context(), service, ImportOptions{Collection: "items", Paths: []string{path}, Create: true})
	require.NoError(t, err)
	require.Equal(t, map[int64]string{0: "later"}, service.namesByKey)
	require.JSONEq(t, `{"id":0,"vector":[2.0]}`, service.exportText(t))
}

func TestFileWithoutADefinitionKeepsItsPartitions(t *testing.T) {
	for name, text := range map[string]string{
		"rows.jsonl": `{"id":0,"vector":[1]}` + "\n" + `{"id":1,"vector":[1],"$partition":"monday"}`,
		"rows.csv":   "id,vector,$partition\n0,[1],\n1,[1],monday\n",
	} {
		service := newPartitionRowService()
		options := ImportOptions{Collection: "items", Paths: []string{writeInput(t, name, text)}, Create: true}
		_, err := Import(t.Context(), service, options)
		require.NoError(t, err, name)
		require.Equal(t, map[int64]string{0: "_default", 1: "monday"}, service.namesByKey, name)
		require.NotContains(t, service.exportText(t), "$partition", name)
	}
}

func TestDynamicKeyWithTheNameOfThePartitionColumnStaysOrIsRefused(t *testing.T) {
	service := newPartitionRowService()
	text := `{"id":0,"vector":[1.0],"$meta":{"$partition":"text"}}`
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", text)))
	service.namesByKey[0] = "_default"
	for _, name := range []string{"rows.jsonl", "rows.parquet"} {
		path, err := exportPartitions(t, service, name)
		require.NoError(t, err)
		copied := newPartitionRowService()
		_, err = Import(t.Context(), copied, ImportOptions{Collection: "items", Paths: []string{path}, Create: true})
		require.NoError(t, err)
		require.Equal(t, service.namesByKey, copied.namesByKey)
		require.Equal(t, service.exportText(t), copied.exportText(t))
		service.names = []string{"_default", "monday"}
	}
	_, err := exportPartitions(t, service, "rows.jsonl")
	require.ErrorContains(t, err, "export Parquet")
}

func TestInterleavedPartitionsShareRequestsAcrossChunks(t *testing.T) {
	const partitionCount, rowCount = 20, 1000
	text, expected := "", map[int64]string{}
	for key := range int64(rowCount) {
		expected[key] = fmt.Sprint("p", key%partitionCount)
		text += fmt.Sprintf(`{"id":%d,"vector":[1],"$partition":%q}`+"\n", key, expected[key])
	}
	service := newPartitionRowService()
	// A chunk has about 50 rows.
	importedCount, err := Import(t.Context(), service, ImportOptions{
		Collection: "items", Paths: []string{writeInput(t, "rows.jsonl", text)}, Create: true, chunkBytes: 1000,
	})
	require.NoError(t, err)
	require.EqualValues(t, rowCount, importedCount)
	require.Equal(t, expected, service.namesByKey)
	require.LessOrEqual(t, service.upsertCount, 2*partitionCount)
}

func TestRenamedColumnOfAnExportSelectsThePartitions(t *testing.T) {
	original := newPartitionRowService()
	original.namesByKey[1] = "_default"
	require.NoError(t, original.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1],"region":"north"}`)))
	path, err := exportPartitions(t, original, "rows.jsonl")
	require.NoError(t, err)

	target := newPartitionRowService()
	_, err = Import(t.Context(), target, ImportOptions{
		Collection: "items", Paths: []string{path}, Create: true, Renames: map[string]string{"region": "$partition"},
	})
	require.NoError(t, err)
	require.Equal(t, map[int64]string{1: "north"}, target.namesByKey)
}

func TestImportSendsNoRowAfterOneOfAnAbsentPartition(t *testing.T) {
	service := newPartitionRowService("monday")
	require.NoError(t, service.importFile(t, writeInput(t, "first.jsonl", `{"id":1,"vector":[1]}`)))
	_, err := Import(
		t.Context(),
		service,
		ImportOptions{Collection: "items", Paths: []string{writeInput(t, "rows.jsonl",
			`{"id":1,"vector":[1]}
		{"id":2,"vector":[2],"$partition":"sunday"}
		{"id":3,"vector":[3],"$partition":"monday"}`)}},
	)
	require.ErrorContains(t, err, `row 2: the partition "sunday"`)
	require.NotContains(t, service.namesByKey, int64(3))
}
