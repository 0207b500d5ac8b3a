package bulk

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const twoRows = `{"id":1,"vector":[1.0,2.5]}` + "\n" + `{"id":2,"vector":[-3.0,4.0]}` + "\n"

func compressText(t *testing.T, text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

func formatNumPy[Element column.Number](descriptor, shape string, values ...Element) string {
	header := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': %s, }", descriptor, shape)
	return fmt.Sprintf("\x93NUMPY\x01\x00\x76\x00%-117s\n%s", header, column.Cast[byte](values))
}

// runOnBothStores imports files from a directory and from an S3 prefix, and passes each result to check.
func runOnBothStores(t *testing.T, files map[string]string, check func(*memoryService, error)) {
	directory, store := t.TempDir(), objstore.NewMemory()
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644))
		_, err := store.Put(t.Context(), "rows/"+name, []byte(text), objstore.PutOptions{})
		require.NoError(t, err)
	}
	_, err := store.Put(t.Context(), "rows-other/0.jsonl", []byte("invalid"), objstore.PutOptions{})
	require.NoError(t, err)
	options := ImportOptions{OpenBucket: func(string) (objstore.Store, error) { return store, nil }}
	for _, path := range []string{directory, "s3://bucket/rows", "s3://bucket/rows/"} {
		service := &memoryService{}
		check(service, service.importWithOptions(t, options, path))
	}
}

func TestEachTextFormatGivesTheSameRows(t *testing.T) {
	array := "[\n {\"id\": 1,\n \"vector\": [1, 2.5]},\n {\"id\": 2, \"vector\": [-3, 4]}\n]\n"
	csvText := "id,vector\r\n1,\"[1, 2.5]\"\r\n\r\n2,\"[-3.0,4e0]\"\r\n,\r\n"
	for name, text := range map[string]string{
		"rows.csv":      csvText,
		"macintosh.csv": strings.ReplaceAll(csvText, "\n", ""),
		"marked.csv":    "\ufeff" + csvText,
		"rows.CSV.gz":   compressText(t, csvText),
		"rows.tsv":      "id\tvector\n1\t[ 1.   2.5]\n2\t{-3,4}",
		"rows.jsonl.gz": compressText(t, twoRows[:30]) + compressText(t, twoRows[30:]),
		"array.json":    array,
		"writer.json":   `{"rows": ` + array + "}",
		"text.jsonl":    `{"id":1,"vector":"[1,2.5]"}` + "\n" + `{"id":2,"vector":"(-3, 4)"}`,
		"spark.jsonl": `{"id":1,"vector":{"type":1,"values":[1,2.5]}}` + "\n" +
			`{"id":2,"vector":{"type":0,"size":2,"indices":[0,1],"values":[-3,4]}}`,
	} {
		service := &memoryService{}
		require.NoError(t, service.importFile(t, writeInput(t, name, text)), name)
		require.Equal(t, twoRows, service.exportText(t), name)
	}
}

func TestCSVColumnHasOneTypeInAllFiles(t *testing.T) {
	const header = "id,vector,zip,price,is_new,tags,serial\n"
	service := &memoryService{}
	require.NoError(t, service.importFile(t,
		writeInput(t, "0.csv", header+`1,[1],10115,3,True,"[""a""]",9007199254740993`),
		writeInput(t, "1.csv", header+"2,[2],01067,2.5,,,0.5")))
	require.Equal(t,
		`{"id":1,"vector":[1.0],"zip":"10115","price":3.0,"is_new":true,"tags":["a"],"serial":"9007199254740993"}`+"\n"+
			`{"id":2,"vector":[2.0],"zip":"01067","price":2.5,"serial":"0.5"}`+"\n", service.exportText(t))
}

func TestMarkerIsMissingValueUnlessCSVColumnHasOnlyText(t *testing.T) {
	service := &memoryService{}
	require.NoError(t, service.importFile(t,
		writeInput(t, "rows.csv", "id,vector,price,stock,name,country\n1,[1],NaN,7,nan,NA\n2,[2],2.5,NA,bread,NA\n")))
	require.Equal(t, `{"id":1,"vector":[1.0],"stock":7,"name":"nan","country":"NA"}`+"\n"+
		`{"id":2,"vector":[2.0],"price":2.5,"name":"bread","country":"NA"}`+"\n", service.exportText(t))
}

func TestColumnIDIsThePrimaryKeyInAnyCase(t *testing.T) {
	for _, test := range []struct{ name, text, expected string }{
		{"rows.csv", "ID,vector\n7,[1]\n7,[2]\n", `{"ID":7,"vector":[2.0]}`},
		{"rows.csv", "Id,vector\ntrue,[1]\n", `{"Id":"true","vector":[1.0]}`},
		{"rows.csv", "ID,id,vector\n7,8,[1]\n", `{"id":8,"ID":7,"vector":[1.0]}`},
		{"rows.jsonl", `{"ID":"a","vector":[1]}`, `{"ID":"a","vector":[1.0]}`},
	} {
		service := &memoryService{}
		require.NoError(t, service.importFile(t, writeInput(t, test.name, test.text)))
		require.Equal(t, test.expected+"\n", service.exportText(t))
	}
}

func TestListIsPreferredToTextThatResemblesVector(t *testing.T) {
	const row = `{"id":1,"values":[1.0,2.0],"reference":"[17]"}` + "\n"
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", row)))
	require.Equal(t, row, service.exportText(t))
}

func TestInvalidTextFileIsRefused(t *testing.T) {
	compressed := compressText(t, twoRows)
	for _, test := range []struct{ name, text, expected string }{
		{"a.csv", "id;vector\n1;[1]\n", "--delimiter"},
		{"a.csv", "1,[1]\n2,[2]\n", "expected a header"},
		{"a.csv", ",id,vector\n0,1,[1]\n", "--ignore __column_1"},
		{"a.csv", "id,id,vector\n1,1,[1]\n", `"id" twice`},
		{"a.csv", "id,vector\n1,[1]\n2,[1,2]\n", "row 3: the row has 3 values"},
		{"a.csv", "id,vector,name\n1,[1],\xe9\n", "row 2: value 3 is not valid Unicode"},
		{"a.csv", "id,vector\n1,\"[1]\n", "invalid CSV"},
		{"a.csv", "id,vector\n1,[1 2 ... 9]\n", `component 2 is "..."`},
		{"a.csv", "id,vector\n1,[1]\n2,[nan]\n", "row 3"},
		{"a.csv", "id,vector\n1,[1]\n,[1]\n", "row 3"},
		{"a.json", `[{"id":1,"vector":[1]},{"id":2`, "row 2: invalid JSON"},
		{"a.json", `[{"id":1,"vector":[1]}`, "invalid JSON"},
		{"a.json", `{"rows":[{"id":1,"vector":[1]}]`, "invalid JSON"},
		{"a.json", `[{"id":1,"vector":[1]}] [{"id":2,"vector":[1]}]`, "further JSON"},
		{"a.json", `[{"id":1,"vector":[1]},7]`, "row 2"},
		{"a.jsonl.gz", compressed[:len(compressed)-3], "gzip file is truncated"},
		{"a.parquet.gz", compressed, "gunzip"},
	} {
		require.ErrorContains(
			t,
			(&memoryService{}).importFile(t, writeInput(t, test.name, test.text)),
			test.expected,
			test.text,
		)
	}
}

func TestDirectoryIsImportedInNumericOrderWithoutMarkers(t *testing.T) {
	runOnBothStores(t, map[string]string{
		"_SUCCESS":                  "",
		"day=1/.part-2.jsonl.crc":   "checksum",
		"day=1/part-2.jsonl":        `{"id":1,"vector":[2]}`,
		"day=1/part-10.jsonl":       `{"id":1,"vector":[10]}`,
		"day=2/part-0.csv":          "id,vector\n2,[3]",
		"_temporary/0/part-0.jsonl": "invalid",
	}, func(service *memoryService, err error) {
		require.NoError(t, err)
		require.Equal(
			t,
			`{"id":1,"vector":[10.0],"day":1}`+"\n"+`{"id":2,"vector":[3.0],"day":2}`+"\n",
			service.exportText(t),
		)
	})
}

func TestDirectoryWithOtherThanFinalRowsIsRefused(t *testing.T) {
	for name, expected := range map[string]string{
		"_delta_log/0.json": "Delta Lake", "metadata/v1.metadata.json": "Iceberg", "_temporary/0/a.jsonl": "has not finished",
		"README.md": "names no format",
	} {
		runOnBothStores(t, map[string]string{"0.jsonl": twoRows, name: "{}"}, func(service *memoryService, err error) {
			require.ErrorContains(t, err, expected)
			require.Nil(t, service.schema)
		})
	}
}

func TestNumPyColumnsAreJoinedByRow(t *testing.T) {
	files := map[string]string{
		"1/id.npy":     formatNumPy[int64]("<i8", "(2,)", 1, 2),
		"1/name.npy":   formatNumPy[int32]("<U2", "(2,)", 'é', 0, 'b', 'c'),
		"1/$meta.npy":  formatNumPy[int32]("<U7", "(2,)", []int32(`{"k":1}{"k":2}`)...),
		"1/vector.npy": formatNumPy[float32]("<f4", "(2, 1)", 0.5, 2),
	}
	runOnBothStores(t, files, func(service *memoryService, err error) {
		require.NoError(t, err)
		require.Equal(
			t,
			`{"id":1,"name":"é","vector":[0.5],"k":1}`+"\n"+`{"id":2,"name":"bc","vector":[2.0],"k":2}`+"\n",
			service.exportText(t),
		)
	})
	for text, expected := range map[string]string{
		formatNumPy[int64]("<i8", "(1,)", 1): "it has 1 rows", formatNumPy[int64]("<i8", "(2,)", 1): "truncated",
	} {
		invalid := maps.Clone(files)
		invalid["1/id.npy"] = text
		runOnBothStores(t, invalid, func(_ *memoryService, err error) { require.ErrorContains(t, err, expected) })
	}
}

func TestObjectOfSeveralPartsIsImportedAndItsReplacementIsDetected(t *testing.T) {
	store, temporaryDirectory := objstore.NewMemory(), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	etags := map[string]string{}
	putObject := func(key, text string) (err error) {
		etags[key], err = store.Put(t.Context(), key, []byte(text), objstore.PutOptions{IfMatch: etags[key]})
		return err
	}
	require.NoError(
		t,
		putObject("0.jsonl", strings.Replace(twoRows, "\n", strings.Repeat(" ", downloadPartBytes-30)+"\n", 1)),
	)
	options := ImportOptions{Parallelism: 1, OpenBucket: func(string) (objstore.Store, error) { return store, nil }}
	service := &memoryService{}
	require.NoError(t, service.importWithOptions(t, options, "s3://bucket/0.jsonl"))
	require.Equal(t, twoRows, service.exportText(t))

	// With one request at a time, the first has ended before the last object is read again.
	for _, key := range []string{"0.jsonl", "1.jsonl", "2.jsonl"} {
		require.NoError(t, putObject(key, twoRows))
	}
	service.injectFault = func() error { return putObject("2.jsonl", strings.Replace(twoRows, "4", "5", 1)) }
	require.ErrorIs(t, service.importWithOptions(t, options, "s3://bucket"), errFileChanged)
	downloads, err := filepath.Glob(filepath.Join(temporaryDirectory, "segue-import-*"))
	require.NoError(t, err)
	require.Empty(t, downloads)
}
