// Command go checks a cluster with the unmodified Milvus Go client: go ADDRESS COLLECTION. It repeats a step of
// writes and checked reads until its standard input closes, and prints a line after each step.
// With the first argument write-commands, it runs the writes of its standard input instead, with keyed-writes,
// those of runKeyedWrites, with keyed-catalog-calls, runKeyedCatalogCalls, and with field-types, runFieldTypes.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/entity"
	"github.com/milvus-io/milvus/client/v2/index"
	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

const (
	rowsPerStep = 10
	stepTimeout = time.Minute
)

// workload has a model of the live keys. Three consecutive keys share a vector, and key order is distance order.
type workload struct {
	client     *milvusclient.Client
	collection string
	liveKeys   map[int64]bool
	nextKey    int64
}

func makeVector(key int64) []float32 { return []float32{float32(key / 3), 0} }

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func requireNoError(err error) { requireSuccess(0, err) }

func requireKeys(operation string, actual, expected []int64) {
	if !slices.Equal(actual, expected) {
		log.Panicf("%s returned %v, expected %v", operation, actual, expected)
	}
}

func getIntegers(values column.Column) []int64 { return values.(*column.ColumnInt64).Data() }

func (w *workload) createCollection(ctx context.Context) {
	schema := entity.NewSchema().WithDynamicFieldEnabled(true).
		WithField(entity.NewField().WithName("id").WithDataType(entity.FieldTypeInt64).WithIsPrimaryKey(true)).
		WithField(entity.NewField().WithName("vector").WithDataType(entity.FieldTypeFloatVector).WithDim(2)).
		WithField(entity.NewField().WithName("tenant").WithDataType(entity.FieldTypeVarChar).WithMaxLength(8).WithIsPartitionKey(true)).
		WithField(entity.NewField().WithName("stock").WithDataType(entity.FieldTypeInt64).WithDefaultValueLong(7)).
		WithField(entity.NewField().WithName("sizes").WithDataType(entity.FieldTypeArray).WithElementType(entity.FieldTypeInt64).WithMaxCapacity(2)).
		WithField(entity.NewField().WithName("details").WithDataType(entity.FieldTypeJSON))
	requireNoError(
		w.client.CreateCollection(
			ctx,
			milvusclient.NewCreateCollectionOption(w.collection, schema).
				WithShardNum(2).
				WithConsistencyLevel(entity.ClStrong),
		),
	)
	indexOption := milvusclient.NewCreateIndexOption(w.collection, "vector", index.NewHNSWIndex(entity.L2, 8, 64))
	requireNoError(requireSuccess(w.client.CreateIndex(ctx, indexOption)).Await(ctx))
	load := requireSuccess(w.client.LoadCollection(ctx, milvusclient.NewLoadCollectionOption(w.collection)))
	requireNoError(load.Await(ctx))
}

func (w *workload) insertRows(ctx context.Context) {
	var keys []int64
	var vectors [][]float32
	var sizes [][]int64
	var details [][]byte
	for key := w.nextKey; key < w.nextKey+rowsPerStep; key++ {
		keys, vectors, sizes = append(keys, key), append(vectors, makeVector(key)), append(sizes, []int64{key, -1})
		details, w.liveKeys[key] = append(details, fmt.Appendf(nil, `{"keys":[%d]}`, key)), true
	}
	result := requireSuccess(w.client.Insert(ctx, milvusclient.NewColumnBasedInsertOption(w.collection).
		WithInt64Column("id", keys).
		WithFloatVectorColumn("vector", 2, vectors).
		WithVarcharColumn("tenant", slices.Repeat([]string{"a"}, rowsPerStep)).
		WithColumns(column.NewColumnInt64Array("sizes", sizes), column.NewColumnJSONBytes("details", details))))
	requireKeys("insert", getIntegers(result.IDs), keys)
	w.nextKey += rowsPerStep
}

func (w *workload) runStep(ctx context.Context) {
	key := w.nextKey
	w.insertRows(ctx)
	requireSuccess(
		w.client.Delete(ctx, milvusclient.NewDeleteOption(w.collection).WithInt64IDs("id", []int64{key + 5})),
	)
	delete(w.liveKeys, key+5)
	expected := slices.Sorted(maps.Keys(w.liveKeys))

	rows := requireSuccess(
		w.client.Query(ctx, milvusclient.NewQueryOption(w.collection).WithOutputFields("id", "stock").
			WithFilter(`details["keys"][0] == {key} and array_contains(sizes, -1) and tenant == "a"`).
			WithTemplateParam("key", key)),
	)
	requireKeys(
		"query",
		slices.Concat(getIntegers(rows.GetColumn("id")), getIntegers(rows.GetColumn("stock"))),
		[]int64{key, 7},
	)
	hits := requireSuccess(
		w.client.Search(
			ctx,
			milvusclient.NewSearchOption(w.collection, 10, []entity.Vector{entity.FloatVector{0, 0}}).
				WithSearchParam("radius", "1.5"),
		),
	)
	requireKeys("range search", getIntegers(hits[0].IDs), expected[:5])

	origin := entity.FloatVector{0, 0}
	grouped := milvusclient.NewSearchOption(w.collection, 2, []entity.Vector{origin}).WithGroupByField("id")
	hits = requireSuccess(w.client.Search(ctx, grouped))
	requireKeys("grouped search", getIntegers(hits[0].GroupByValue), expected[:2])
	hybrid := milvusclient.NewHybridSearchOption(
		w.collection,
		2,
		milvusclient.NewAnnRequest(
			"vector",
			2,
			origin,
		),
		milvusclient.NewAnnRequest("vector", 1, origin).WithFilter("id > 0"),
	)
	hits = requireSuccess(w.client.HybridSearch(ctx, hybrid.WithReranker(milvusclient.NewRRFReranker())))
	requireKeys("hybrid search", getIntegers(hits[0].IDs), []int64{1, 0})

	batchSize := len(expected)/4 + 1
	queryOption := milvusclient.NewQueryIteratorOption(w.collection).WithBatchSize(batchSize).WithOutputFields("id")
	requireKeys("query iterator", collectKeys(ctx, requireSuccess(w.client.QueryIterator(ctx, queryOption))), expected)
	searchOption := milvusclient.NewSearchIteratorOption(w.collection, entity.FloatVector{0, 0}).
		WithBatchSize(batchSize).
		WithOutputFields("id")
	requireKeys(
		"search iterator",
		collectKeys(ctx, requireSuccess(w.client.SearchIterator(ctx, searchOption))),
		expected,
	)
}

func collectKeys(ctx context.Context, iterator milvusclient.QueryIterator) (keys []int64) {
	for {
		page, err := iterator.Next(ctx)
		if errors.Is(err, io.EOF) {
			return keys
		}
		requireNoError(err)
		keys = append(keys, getIntegers(page.GetColumn("id"))...)
	}
}

func (w *workload) checkCatalogCalls(ctx context.Context) {
	alias := w.collection + "_alias"
	requireNoError(w.client.CreateAlias(ctx, milvusclient.NewCreateAliasOption(w.collection, alias)))
	requireNoError(requireSuccess(w.client.Flush(ctx, milvusclient.NewFlushOption(alias))).Await(ctx))
	compactionID := requireSuccess(w.client.Compact(ctx, milvusclient.NewCompactOption(w.collection)))
	for requireSuccess(w.client.GetCompactionState(ctx, milvusclient.NewGetCompactionStateOption(compactionID))) != entity.CompactionStateCompleted {
		time.Sleep(50 * time.Millisecond)
	}
	counts := requireSuccess(w.client.Query(ctx, milvusclient.NewQueryOption(alias).WithOutputFields("count(*)")))
	requireKeys("count", getIntegers(counts.GetColumn("count(*)")), []int64{int64(len(w.liveKeys))})
	err := w.client.CreateResourceGroup(ctx, milvusclient.NewCreateResourceGroupOption("other"))
	if err == nil || !strings.Contains(err.Error(), "CreateResourceGroup") {
		log.Panicf("CreateResourceGroup returned %v, expected an error that names the call", err)
	}
	requireNoError(w.client.DropAlias(ctx, milvusclient.NewDropAliasOption(alias)))
	requireNoError(w.client.DropCollection(ctx, milvusclient.NewDropCollectionOption(w.collection)))
	if requireSuccess(w.client.HasCollection(ctx, milvusclient.NewHasCollectionOption(w.collection))) {
		log.Panic("the collection exists after its drop")
	}
}

func runWithTimeout(step func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	step(ctx)
}

func main() {
	switch os.Args[1] {
	case "write-commands":
		runWriteCommands(os.Args[2], os.Args[3])
		return
	case "field-types":
		runWithTimeout(func(ctx context.Context) { runFieldTypes(ctx, os.Args[2], os.Args[3]) })
		return
	case "schema-changes":
		runWithTimeout(func(ctx context.Context) { runSchemaChanges(ctx, os.Args[2], os.Args[3]) })
		return
	case "keyed-writes":
		runKeyedWrites(os.Args[2], os.Args[3])
		return
	case "keyed-catalog-calls":
		runKeyedCatalogCalls(os.Args[2], os.Args[3])
		return
	}
	input, closeInput := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		closeInput()
	}()
	w := &workload{collection: os.Args[2], liveKeys: map[int64]bool{}}
	runWithTimeout(func(ctx context.Context) {
		w.client = requireSuccess(milvusclient.New(ctx, &milvusclient.ClientConfig{Address: os.Args[1]}))
		w.createCollection(ctx)
	})
	for isLast := false; !isLast; isLast = input.Err() != nil {
		runWithTimeout(w.runStep)
		fmt.Println("step finished")
	}
	runWithTimeout(w.checkCatalogCalls)
}
