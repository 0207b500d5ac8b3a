package milvusapi

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// A call holds at most maxLiveMultiple times its reservation when it reaches the backend. It allocates at most
	// maxAllocatedMultiple times as much, which includes the garbage of growing slices.
	maxLiveMultiple, maxAllocatedMultiple = 3, 16
	// fixedCallBytes covers what does not depend on the request, such as the tables that protobuf builds at first use.
	fixedCallBytes = 512 << 10
	// pairDivisor scales both limits of a pair, whose product would exceed the size of a request.
	pairDivisor = 32
)

// callMemory is the measurement of one call.
type callMemory struct {
	reservedBytes, liveBytes, allocatedBytes int64
	// refusal is empty if the call has succeeded.
	refusal string
}

// meteredBackend answers each read with no hits, and measures the heap at the first read or write of a call.
type meteredBackend struct {
	*memoryBackend
	// stored is the result of each query.
	stored column.Batch
	// observeCall may be nil. skipsLiveBytes saves two garbage collections.
	observeCall    func()
	skipsLiveBytes bool
}

func (b *meteredBackend) FindCollection(_ context.Context, name string) (*Collection, error) {
	if name != b.collection.GetName() {
		return nil, ErrCollectionNotFound
	}
	return b.collection, nil
}

func (b *meteredBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	return b.FindCollection(ctx, name)
}

func (b *meteredBackend) RequireGeneration(context.Context, uint32) error { return nil }

func (b *meteredBackend) finishCall(request any) {
	if b.observeCall != nil {
		b.observeCall()
	}
	runtime.KeepAlive(request)
}

func (b *meteredBackend) makeEmptyRows(fieldIDs []uint32) column.Batch {
	return slices.DeleteFunc(schema.NewBatch(getSchema(b.collection)), func(values column.Column) bool {
		return !slices.Contains(fieldIDs, values.FieldID) &&
			!schema.FindField(getSchema(b.collection), values.FieldID).GetPrimaryKey()
	})
}

func (b *meteredBackend) Search(_ context.Context, _ *Collection, request *SearchRequest) (SearchResult, error) {
	defer b.finishCall(request)
	return SearchResult{
		Rows: b.makeEmptyRows(request.OutputFieldIDs), HitCounts: make([]uint32, request.GetQueryCount()),
	}, nil
}

func (b *meteredBackend) SearchCompound(
	_ context.Context, _ *Collection, request *CompoundRequest,
) (SearchResult, error) {
	defer b.finishCall(request)
	return SearchResult{
		Rows:      b.makeEmptyRows(request.OutputFieldIDs),
		HitCounts: make([]uint32, len(request.Searches)*request.Searches[0].GetQueryCount()),
	}, nil
}

func (b *meteredBackend) Query(_ context.Context, _ *Collection, options ReadOptions) (column.Batch, error) {
	defer b.finishCall(options)
	if b.stored != nil {
		return b.stored, nil
	}
	return b.makeEmptyRows(options.OutputFieldIDs), nil
}

func (b *meteredBackend) Write(ctx context.Context, request *WriteRequest) (result WriteResult, err error) {
	rows := request.Rows
	if request.MergeRows != nil {
		observeCall := b.observeCall
		b.observeCall = nil
		rows, err = request.MergeRows(ctx, request.Rows.Keys())
		b.observeCall = observeCall
	}
	b.finishCall([]any{request, rows})
	return result, err
}

// newMeteredServer returns a collection in which every field but the key and the vector is optional.
func newMeteredServer(t *testing.T, dimension int) (*Server, *meteredBackend) {
	text := makePairs("max_length", "65535", "enable_analyzer", "true", "enable_match", "true")
	emptyText := &schemapb.ValueField{Data: &schemapb.ValueField_StringData{}}
	backend := &meteredBackend{memoryBackend: &memoryBackend{}}
	server := NewServer(backend)
	_, err := server.CreateCollection(t.Context(), makeCreation(t, &schemapb.CollectionSchema{
		EnableDynamicField: true,
		Fields: []*schemapb.FieldSchema{
			{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
			{
				Name: "vector", DataType: schemapb.DataType_FloatVector,
				TypeParams: makePairs("dim", strconv.Itoa(dimension)),
			},
			{Name: "text", DataType: schemapb.DataType_VarChar, TypeParams: text, DefaultValue: emptyText},
			{Name: "keywords", DataType: schemapb.DataType_SparseFloatVector},
			{Name: "details", DataType: schemapb.DataType_JSON, Nullable: true},
			{
				Name: "sizes", DataType: schemapb.DataType_Array, ElementType: schemapb.DataType_Bool, Nullable: true,
				TypeParams: makePairs("max_capacity", strconv.Itoa(maxArrayCapacity)),
			},
		},
		Functions: []*schemapb.FunctionSchema{{
			Name: "bm25", Type: schemapb.FunctionType_BM25,
			InputFieldNames: []string{"text"}, OutputFieldNames: []string{"keywords"},
		}},
	}))
	require.NoError(t, err)
	return server, backend
}

func readHeap(collectsGarbage bool) (statistics runtime.MemStats) {
	if collectsGarbage {
		runtime.GC()
	}
	runtime.ReadMemStats(&statistics)
	return statistics
}

// measureCall admits, decodes and runs a request as the transport does.
func measureCall(t *testing.T, server *Server, method string, request proto.Message) (measured callMemory) {
	methods := milvuspb.MilvusService_ServiceDesc.Methods
	handle := methods[slices.IndexFunc(methods, func(m grpc.MethodDesc) bool { return m.MethodName == method })].Handler
	encoded, budget := encodeMessage(t, request), NewMemoryBudget(1<<40)
	admitted, err := budget.reserveMessage(nil, len(encoded), false)
	require.NoError(t, err)
	reservation := admitted.(*messageReservation)
	defer reservation.Release()

	backend := server.backend.(*meteredBackend)
	before := readHeap(!backend.skipsLiveBytes)
	backend.observeCall = func() {
		if measured.liveBytes == 0 && !backend.skipsLiveBytes {
			measured.liveBytes = int64(readHeap(true).HeapAlloc) - int64(before.HeapAlloc)
		}
	}
	decode := func(message any) error { return reservation.DecodeMessage(encoded, message.(proto.Message)) }
	response, err := func() (_ any, err error) {
		// The backend lacks most catalog calls.
		defer func() {
			if recover() != nil {
				err = ErrUnsupported
			}
		}()
		ctx := WithReservation(t.Context(), &reservation.Reservation)
		return handle(server, ctx, decode, callInterceptor{}.interceptCall)
	}()
	measured.allocatedBytes = int64(readHeap(false).TotalAlloc - before.TotalAlloc)
	measured.reservedBytes = budget.GetUsedBytes()
	runtime.KeepAlive(request)
	switch typed := response.(type) {
	case *commonpb.Status:
		measured.refusal = typed.GetReason()
	case interface{ GetStatus() *commonpb.Status }:
		measured.refusal = typed.GetStatus().GetReason()
	}
	if err != nil {
		measured.refusal = err.Error()
	}
	return measured
}

func (m callMemory) checkMultiples(t *testing.T, name string) {
	t.Helper()
	assert.LessOrEqual(t, m.liveBytes, maxLiveMultiple*m.reservedBytes+fixedCallBytes, "%s: live bytes", name)
	assert.LessOrEqual(t, m.allocatedBytes, maxAllocatedMultiple*m.reservedBytes+fixedCallBytes,
		"%s: allocated bytes", name)
	assert.Less(t, len(m.refusal), 2<<10, "%s: length of the error", name)
}

func joinNumbered(count int, prefix, separator string) string {
	var text []byte
	for index := range count {
		if index > 0 {
			text = append(text, separator...)
		}
		text = strconv.AppendInt(append(text, prefix...), int64(index), 36)
	}
	return string(text)
}

func setQueries(t *testing.T, search *milvuspb.SearchRequest, kind commonpb.PlaceholderType, values [][]byte) {
	group := &commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{{Type: kind, Values: values}}}
	search.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: encodeMessage(t, group)}
	if kind != commonpb.PlaceholderType_FloatVector {
		search.SearchParams = makePairs("topk", "1", "anns_field", "keywords")
	}
}

func setTemplate(search *milvuspb.SearchRequest, text string, array *schemapb.TemplateArrayValue) {
	search.Dsl = text
	search.ExprTemplateValues = map[string]*schemapb.TemplateValue{
		"list": {Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: array}},
	}
}

// readLimit is one limit of a read. Limits of one part replace each other.
type readLimit struct {
	name, part string
	maximum    int
	// refusal is a part of the error above maximum.
	refusal string
	apply   func(t *testing.T, search *milvuspb.SearchRequest, count int)
}

var readLimits = []readLimit{
	{"vectors", "queries", MaxQueryCount, "nq is", func(t *testing.T, search *milvuspb.SearchRequest, count int) {
		setQueries(t, search, commonpb.PlaceholderType_FloatVector, slices.Repeat([][]byte{make([]byte, 8)}, count))
	}},
	{"texts", "queries", MaxQueryCount, "nq is", func(t *testing.T, search *milvuspb.SearchRequest, count int) {
		setQueries(t, search, commonpb.PlaceholderType_VarChar, slices.Repeat([][]byte{[]byte("a b c d e f g")}, count))
	}},
	{"words", "queries", maxSparseTermCount, "terms", func(t *testing.T, search *milvuspb.SearchRequest, count int) {
		// A query also has a separator.
		const termsPerText = 1024
		text := []byte(joinNumbered(termsPerText-1, "", " "))
		textCount := (count + termsPerText - 1) / termsPerText
		setQueries(t, search, commonpb.PlaceholderType_VarChar, slices.Repeat([][]byte{text}, textCount))
	}},
	{"comparisons", "filter", filter.MaxTerms, "references", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		s.Dsl = strings.Repeat("id>1 or ", count-1) + "id>1"
	}},
	{"list", "filter", filter.MaxValues, "list elements", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		s.Dsl = "id in [" + strings.Repeat("1,", count-1) + "1]"
	}},
	{"template", "filter", filter.MaxValues, "list elements", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		list := &schemapb.TemplateArrayValue_BoolData{BoolData: &schemapb.BoolArray{Data: make([]bool, count)}}
		setTemplate(s, "n in {list}", &schemapb.TemplateArrayValue{Data: list})
	}},
	{"JSON template", "filter", filter.MaxValues / 8, "", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		texts := slices.Repeat([][]byte{[]byte("[" + strings.Repeat("1,", 1023) + "1]")}, count/1024)
		list := &schemapb.TemplateArrayValue_JsonData{JsonData: &schemapb.JSONArray{Data: texts}}
		setTemplate(s, "id > 1", &schemapb.TemplateArrayValue{Data: list})
	}},
	{"template uses", "filter", 1024, "list elements", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		list := &schemapb.StringArray{Data: []string{strings.Repeat("x", filter.MaxValues/1024*64-64)}}
		setTemplate(s, strings.Repeat("text in {list} or ", count-1)+"text in {list}",
			&schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_StringData{StringData: list}})
	}},
	{"matched words", "filter", filter.MaxValues / 8, "", func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
		s.Dsl = `TEXT_MATCH(text, "` + joinNumbered(count, "", " ") + `")`
	}},
	{
		"outputs",
		"outputs",
		maxOutputFieldCount,
		"output_fields",
		func(_ *testing.T, s *milvuspb.SearchRequest, count int) {
			s.OutputFields = strings.Split(joinNumbered(count, "key_", ","), ",")
		},
	},
}

func makeHybridSearch(search *milvuspb.SearchRequest, count int) *milvuspb.HybridSearchRequest {
	return &milvuspb.HybridSearchRequest{
		CollectionName: testCollectionName, Requests: slices.Repeat([]*milvuspb.SearchRequest{search}, count),
		RankParams: makePairs("limit", "1"), OutputFields: search.GetOutputFields(),
	}
}

func makeMinimalSearch(t *testing.T) *milvuspb.SearchRequest {
	search := makeSearch(t, []float32{1, 2})
	search.SearchParams = makePairs("topk", "1", "anns_field", "vector", "metric_type", "L2")
	return search
}

func skipLargeRequestsIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the requests take seconds of CPU time, on one goroutine")
	}
}

func TestReadsAtTheirLimitsStayWithinTheirReservations(t *testing.T) {
	skipLargeRequestsIfShort(t)
	server, _ := newMeteredServer(t, 2)
	checkSuccess := func(name, method string, request proto.Message) {
		measured := measureCall(t, server, method, request)
		assert.Empty(t, measured.refusal, "%s of %s", method, name)
		measured.checkMultiples(t, method+" of "+name)
	}
	checkSuccess("searches", "HybridSearch", makeHybridSearch(makeMinimalSearch(t), maxSubSearchCount))
	for index, limit := range readLimits {
		search := makeMinimalSearch(t)
		limit.apply(t, search, limit.maximum)
		checkSuccess(limit.name, "Search", search)
		if limit.refusal != "" {
			limit.apply(t, search, limit.maximum+1)
			measured := measureCall(t, server, "Search", search)
			assert.Contains(t, measured.refusal, limit.refusal, limit.name)
			measured.checkMultiples(t, "excess "+limit.name)
		}

		search = makeMinimalSearch(t)
		limit.apply(t, search, limit.maximum/pairDivisor)
		if limit.part == "filter" {
			checkSuccess(limit.name, "Query", &milvuspb.QueryRequest{
				CollectionName: testCollectionName, Expr: search.Dsl, ExprTemplateValues: search.ExprTemplateValues,
			})
			checkSuccess(limit.name, "Delete", &milvuspb.DeleteRequest{
				CollectionName: testCollectionName, Expr: search.Dsl, ExprTemplateValues: search.ExprTemplateValues,
			})
		}
		checkSuccess(limit.name, "HybridSearch", makeHybridSearch(search, maxSubSearchCount/pairDivisor/2))
		for _, earlier := range readLimits[:index] {
			if earlier.part != limit.part {
				both := makeMinimalSearch(t)
				earlier.apply(t, both, earlier.maximum/pairDivisor)
				limit.apply(t, both, limit.maximum/pairDivisor)
				checkSuccess(earlier.name+" and "+limit.name, "Search", both)
			}
		}
	}
}

func TestLongJSONTextsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	server, _ := newMeteredServer(t, 2)
	object := `{"` + joinNumbered(maxJSONParameterBytes, "_", `":0,"`) + `":0}`
	search, templated, hybrid := makeMinimalSearch(t), makeMinimalSearch(t), makeHybridSearch(makeMinimalSearch(t), 1)
	search.SearchParams = append(search.SearchParams, makePairs("params", object)...)
	hybrid.RankParams = append(hybrid.RankParams, makePairs("params", object)...)
	texts := &schemapb.JSONArray{Data: [][]byte{[]byte("[" + strings.Repeat("1,", maxJSONValueCount) + "1]")}}
	setTemplate(templated, "n in {list}",
		&schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_JsonData{JsonData: texts}})
	index := &milvuspb.CreateIndexRequest{
		CollectionName: testCollectionName, FieldName: "vector", ExtraParams: makePairs("params", object),
	}
	for _, request := range []proto.Message{search, templated, hybrid, index} {
		method := strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
		measured := measureCall(t, server, method, request)
		assert.Contains(t, measured.refusal, "limit", method)
		assert.Less(t, measured.allocatedBytes, 2*measured.reservedBytes, method)
	}
}

func TestSparseVectorsStayWithinTheirReservation(t *testing.T) {
	server, backend := newMeteredServer(t, 2)
	schema.FindFieldByName(getSchema(backend.collection), "keywords").Bm25Function = nil
	for _, queryCount := range []int{1, MaxQueryCount} {
		var vector []byte
		for index := range uint32(maxSparseTermCount / queryCount) {
			vector = binary.LittleEndian.AppendUint32(vector, index)
			vector = binary.LittleEndian.AppendUint32(vector, math.Float32bits(1))
		}
		search := makeMinimalSearch(t)
		setQueries(t, search, commonpb.PlaceholderType_SparseFloatVector, slices.Repeat([][]byte{vector}, queryCount))
		measured := measureCall(t, server, "Search", search)
		require.Empty(t, measured.refusal)
		measured.checkMultiples(t, fmt.Sprint(queryCount, " sparse vectors"))
	}
}

func makeSizedUpsert(rowCount, dimension int, columns ...*schemapb.FieldData) *milvuspb.UpsertRequest {
	keys := make([]int64, rowCount)
	for row := range keys {
		keys[row] = int64(row)
	}
	columns = append(columns, makeScalars("id", wrapInt64s(keys)))
	if dimension > 0 {
		columns = append(columns, makeVectors(int64(dimension), make([]float32, rowCount*dimension)...))
	}
	return &milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: uint32(rowCount), FieldsData: columns}
}

func setTextDefault(backend *meteredBackend, byteCount int) {
	schema.FindFieldByName(getSchema(backend.collection), "text").DefaultValue = []byte(strings.Repeat("d", byteCount))
}

func TestWritesAtTheirLimitsStayWithinTheirReservations(t *testing.T) {
	skipLargeRequestsIfShort(t)
	const columnBytes = 1 << 20
	makeColumns := map[string]func(rowCount int) *schemapb.FieldData{
		"text": func(rowCount int) *schemapb.FieldData {
			text := strings.Repeat("x", min(columnBytes/rowCount-1, maxStringBytes))
			return makeScalars("text", wrapStrings(slices.Repeat([]string{text}, rowCount)))
		},
		"JSON": func(rowCount int) *schemapb.FieldData {
			text := "[" + strings.Repeat("0,", min(columnBytes/rowCount, schema.MaxJSONBytes)/2-2) + "0]"
			return makeScalars("details", wrapJSON(slices.Repeat([][]byte{[]byte(text)}, rowCount)))
		},
		"dynamic keys": func(rowCount int) *schemapb.FieldData {
			text := `{"` + joinNumbered(min(columnBytes/rowCount, schema.MaxJSONBytes)/10, "_", `":0,"`) + `":0}`
			return makeScalars("$meta", wrapJSON(slices.Repeat([][]byte{[]byte(text)}, rowCount)))
		},
		"arrays": func(rowCount int) *schemapb.FieldData {
			array := wrapBools(make([]bool, min(columnBytes/rowCount/2, maxArrayCapacity)))
			return makeArrays(slices.Repeat([]*schemapb.ScalarField{array}, rowCount)...)
		},
	}
	checkSuccess := func(server *Server, name string, upsert *milvuspb.UpsertRequest) {
		insert := &milvuspb.InsertRequest{
			CollectionName: testCollectionName, NumRows: upsert.NumRows, FieldsData: upsert.FieldsData,
		}
		partial := &milvuspb.UpsertRequest{
			CollectionName: testCollectionName, NumRows: upsert.NumRows, FieldsData: upsert.FieldsData,
			PartialUpdate: true,
		}
		for kind, request := range map[string]proto.Message{"Insert": insert, "Upsert": upsert, "partial": partial} {
			measured := measureCall(t, server, strings.Replace(kind, "partial", "Upsert", 1), request)
			assert.Empty(t, measured.refusal, "%s of %s", kind, name)
			measured.checkMultiples(t, kind+" of "+name)
		}
	}
	server, backend := newMeteredServer(t, 2)
	checkSuccess(server, "rows", makeSizedUpsert(MaxWriteRows/pairDivisor, 2))
	largest := measureCall(t, server, "Upsert", makeSizedUpsert(MaxWriteRows, 2))
	require.Empty(t, largest.refusal)
	largest.checkMultiples(t, "most rows")
	excess := measureCall(t, server, "Upsert", makeSizedUpsert(MaxWriteRows+1, 0))
	require.Contains(t, excess.refusal, "num_rows")
	excess.checkMultiples(t, "excess rows")
	for name, makeColumn := range makeColumns {
		for _, rowCount := range []int{16, MaxWriteRows / pairDivisor / 4} {
			checkSuccess(
				server,
				fmt.Sprint(rowCount, " rows of ", name),
				makeSizedUpsert(rowCount, 2, makeColumn(rowCount)),
			)
		}
	}
	setTextDefault(backend, maxStringBytes)
	checkSuccess(server, "defaults", makeSizedUpsert(128, 2))
	for _, isPartial := range []bool{false, true} {
		request := makeSizedUpsert(maxLookupKeyCount, 2)
		request.PartialUpdate = isPartial
		excess := measureCall(t, server, "Upsert", request)
		require.Contains(t, excess.refusal, "exceed the limit")
		require.Less(t, excess.allocatedBytes, int64(MaxResultBytes))
	}
	server, _ = newMeteredServer(t, maxDimension)
	checkSuccess(server, "components", makeSizedUpsert(16, maxDimension))
}

// listFieldPaths returns the paths to the fields of message whose size a client chooses.
func listFieldPaths(message protoreflect.MessageDescriptor, depth int) (paths [][]protoreflect.FieldDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if field.IsList() || field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind {
			paths = append(paths, []protoreflect.FieldDescriptor{field})
		}
		if field.Message() != nil && !field.IsMap() && depth > 0 {
			for _, path := range listFieldPaths(field.Message(), depth-1) {
				paths = append(paths, append([]protoreflect.FieldDescriptor{field}, path...))
			}
		}
	}
	return paths
}

// enlargeField gives the field at path count empty elements, or count bytes.
func enlargeField(message protoreflect.Message, path []protoreflect.FieldDescriptor, count int) {
	switch field := path[0]; {
	case len(path) > 1 && field.IsList():
		enlargeField(message.Mutable(field).List().AppendMutable().Message(), path[1:], count)
	case len(path) > 1:
		enlargeField(message.Mutable(field).Message(), path[1:], count)
	case field.IsList():
		list := message.Mutable(field).List()
		for element := list.NewElement(); list.Len() < count; {
			list.Append(element)
		}
	case field.Kind() == protoreflect.StringKind:
		message.Set(field, protoreflect.ValueOfString(strings.Repeat("x", 32*count)))
	default:
		message.Set(field, protoreflect.ValueOfBytes(make([]byte, 32*count)))
	}
}

func TestLargeFieldOfAnyRequestStaysWithinItsReservation(t *testing.T) {
	// The encoding of that many empty elements has under 16 KiB.
	const elementCount = 5000
	server, backend := newMeteredServer(t, 2)
	original := backend.collection
	backend.skipsLiveBytes = true
	methods := milvuspb.File_milvus_proto.Services().ByName("MilvusService").Methods()
	for _, method := range milvuspb.MilvusService_ServiceDesc.Methods {
		input := methods.ByName(protoreflect.Name(method.MethodName)).Input()
		if _, isImplemented := privilegesByMethod[method.MethodName]; !isImplemented {
			continue
		}
		inputType, err := protoregistry.GlobalTypes.FindMessageByName(input.FullName())
		require.NoError(t, err)
		for _, path := range listFieldPaths(input, 1) {
			if path[0].Name() == "base" {
				continue
			}
			request := inputType.New()
			if field := input.Fields().ByName("collection_name"); field != nil && !field.IsList() {
				request.Set(field, protoreflect.ValueOfString(testCollectionName))
			}
			enlargeField(request, path, elementCount)
			backend.collection = proto.CloneOf(original)
			measureCall(t, server, method.MethodName, request.Interface()).
				checkMultiples(t, fmt.Sprint(method.MethodName, " with ", path[len(path)-1].FullName()))
		}
	}
}
