package bulk

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// memoryService holds one collection.
type memoryService struct {
	milvuspb.MilvusServiceClient
	// injectFault, if set, runs before each upsert and query.
	injectFault func() error

	mutex        sync.Mutex
	milvusSchema *schemapb.CollectionSchema
	schema       *seguepb.Schema
	rows         column.Batch
	rowsByKey    map[string]uint32
	shardCount   int32
	indexes      []*milvuspb.IndexDescription
}

func newRefusal(class error) *commonpb.Status {
	return &commonpb.Status{Code: milvusapi.GetErrorCodes(class).Code, Reason: class.Error()}
}

func (s *memoryService) DescribeCollection(
	context.Context,
	*milvuspb.DescribeCollectionRequest,
	...grpc.CallOption,
) (*milvuspb.DescribeCollectionResponse, error) {
	if s.schema == nil {
		return &milvuspb.DescribeCollectionResponse{Status: newRefusal(milvusapi.ErrCollectionNotFound)}, nil
	}
	return &milvuspb.DescribeCollectionResponse{Schema: s.milvusSchema, ShardsNum: s.shardCount}, nil
}

func (s *memoryService) CreateCollection(
	_ context.Context,
	request *milvuspb.CreateCollectionRequest,
	_ ...grpc.CallOption,
) (_ *commonpb.Status, err error) {
	if s.schema != nil {
		return newRefusal(milvusapi.ErrAlreadyExists), nil
	}
	s.shardCount = request.GetShardsNum()
	s.milvusSchema, s.rowsByKey = &schemapb.CollectionSchema{}, map[string]uint32{}
	if err := proto.Unmarshal(request.GetSchema(), s.milvusSchema); err != nil {
		return nil, err
	}
	if s.schema, err = milvusapi.DecodeSchema(s.milvusSchema); err == nil {
		s.rows = schema.NewBatch(s.schema)
	}
	return nil, err
}

func (s *memoryService) CreateIndex(
	_ context.Context,
	request *milvuspb.CreateIndexRequest,
	_ ...grpc.CallOption,
) (*commonpb.Status, error) {
	s.indexes = append(
		s.indexes,
		&milvuspb.IndexDescription{FieldName: request.GetFieldName(), Params: request.GetExtraParams()},
	)
	return nil, nil
}

func (s *memoryService) DescribeIndex(
	context.Context,
	*milvuspb.DescribeIndexRequest,
	...grpc.CallOption,
) (*milvuspb.DescribeIndexResponse, error) {
	return &milvuspb.DescribeIndexResponse{IndexDescriptions: s.indexes}, nil
}

func (*memoryService) GetCollectionStatistics(
	context.Context,
	*milvuspb.GetCollectionStatisticsRequest,
	...grpc.CallOption,
) (*milvuspb.GetCollectionStatisticsResponse, error) {
	return nil, nil
}

func (s *memoryService) checkFault() error {
	if s.injectFault == nil {
		return nil
	}
	return s.injectFault()
}

func (s *memoryService) Upsert(
	ctx context.Context,
	request *milvuspb.UpsertRequest,
	_ ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	if err := s.checkFault(); err != nil {
		return nil, err
	}
	rows, err := milvusapi.ConvertRows(s.schema, request.GetFieldsData(), int(request.GetNumRows()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if headers, _ := metadata.FromOutgoingContext(ctx); len(headers.Get(milvusapi.KeepStoredRowsHeader)) > 0 {
		for row := range rows.Len() {
			stored, isStored := s.rowsByKey[string(rows.Keys().Bytes(row))]
			if isStored && !hasEqualValues(s.rows, int(stored), rows, row) {
				return &milvuspb.MutationResult{Status: newRefusal(milvusapi.ErrKeyHoldsOtherValues)}, nil
			}
		}
	}
	for row := range rows.Len() {
		s.rowsByKey[string(rows.Keys().Bytes(row))] = uint32(s.rows.Len())
		for index := range rows {
			s.rows[index].AppendRow(&rows[index], row)
		}
	}
	return nil, err
}

func (s *memoryService) Query(
	_ context.Context,
	request *milvuspb.QueryRequest,
	_ ...grpc.CallOption,
) (*milvuspb.QueryResults, error) {
	if err := s.checkFault(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := s.rows.Keys()
	var selected []uint32
	for _, row := range s.rowsByKey {
		key, matches := getKey(keys, int(row)), true
		for name, bound := range request.GetExprTemplateValues() {
			order := cmp.Or(
				cmp.Compare(key.GetInt64Val(), bound.GetInt64Val()),
				cmp.Compare(key.GetStringVal(), bound.GetStringVal()),
			)
			isListed := slices.Contains(bound.GetArrayVal().GetLongData().GetData(), key.GetInt64Val()) ||
				slices.Contains(bound.GetArrayVal().GetStringData().GetData(), key.GetStringVal())
			results := map[string]bool{"above": order > 0, "at_most": order <= 0, "listed": isListed}
			matches = matches && results[name]
		}
		if matches {
			selected = append(selected, row)
		}
	}
	slices.SortFunc(
		selected,
		func(left, right uint32) int { return column.CompareKeys(keys, int(left), keys, int(right)) },
	)
	limit, _ := strconv.Atoi(request.GetQueryParams()[0].GetValue())
	offset, _ := strconv.Atoi(request.GetQueryParams()[1].GetValue())
	// A limit far below a page makes an export read the remainder of each range.
	if limit > 100 {
		return &milvuspb.QueryResults{Status: newRefusal(milvusapi.ErrInvalid)}, nil
	}
	selected = selected[min(offset, len(selected)):]
	fieldsData, err := milvusapi.EncodeRows(s.schema, s.rows.Select(selected[:min(limit, len(selected))]))
	return &milvuspb.QueryResults{FieldsData: fieldsData}, err
}

// importFile imports with chunks of a few rows.
func (s *memoryService) importFile(t testing.TB, paths ...string) error {
	return s.importWithOptions(t, ImportOptions{}, paths...)
}

func (s *memoryService) importWithOptions(t testing.TB, options ImportOptions, paths ...string) error {
	options.Collection, options.Paths, options.Create, options.chunkBytes = "items", paths, true, 2000
	_, err := Import(t.Context(), s, options)
	return err
}

func (s *memoryService) exportFile(t testing.TB, name string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	_, err := Export(t.Context(), s, ExportOptions{Collection: "items", Path: path})
	require.NoError(t, err)
	return path
}

func (s *memoryService) exportText(t testing.TB) string {
	return bulktest.ReadFile(t, s.exportFile(t, "rows.jsonl"))
}

func writeInput(t testing.TB, name, text string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}
