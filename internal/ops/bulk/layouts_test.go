package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDirectoryColumnAppliesAcrossPlainDirectories(t *testing.T) {
	files := map[string]string{
		"country=de/job/year=2026/0.jsonl": `{"id":1,"vector":[1]}`,
		"country=de_$folder$":              "",
		"country=de/job_$folder$":          "",
	}
	runOnBothStores(t, files, func(service *memoryService, err error) {
		require.NoError(t, err)
		require.JSONEq(t, `{"id":1,"country":"de","year":2026,"vector":[1.0]}`, service.exportText(t))
	})
	runOnBothStores(t, map[string]string{"run=1/copy/run=2/0.jsonl": twoRows}, func(_ *memoryService, err error) {
		require.ErrorContains(t, err, `the values "1" and "2"`)
	})
	// A directory above the argument describes the data only if it is adjacent.
	service := &memoryService{}
	require.NoError(t, service.importFile(t, filepath.Dir(writeInput(t, "run=1/output/0.jsonl", twoRows))))
	require.Equal(t, twoRows, service.exportText(t))
}

func TestPartOfATableIsRefused(t *testing.T) {
	for marker, expected := range map[string]string{
		"_delta_log/0.json": "Delta Lake", ".hoodie/hoodie.properties": "Hudi", "metadata/v1.metadata.json": "Iceberg",
		"data/year=1/.hoodie_partition_metadata": "Hudi", "_spark_metadata/0": "Spark stream", "metadata/00001-a-b-c-d-e.metadata.json": "Iceberg", "metadata/report.pdf.metadata.json": "",
	} {
		directory, store := t.TempDir(), objstore.NewMemory()
		for _, name := range []string{"table/" + marker, "table/data/year=1/0.jsonl"} {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(twoRows), 0o644))
			require.NoError(t, objstore.Create(t.Context(), store, name, []byte(twoRows), nil))
		}
		// Some file system drivers store such a marker of a directory.
		require.NoError(t, objstore.Create(t.Context(), store, "table/data/year=1", nil, nil))
		options := ImportOptions{OpenBucket: func(string) (objstore.Store, error) { return store, nil }}
		for _, root := range []string{directory, "s3://bucket"} {
			for _, part := range []string{"data", "data/year=1/", "data/year=1/0.jsonl"} {
				if err := (&memoryService{}).importWithOptions(t, options, root+"/table/"+part); expected == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, expected, "%s %s", root, part)
				}
			}
		}
	}
}

func TestBytesOfA16BitVectorAreDecodedAndNeverInferredAsComponents(t *testing.T) {
	for dataType, data := range map[schemapb.DataType][]byte{
		schemapb.DataType_Float16Vector: {0, 60, 0, 56}, schemapb.DataType_BFloat16Vector: {128, 63, 0, 63},
	} {
		encoded, err := proto.Marshal(&schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{
			{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
			{Name: "value", DataType: dataType, TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}}},
		}})
		require.NoError(t, err)
		matrix := writeInput(t, "value.npy", formatNumPy("|u1", "(1, 4)", data...))
		keys := filepath.Join(filepath.Dir(matrix), "id.npy")
		require.NoError(t, os.WriteFile(keys, []byte(formatNumPy[int64]("<i8", "(1,)", 0)), 0o644))
		rows := `[{"id": 0, "vector": [1], "value": ` + fmt.Sprintf(
			"[%d, %d, %d, %d]",
			data[0],
			data[1],
			data[2],
			data[3],
		) + `}]`
		parquetPath := writeParquet(t, arrow.Field{Type: arrow.ListOf(arrow.PrimitiveTypes.Uint8)}, rows)
		for _, options := range []ImportOptions{
			{Paths: []string{matrix}}, {Paths: []string{keys, matrix}}, {Paths: []string{parquetPath}, Ignored: []string{"vector"}},
		} {
			service := &memoryService{}
			if options.Paths[0] != matrix {
				require.ErrorContains(t, service.importWithOptions(t, options, options.Paths...), "uint8")
			}
			_, err := service.CreateCollection(t.Context(), &milvuspb.CreateCollectionRequest{Schema: encoded})
			require.NoError(t, err)
			require.NoError(t, service.importWithOptions(t, options, options.Paths...))
			require.Equal(t, `{"id":0,"value":[1.0,0.5]}`+"\n", service.exportText(t))
		}
	}
}

func TestParquetVariantIsRefusedByName(t *testing.T) {
	variant := arrow.Field{Type: extensions.NewDefaultVariantType(), Nullable: true}
	path := writeParquet(t, variant, `[{"id": 1, "vector": [1], "value": {"metadata": "AQAA", "value": "DCo="}}]`)
	require.ErrorContains(
		t,
		(&memoryService{}).importFile(t, path),
		`column "value": no field can hold the type arrow.parquet.variant`,
	)
}

func TestCompressedExportKeepsItsDefinition(t *testing.T) {
	original := &memoryService{}
	require.NoError(
		t,
		original.importWithOptions(t, ImportOptions{ShardCount: 7}, writeInput(t, "rows.jsonl", twoRows)),
	)
	path := original.exportFile(t, "rows.jsonl")
	runOnBothStores(t, map[string]string{
		"rows.jsonl.gz":          compressText(t, bulktest.ReadFile(t, path)),
		"rows.jsonl.schema.json": bulktest.ReadFile(t, path+definitionSuffix),
	}, func(service *memoryService, err error) {
		require.NoError(t, err)
		require.EqualValues(t, 7, service.shardCount)
	})
}
