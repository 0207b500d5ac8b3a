package rest

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// These are the multiples of the gRPC calls. A call holds at most maxLiveMultiple times its reservation when it
	// reaches the backend, and allocates at most maxAllocatedMultiple times as much, garbage included.
	maxLiveMultiple, maxAllocatedMultiple = 3, 16
	// fixedCallBytes covers what does not depend on the request, such as the tables that encoding/json builds at first use.
	fixedCallBytes = 512 << 10
	// limitDivisor scales the limits, to which the memory is proportional.
	limitDivisor = 32

	meteredCreationBody = `{"collectionName":"c","schema":{"enableDynamicField":true,"fields":[
		{"fieldName":"id","dataType":"Int64","isPrimary":true},
		{"fieldName":"vector","dataType":"%s","elementTypeParams":{"dim":%d}},
		{"fieldName":"text","dataType":"VarChar","nullable":true,"elementTypeParams":{"max_length":65535}},
		{"fieldName":"details","dataType":"JSON","nullable":true},
		{"fieldName":"sizes","dataType":"Array","elementDataType":"Int64","nullable":true,
			"elementTypeParams":{"max_capacity":4096}},
		{"fieldName":"tags","dataType":"Array","elementDataType":"VarChar","nullable":true,
			"elementTypeParams":{"max_capacity":4096,"max_length":8}}%s]}}`
	sparseFieldText = `,{"fieldName":"terms","dataType":"SparseFloatVector"}`
)

// meteredBackend answers each read with no rows, and calls observeCall, unless that is nil, in each read and write.
type meteredBackend struct {
	*memoryBackend
	observeCall func()
}

func (b *meteredBackend) RequireGeneration(context.Context, uint32) error { return nil }

func (b *meteredBackend) finishCall(request any, fieldIDs []uint32) (rows column.Batch) {
	if b.observeCall != nil {
		b.observeCall()
	}
	runtime.KeepAlive(request)
	for index, values := range schema.NewBatch(b.collection.GetCollection().GetSchema()) {
		if index == 0 || slices.Contains(fieldIDs, values.FieldID) {
			rows = append(rows, values)
		}
	}
	return rows
}

func (b *meteredBackend) Search(
	_ context.Context, _ *milvusapi.Collection, request *milvusapi.SearchRequest,
) (milvusapi.SearchResult, error) {
	return milvusapi.SearchResult{
		Rows: b.finishCall(request, request.OutputFieldIDs), HitCounts: make([]uint32, request.GetQueryCount()),
	}, nil
}

func (b *meteredBackend) SearchCompound(
	_ context.Context, _ *milvusapi.Collection, request *milvusapi.CompoundRequest,
) (milvusapi.SearchResult, error) {
	return milvusapi.SearchResult{
		Rows:      b.finishCall(request, request.OutputFieldIDs),
		HitCounts: make([]uint32, len(request.Searches)*request.Searches[0].GetQueryCount()),
	}, nil
}

func (b *meteredBackend) Query(
	_ context.Context, _ *milvusapi.Collection, options milvusapi.ReadOptions,
) (column.Batch, error) {
	return b.finishCall(options, options.OutputFieldIDs), nil
}

func (b *meteredBackend) Write(
	ctx context.Context, request *milvusapi.WriteRequest,
) (result milvusapi.WriteResult, err error) {
	rows := request.Rows
	if request.MergeRows != nil {
		observeCall := b.observeCall
		b.observeCall = nil
		rows, err = request.MergeRows(ctx, request.Rows.Keys())
		b.observeCall = observeCall
	}
	b.finishCall([]any{request, rows}, nil)
	return result, err
}

// meteredFixture measures the calls of one handler.
type meteredFixture struct {
	t       *testing.T
	backend *meteredBackend
	handler *Handler
	// skipsLiveBytes saves two garbage collections per call.
	skipsLiveBytes bool
}

func newMeteredFixture(t *testing.T, vectorType string, dimension int, extraFields string) *meteredFixture {
	backend := &meteredBackend{memoryBackend: &memoryBackend{}}
	handler := NewHandler(milvusapi.NewServer(backend), milvusapi.NewMemoryBudget(1<<40), nil)
	f := &meteredFixture{t: t, backend: backend, handler: handler}
	f.checkSuccess(
		"creation",
		"collections/create",
		fmt.Sprintf(meteredCreationBody, vectorType, dimension, extraFields),
	)
	return f
}

func readHeap(collectsGarbage bool) (statistics runtime.MemStats) {
	if collectsGarbage {
		runtime.GC()
	}
	runtime.ReadMemStats(&statistics)
	return statistics
}

// checkCall runs a call up to its response, checks its memory, and returns its error.
func (f *meteredFixture) checkCall(name, path, body string) error {
	f.t.Helper()
	request := httptest.NewRequest(http.MethodPost, pathPrefix+path, strings.NewReader(body))
	budget := f.handler.budget
	c := &call{server: f.handler.server, budget: budget, reservation: budget.NewReservation()}
	defer c.reservation.Release()
	var liveBytes int64
	before := readHeap(!f.skipsLiveBytes)
	f.backend.observeCall = func() {
		if liveBytes == 0 && !f.skipsLiveBytes {
			liveBytes = int64(readHeap(true).HeapAlloc) - int64(before.HeapAlloc)
		}
	}
	err := func() (err error) {
		// The backend lacks most catalog calls.
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("%w: %v", milvusapi.ErrUnsupported, cause)
			}
		}()
		_, err = f.handler.executeCall(c, httptest.NewRecorder(), request)
		return err
	}()
	allocatedBytes, reservedBytes := int64(readHeap(false).TotalAlloc-before.TotalAlloc), budget.GetUsedBytes()
	runtime.KeepAlive(request)
	name = path + " with " + name
	assert.LessOrEqual(f.t, liveBytes, maxLiveMultiple*reservedBytes+fixedCallBytes, "%s: live bytes", name)
	if err != nil {
		assert.Less(f.t, len(err.Error()), 2<<10, "%s: length of the error", name)
	}
	assert.LessOrEqual(f.t, allocatedBytes, maxAllocatedMultiple*reservedBytes+fixedCallBytes,
		"%s: allocated bytes", name)
	return err
}

func (f *meteredFixture) checkSuccess(name, path, body string) {
	f.t.Helper()
	assert.NoError(f.t, f.checkCall(name, path, body), "%s with %s", path, name)
}

func repeatElement(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

// joinNumbered returns count copies of format, with consecutive numbers, separated by commas.
func joinNumbered(format string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = strings.Replace(format, "#", strconv.Itoa(index), 1)
	}
	return strings.Join(parts, ",")
}

func makeSparseLists(elementCount int) string {
	return `{"indices":[` + joinNumbered("#", elementCount) + `],"values":` + repeatElement("1", elementCount) + "}"
}

func skipLargeRequestsIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the requests take seconds of CPU time, on one goroutine")
	}
}

func TestReadsAtTheirLimitsStayWithinTheirReservations(t *testing.T) {
	skipLargeRequestsIfShort(t)
	const valueCount = filter.MaxValues / limitDivisor
	f := newMeteredFixture(t, "FloatVector", 2, sparseFieldText)
	queries := map[string]string{
		"one vector": `"annsField":"vector","params":{"metric_type":"L2"},"data":[[0,1]]`,
		"vectors": `"annsField":"vector","params":{"metric_type":"L2"},"data":` + repeatElement(
			"[0,1]",
			milvusapi.MaxQueryCount/4,
		),
		"sparse vectors": `"annsField":"terms","data":` + repeatElement(`{"1":1}`, milvusapi.MaxQueryCount/4),
		"sparse lists":   `"annsField":"terms","data":[` + makeSparseLists(1<<12) + `]`,
		"sparse terms":   `"annsField":"terms","data":[{` + joinNumbered(`"#":1`, 1<<12) + `}]`,
	}
	filters := map[string]string{
		"no filter":       `"filter":"id > 0"`,
		"comparisons":     `"filter":"` + strings.Repeat("id>1 or ", filter.MaxTerms/4) + `id>1"`,
		"list":            `"filter":"id in ` + repeatElement("1", valueCount) + `"`,
		"template":        `"filter":"id in {a}","exprParams":{"a":` + repeatElement("1", valueCount) + `}`,
		"string template": `"filter":"text in {a}","exprParams":{"a":` + repeatElement(`""`, valueCount/4) + `}`,
		"nested template": `"filter":"id > 0","exprParams":{"a":` +
			repeatElement(repeatElement("1", 64), valueCount/64) + `}`,
		"templates": `"filter":"id > 0","exprParams":{` + joinNumbered(`"#":[]`, valueCount/8) + `}`,
	}
	outputs := `"outputFields":[` + joinNumbered(`"k#"`, 1024) + `]`
	for filterName, filterText := range filters {
		f.checkSuccess(filterName, "entities/query", `{"collectionName":"c",`+filterText+","+outputs+"}")
		f.checkSuccess(filterName, "entities/delete", `{"collectionName":"c",`+filterText+"}")
		for queryName, queryText := range queries {
			name, search := queryName+" and "+filterName, `"limit":1,`+queryText+","+filterText
			f.checkSuccess(name, "entities/search", `{"collectionName":"c",`+search+"}")
			f.checkSuccess(name, "entities/hybrid_search",
				`{"collectionName":"c","limit":1,"search":`+repeatElement("{"+search+"}", 2)+"}")
		}
	}
	f.checkSuccess("keys", "entities/get", `{"collectionName":"c","id":`+repeatElement("1", valueCount)+"}")
	search := `{"limit":1,` + queries["one vector"] + "}"
	f.checkSuccess("searches", "entities/hybrid_search",
		`{"collectionName":"c","limit":1,"search":`+repeatElement(search, 1024)+"}")

	for name, test := range map[string]struct{ path, members, refusal string }{
		"vectors":  {"entities/search", `"data":` + repeatElement("[]", 8*milvusapi.MaxQueryCount), "query vectors"},
		"texts":    {"entities/search", `"data":` + repeatElement(`""`, 8*milvusapi.MaxQueryCount), "queries"},
		"searches": {"entities/hybrid_search", `"search":` + repeatElement(search, 1025), "1024"},
		"keys":     {"entities/get", `"id":` + repeatElement("1", filter.MaxValues+1), "list elements"},
	} {
		require.ErrorContains(t, f.checkCall("excess "+name, test.path, `{"collectionName":"c",`+test.members+"}"),
			test.refusal)
	}
}

func TestWritesAtTheirLimitsStayWithinTheirReservations(t *testing.T) {
	skipLargeRequestsIfShort(t)
	const columnBytes = 1 << 20
	checkWrites := func(f *meteredFixture, name, members string, rowCount int) {
		body := `{"collectionName":"c","data":[` + joinNumbered(`{"id":#,`+members+"}", rowCount) + "]"
		name = fmt.Sprint(rowCount, " rows of ", name)
		f.checkSuccess(name, "entities/insert", body+"}")
		f.checkSuccess(name, "entities/upsert", body+"}")
		f.checkSuccess("partialUpdate and "+name, "entities/upsert", body+`,"partialUpdate":true}`)
	}
	f := newMeteredFixture(t, "FloatVector", 2, "")
	checkWrites(f, "keys", `"vector":[0,1]`, milvusapi.MaxWriteRows/limitDivisor)
	for _, rowCount := range []int{32, milvusapi.MaxWriteRows / limitDivisor / 4} {
		valueBytes := columnBytes / rowCount
		for name, member := range map[string]string{
			"text":         `"text":"` + strings.Repeat("x", valueBytes) + `"`,
			"escaped text": `"text":"` + strings.Repeat(`\n`, valueBytes/2) + `"`,
			"JSON":         `"details":` + repeatElement("0", valueBytes/2),
			"dynamic keys": joinNumbered(`"k#":0`, valueBytes/10),
			"integers":     `"sizes":` + repeatElement("0", min(valueBytes/2, 4096)),
			"strings":      `"tags":` + repeatElement(`""`, min(valueBytes/3, 4096)),
		} {
			checkWrites(f, name, `"vector":[0,1],`+member, rowCount)
		}
	}
	const dimension = 32768
	components := `"vector":` + repeatElement("1", dimension)
	checkWrites(newMeteredFixture(t, "FloatVector", dimension, ""), "components", components, 16)
	f = newMeteredFixture(t, "Float16Vector", dimension, "")
	checkWrites(f, "16-bit components", components, 16)
	checkWrites(
		f,
		"base64",
		`"vector":"`+base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{1}, 2*dimension))+`"`,
		16,
	)
	f = newMeteredFixture(t, "FloatVector", 2, sparseFieldText)
	checkWrites(f, "sparse terms", `"vector":[0,1],"terms":{`+joinNumbered(`"#":1`, 1<<12)+"}", 16)

	checkWrites(f, "sparse lists", `"vector":[0,1],"terms":`+makeSparseLists(1<<12), 16)

	// Each of these is refused, and only after a part of it is decoded.
	for name, data := range map[string]string{
		"components":   `{"id":1,"vector":` + repeatElement("0", columnBytes) + "}",
		"elements":     `{"id":1,"vector":[0,1],"tags":` + repeatElement(`""`, columnBytes/4) + "}",
		"sparse terms": `{"id":1,"vector":[0,1],"terms":{` + strings.Repeat(`"1":1,`, columnBytes/7) + `"1":1}}`,
		"sparse lists": `{"id":1,"vector":[0,1],"terms":{"indices":` + repeatElement("0", columnBytes/5) + `,"values":` +
			repeatElement("1", columnBytes/5) + "}}",
		"depth": `{"id":1,"vector":[0,1],"k":` + strings.Repeat("[", columnBytes) + strings.Repeat("]", columnBytes) + "}",
	} {
		require.Error(t, f.checkCall("excess "+name, "entities/insert", `{"collectionName":"c","data":[`+data+"]}"))
	}
}

// listLargeValues returns JSON values of about elementCount elements, for target and for each of its members.
func listLargeValues(target reflect.Type, elementCount int) map[string]string {
	values := map[string]string{}
	addMembers := func(memberType reflect.Type, name, prefix, suffix string) {
		for path, text := range listLargeValues(memberType, elementCount) {
			values[name+path] = prefix + text + suffix
		}
	}
	isRaw := target == reflect.TypeFor[json.RawMessage]()
	if isRaw || target.Kind() == reflect.String {
		values[" (string)"] = `"` + strings.Repeat("x", 8*elementCount) + `"`
	}
	if isRaw || target.Kind() == reflect.Map {
		values[" (members)"] = "{" + joinNumbered(`"#":0`, elementCount) + "}"
	}
	switch target.Kind() {
	case reflect.Slice:
		// encoding/json also extends a slice for an element of another type.
		for _, element := range []string{"0", `""`, "{}"} {
			values[" (list of "+element+")"] = repeatElement(element, elementCount)
		}
		addMembers(target.Elem(), "[0]", "[", "]")
	case reflect.Map:
		addMembers(target.Elem(), ".key", `{"key":`, "}")
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(target) {
			if field.IsExported() && !field.Anonymous {
				addMembers(field.Type, "."+field.Name, `{"`+field.Name+`":`, "}")
			}
		}
	}
	return values
}

func TestLargeMemberOfAnyRequestStaysWithinItsReservation(t *testing.T) {
	skipLargeRequestsIfShort(t)
	f := newMeteredFixture(t, "FloatVector", 2, "")
	f.skipsLiveBytes = true
	original := f.backend.collection
	for path, target := range f.handler.endpoints {
		_, hasCollectionName := target.parameterType.FieldByName("CollectionName")
		for name, body := range listLargeValues(target.parameterType, 10_000) {
			if hasCollectionName && !strings.HasPrefix(name, ".CollectionName") {
				body = `{"collectionName":"c",` + body[1:]
			}
			f.backend.collection = proto.CloneOf(original)
			_ = f.checkCall(name, path, body)
		}
	}
}

// The decoded list of a refused call is live, but no backend observes it.
func TestListOfObjectsIsReservedBeforeItIsDecoded(t *testing.T) {
	const elementCount = 100_000
	f := newFixture(t, 1<<20)
	for _, test := range []struct {
		path, prefix, suffix string
		elementBytes         uintptr
	}{
		{"entities/hybrid_search", `{"search":`, "}", reflect.TypeOf(hybridParameters{}.Search).Elem().Size()},
		{"collections/create", `{"SCHEMA":{"fields":`, "}}", reflect.TypeFor[fieldDefinition]().Size()},
	} {
		// A budget of this size has no capacity for both arrays of a growing slice.
		f.handler.budget = milvusapi.NewMemoryBudget(2 * elementCount * int(test.elementBytes))
		before := readHeap(false)
		response := f.sendText(test.path, test.prefix+repeatElement("0", elementCount)+test.suffix)
		assert.Contains(t, response, "send smaller requests", test.path)
		assert.Less(t, readHeap(false).TotalAlloc-before.TotalAlloc, uint64(elementCount*test.elementBytes), test.path)
	}
}
