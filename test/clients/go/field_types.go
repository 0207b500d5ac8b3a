package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/entity"
	"github.com/milvus-io/milvus/client/v2/index"
	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

// runFieldTypes prints the results that ../python/test_field_types.py describes.
func runFieldTypes(ctx context.Context, address, database string) {
	client := requireSuccess(milvusclient.New(ctx, &milvusclient.ClientConfig{Address: address}))
	requireNoError(client.CreateDatabase(ctx, milvusclient.NewCreateDatabaseOption(database)))
	requireNoError(client.UseDatabase(ctx, milvusclient.NewUseDatabaseOption(database)))
	newField := func(name string, dataType entity.FieldType) *entity.Field {
		return entity.NewField().WithName(name).WithDataType(dataType)
	}
	schema := entity.NewSchema().
		WithField(newField("id", entity.FieldTypeInt64).WithIsPrimaryKey(true)).
		WithField(newField("title", entity.FieldTypeVarChar).WithMaxLength(99).WithEnableAnalyzer(true).
			WithEnableMatch(true).WithAnalyzerParams(map[string]any{"type": "english"})).
		WithField(newField("terms", entity.FieldTypeSparseVector)).
		WithField(newField("sparse", entity.FieldTypeSparseVector)).
		WithField(newField("float16", entity.FieldTypeFloat16Vector).WithDim(2)).
		WithField(newField("bfloat16", entity.FieldTypeBFloat16Vector).WithDim(2)).
		WithFunction(entity.NewFunction().WithName("bm25").WithType(entity.FunctionTypeBM25).
			WithInputFields("title").WithOutputFields("terms"))
	creation := milvusclient.NewCreateCollectionOption("items", schema).WithConsistencyLevel(entity.ClStrong)
	requireNoError(client.CreateCollection(ctx, creation.WithIndexOptions(
		milvusclient.NewCreateIndexOption("items", "terms", index.NewSparseInvertedIndex(entity.BM25, 0)),
		milvusclient.NewCreateIndexOption("items", "sparse", index.NewSparseInvertedIndex(entity.IP, 0)),
		milvusclient.NewCreateIndexOption("items", "float16", index.NewAutoIndex(entity.L2)),
		milvusclient.NewCreateIndexOption("items", "bfloat16", index.NewAutoIndex(entity.IP)),
	)))

	newSparse := func(value float32) entity.SparseEmbedding {
		return requireSuccess(entity.NewSliceSparseEmbedding([]uint32{3}, []float32{value}))
	}
	vectors := [][]float32{{1, 2}, {3, 0.5}}
	requireSuccess(client.Insert(ctx, milvusclient.NewColumnBasedInsertOption("items").
		WithInt64Column("id", []int64{1, 2}).WithVarcharColumn("title", []string{"Red boots", "Boot"}).
		WithFloat16VectorColumn("float16", 2, vectors).WithBFloat16VectorColumn("bfloat16", 2, vectors).
		WithColumns(column.NewColumnSparseVectors("sparse", []entity.SparseEmbedding{newSparse(2), newSparse(1)}))))

	results, query := map[string]any{}, entity.FloatVector{3, 0}
	for field, vector := range map[string]entity.Vector{
		"terms": entity.Text("boots"), "sparse": newSparse(1),
		"float16": query.ToFloat16Vector(), "bfloat16": query.ToBFloat16Vector(),
	} {
		option := milvusclient.NewSearchOption("items", 5, []entity.Vector{vector}).WithANNSField(field)
		results[field] = getIntegers(requireSuccess(client.Search(ctx, option))[0].IDs)
	}
	matched := requireSuccess(client.Query(ctx, milvusclient.NewQueryOption("items").
		WithFilter("TEXT_MATCH(title, 'red')").WithOutputFields("float16", "bfloat16")))
	results["matched"] = []entity.FloatVector{
		matched.GetColumn("float16").(*column.ColumnFloat16Vector).Data()[0].ToFloat32Vector(),
		matched.GetColumn("bfloat16").(*column.ColumnBFloat16Vector).Data()[0].ToFloat32Vector(),
	}
	results["collections"] = requireSuccess(client.ListCollections(ctx, milvusclient.NewListCollectionOption()))
	requireNoError(json.NewEncoder(os.Stdout).Encode(results))
}
