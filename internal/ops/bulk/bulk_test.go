package bulk

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/ingest/vectorfile"
)

func TestAnExportImportsBackIdentically(t *testing.T) {
	for _, hasStringKeys := range []bool{false, true} {
		text, original := bulktest.FormatRows(0, 600, 1, hasStringKeys), &memoryService{}
		require.NoError(t, original.importFile(t, bulktest.WriteFile(t, text, hasStringKeys, true)))
		for _, name := range []string{"rows.parquet", "rows.jsonl"} {
			copied := &memoryService{}
			require.NoError(t, copied.importFile(t, original.exportFile(t, name)))
			require.Equal(t, text, copied.exportText(t))
			require.Equal(t, original.schema.String(), copied.schema.String())
		}
	}
}

func TestTheLastRowOfAKeyWinsWhileRequestsAreDelayedAndRefused(t *testing.T) {
	var text string
	for version := range 20 {
		text += bulktest.FormatRows(0, 30, version, false)
	}
	var callCount atomic.Int32
	service := &memoryService{injectFault: func() error {
		time.Sleep(rand.N(2 * time.Millisecond))
		return []error{nil, status.Error(codes.Unavailable, "full"), nil, status.Error(codes.DeadlineExceeded, "unknown"), nil}[callCount.Add(1)%5]
	}}
	require.NoError(t, service.importFile(t, bulktest.WriteFile(t, text, false, false)))
	require.Equal(t, bulktest.FormatRows(0, 30, 19, false), service.exportText(t))
}

// interruptedService fails the fourth upsert.
type interruptedService struct {
	*memoryService
	upsertCount *atomic.Int32
}

func (s interruptedService) Upsert(
	ctx context.Context, request *milvuspb.UpsertRequest, _ ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	if s.upsertCount.Add(1) == 4 {
		return nil, status.Error(codes.Internal, "interrupted")
	}
	return s.memoryService.Upsert(ctx, request)
}

func TestAnInterruptedImportWithoutKeysCanBeRepeated(t *testing.T) {
	for name, text := range map[string]string{
		"rows.jsonl": strings.Repeat(`{"vector":[1,2]}`+"\n", 3000),
		"rows.fvecs": string(vectorfile.AppendFvecs(nil, make([]float32, 6000), 2)),
	} {
		var callCount atomic.Int32
		path, service := writeInput(t, name, text), &memoryService{}
		interrupted := interruptedService{service, &callCount}
		options := ImportOptions{Collection: "items", Paths: []string{path}, Create: true, chunkBytes: 2000}
		_, err := Import(t.Context(), interrupted, options)
		require.ErrorContains(t, err, "interrupted")
		require.NotEmpty(t, service.rowsByKey)
		require.Less(t, len(service.rowsByKey), 3000)
		require.NoError(t, service.importWithOptions(t, ImportOptions{FirstKey: new(int64(0))}, path))
		require.Len(t, service.rowsByKey, 3000)
	}
}

func TestASecondFileWithoutKeysDoesNotReplaceTheFirst(t *testing.T) {
	service := &memoryService{}
	require.NoError(
		t,
		service.importFile(t, writeInput(t, "a.fvecs", string(vectorfile.AppendFvecs(nil, []float32{1, 2}, 1)))),
	)
	second := writeInput(t, "b.fvecs", string(vectorfile.AppendFvecs(nil, []float32{3}, 1)))
	require.ErrorContains(t, service.importFile(t, second), "--first-key")
	_, err := Import(
		t.Context(),
		service,
		ImportOptions{Collection: "items", Paths: []string{second}, FirstKey: new(int64(2))},
	)
	require.NoError(t, err)
	copied := &memoryService{}
	require.NoError(t, copied.importFile(t, service.exportFile(t, "rows.npy")))
	require.Equal(
		t,
		string(vectorfile.AppendFvecs(nil, []float32{1, 2, 3}, 1)),
		bulktest.ReadFile(t, copied.exportFile(t, "rows.fvecs")),
	)
}

func TestABadRowIsReportedByFileRowAndField(t *testing.T) {
	const required = `"id":1,"extremes":[1,2],"medium":1,"numbers":[]`
	for members, expected := range map[string]string{
		`"vector":[1,2,3]`:      `field "vector": the dimension is 3, expected 4`,
		`"vector":[1,2,3,1e39]`: `field "vector": component 3 is 1e39`,
		`"vector":[1,2,3,"4"]`:  `field "vector": component 3 is "4"`,
		`"vector":null`:         `field "vector": the value is absent or null`,
		`"vector":[1,2,3,NaN]`:  `invalid JSON at byte`,
		`"large":1.5`:           `field "large": the value 1.5 is not an exact integer`,
		`"flag":1`:              `field "flag": the value is 1, expected type Bool`,
		`"id":2`:                `field "id": the row has two values`,
		`"tags":["a",null]`:     `field "tags": element 1: the value is null`,
		`"vector":[1,2,3,4],"text":"12345678901234567"`: `field "text": the string has 17 bytes, and max_length is 16`,
		`"vector":[1,2,3,4],"tiny":128`:                 `field "tiny": the value 128 is outside the range of Int8`,
		`"vector":[1,2,3,4],"weights":[1,2,3]`:          `field "weights": the array has 3 elements`,
	} {
		text := bulktest.FormatRows(
			0,
			50,
			1,
			false,
		) + "\n{" + required + "," + members + "}\n" + bulktest.FormatRows(
			200,
			300,
			1,
			false,
		) + "invalid\n"
		path, service := bulktest.WriteFile(t, text, false, false), &memoryService{}
		require.ErrorContains(t, service.importFile(t, path), path+": row 52: "+expected)
		require.LessOrEqual(t, len(service.rowsByKey), 50, "no row after the bad one is sent")
	}
}

func TestJSONLinesAsOtherProgramsSaveIt(t *testing.T) {
	service := &memoryService{}
	require.NoError(
		t,
		service.importFile(
			t,
			writeInput(
				t,
				"rows.NDJSON",
				"\ufeff\r\n{ \"vector\": [ 1, 2E0 ], \"id\": 3.0 }\r\n \r\n{\"id\":4,\"vector\":[0,1],\"$meta\":{\"a\":1},\"b\":2}",
			),
		),
	)
	require.Equal(
		t,
		`{"id":3,"vector":[1.0,2.0]}`+"\n"+`{"id":4,"vector":[0.0,1.0],"a":1,"b":2}`+"\n",
		service.exportText(t),
	)
}

func TestAnAbsentValueTakesTheDefault(t *testing.T) {
	text, service := bulktest.FormatRows(0, 20, 1, false), &memoryService{}
	require.NoError(
		t,
		service.importFile(
			t,
			bulktest.WriteFile(t, regexp.MustCompile(`"rank":7,`).ReplaceAllString(text, ""), false, false),
		),
	)
	require.Equal(t, text, service.exportText(t))
}

func TestShortDecimalsParseAsInTheStandardLibrary(t *testing.T) {
	random, parsedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100000 {
		// The midpoint of two float32 values is the hardest case.
		lower := float32(random.NormFloat64() * math.Pow10(random.IntN(10)-2))
		text := strconv.FormatFloat((float64(lower)+float64(math.Nextafter32(lower, 0)))/2, 'f', random.IntN(16), 64)
		if value, rest, isParsed := cutShortDecimal(text + ",1"); isParsed {
			expected, _ := strconv.ParseFloat(text, 32)
			require.Equal(t, math.Float32bits(float32(expected)), math.Float32bits(value), text)
			require.Equal(t, "1", rest)
			parsedCount++
		}
	}
	require.Greater(t, parsedCount, 50000)
}

func listParquetFiles(t testing.TB) []string {
	paths, err := filepath.Glob("testdata/*.parquet")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestParquetFromOtherPrograms(t *testing.T) {
	for _, path := range listParquetFiles(t) {
		service, options := &memoryService{}, ImportOptions{}
		if path == unnamedIndexPath {
			options.Ignored = []string{"__index_level_0__"}
		}
		require.NoError(t, service.importWithOptions(t, options, path))
		require.Equal(t, `{"id":0,"vector":[1.0,2.0],"label":"a"}
{"id":1,"vector":[0.5,-4.0]}
{"id":2,"vector":[5.9604645e-08,6.0],"label":"é"}
`, service.exportText(t), path)
	}
}

func TestAFailedExportKeepsThePreviousFile(t *testing.T) {
	service := &memoryService{}
	require.NoError(
		t,
		service.importFile(t, bulktest.WriteFile(t, bulktest.FormatRows(0, 600, 1, false), false, false)),
	)
	for _, format := range []Format{Parquet, JSONLines, NumPy} {
		var callCount atomic.Int32
		path := writeInput(t, fmt.Sprint("rows.", format), "previous")
		service.injectFault = func() error {
			if callCount.Add(1) > 12 {
				return status.Error(codes.Internal, "interrupted")
			}
			return nil
		}
		_, err := Export(
			t.Context(),
			service,
			ExportOptions{Collection: "items", Path: path, VectorField: map[Format]string{NumPy: "vector"}[format]},
		)
		require.ErrorContains(t, err, "interrupted")
		require.Equal(t, "previous", bulktest.ReadFile(t, path))
		entries, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}

// decodeAll checks that each chunk either fails or gives every field one value for each row.
func decodeAll(t *testing.T, service *memoryService, input source) {
	for range 100 {
		next, err := input.readChunk(2000)
		if builder := newRowBuilder(service.schema, false); err != nil || next.decodeRows(builder) != nil {
			return
		} else {
			for index := range builder.rows {
				require.NoError(t, builder.rows[index].Validate(len(builder.rowNumbers)))
			}
		}
	}
}

func FuzzJSONLines(f *testing.F) {
	text, service := bulktest.FormatRows(0, 3, 1, false), &memoryService{}
	require.NoError(f, service.importFile(f, bulktest.WriteFile(f, text, false, false)))
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		if input, err := newJSONSource(
			bytes.NewReader(data),
			int64(len(data)),
			"absent",
			&ImportOptions{},
		); err == nil {
			decodeAll(t, service, input)
		}
	})
}

func FuzzParquet(f *testing.F) {
	service := &memoryService{}
	require.NoError(f, service.importFile(f, listParquetFiles(f)[0]))
	for _, path := range append(listParquetFiles(f), service.exportFile(f, "rows.parquet")) {
		f.Add([]byte(bulktest.ReadFile(f, path)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		if input, err := newParquetSource(bytes.NewReader(data), &ImportOptions{}); err == nil {
			decodeAll(t, service, input)
		}
	})
}

func TestDamagedParquetFailsWithoutAPanic(t *testing.T) {
	const path = "testdata/duckdb.parquet"
	service := &memoryService{}
	require.NoError(t, service.importFile(t, path))
	columnartest.VisitDamagedCopies([]byte(bulktest.ReadFile(t, path)), func(damaged []byte) {
		if input, err := newParquetSource(bytes.NewReader(damaged), &ImportOptions{}); err == nil {
			decodeAll(t, service, input)
		}
	})
}

func TestASecondFileWithTheSameFirstRowsDoesNotReplaceTheFirst(t *testing.T) {
	for _, equalCount := range []int{1, 3000} {
		service := &memoryService{}
		importVectors := func(lastValue float32) (string, error) {
			text := string(vectorfile.AppendFvecs(nil, append(make([]float32, equalCount), lastValue), 1))
			return text, service.importWithOptions(
				t,
				ImportOptions{FirstKey: new(int64(0))},
				writeInput(t, "a.fvecs", text),
			)
		}
		expected, err := importVectors(1)
		require.NoError(t, err)
		_, err = importVectors(2)
		require.ErrorContains(t, err, "holds other values")
		require.Equal(t, expected, bulktest.ReadFile(t, service.exportFile(t, "rows.fvecs")))
	}
}
