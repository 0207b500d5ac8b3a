package recall

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	metricL2           = seguepb.Metric_METRIC_L2
	metricInnerProduct = seguepb.Metric_METRIC_INNER_PRODUCT
	metricCosine       = seguepb.Metric_METRIC_COSINE

	vectorFieldID = 102
	resultCount   = 10
)

var codecs = allcodecs.NewSet()

// collectionConfig describes the rows of a collection. A row's key is its index in vectors.
type collectionConfig struct {
	metric  seguepb.Metric
	vectors [][]float32
	// tags holds the values of the field "tag". Nil means zeros.
	tags []int64
	// codebook is trained on vectors if it is nil.
	codebook *ivf.Codebook
	// shardCount and version default to 1 and 2.
	shardCount int
	version    format.Version
	// The rows for which isDeleted is true are deleted through the log, or never stored if isCompacted is set.
	isDeleted   func(row int) bool
	isCompacted bool
}

// collection has the replicas of all shards, and searches them as a proxy does.
type collection struct {
	collectionConfig
	t        *testing.T
	schema   *seguepb.Schema
	store    objstore.Store
	replicas []*shard.Replica
	indexes  []*nodeindex.Index
	// distanceLimits caches findDistanceLimit.
	distanceLimits map[distanceLimitKey]float64
}

type distanceLimitKey struct {
	query  *float32
	filter string
}

// runEnds are the cumulative shares of a shard's sorted runs. The other rows are unflushed.
var runEnds = []float64{0.85, 0.95, 0.98}

func drawSample(vectors [][]float32) (sample []float32) {
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(vectors))
	for _, row := range order[:ivf.GetSampleRowCount(len(vectors), len(vectors[0]))] {
		sample = append(sample, vectors[row]...)
	}
	return sample
}

func trainCodebook(t *testing.T, metric seguepb.Metric, vectors [][]float32, shardCount int) *ivf.Codebook {
	config := ivf.TrainConfig{
		Dimension: len(vectors[0]), Metric: metric, CollectionRowCount: len(vectors), ShardCount: shardCount, Seed: 1,
	}
	trained, err := ivf.Train(t.Context(), drawSample(vectors), config)
	require.NoError(t, err)
	return trained
}

func newCollection(t *testing.T, config collectionConfig) *collection {
	c := &collection{collectionConfig: config, t: t, store: objstore.NewMemory()}
	c.distanceLimits = map[distanceLimitKey]float64{}
	c.shardCount, c.version = cmp.Or(c.shardCount, 1), cmp.Or(c.version, 2)
	if c.tags == nil {
		c.tags = make([]int64, len(c.vectors))
	}
	if c.isDeleted == nil {
		c.isDeleted = func(int) bool { return false }
	}
	if c.codebook == nil {
		c.codebook = trainCodebook(t, c.metric, c.vectors, c.shardCount)
	}
	c.schema = &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
		{Id: 101, Name: "tag", Type: seguepb.DataType_DATA_TYPE_INT64},
		{
			Id: vectorFieldID, Name: "vector", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR,
			Dimension: uint32(len(c.vectors[0])),
		},
	}}
	file := c.storeFile("codebook", format.KindCodebook, codebook.Version, codebook.Encode(c.codebook.Codebook))
	collectionRecord := &seguepb.CollectionRecord{
		Schema:    c.schema,
		Codebooks: []*seguepb.CodebookReference{{Id: 1, FieldId: vectorFieldID, Active: true, File: file}},
	}
	for shardIndex := range uint64(c.shardCount) {
		c.loadShard(collectionRecord, &seguepb.Shard{Id: uint32(shardIndex + 1), Range: &seguepb.HashRange{
			Start: schema.HashSpace * shardIndex / uint64(c.shardCount),
			End:   schema.HashSpace * (shardIndex + 1) / uint64(c.shardCount),
		}})
	}
	return c
}

func (c *collection) storeFile(
	key string, kind format.Kind, version format.Version, data []byte,
) *seguepb.FileReference {
	require.NoError(c.t, objstore.Create(c.t.Context(), c.store, key, data, nil))
	return catalog.NewFileReference(key, kind, version, data)
}

func (c *collection) makeBatch(rows []int) column.Batch {
	batch := schema.NewBatch(c.schema)
	for _, row := range rows {
		batch[0].AppendInt64(int64(row))
		batch[1].AppendInt64(c.tags[row])
		batch[2].Append(column.Cast[byte](c.vectors[row]))
	}
	return batch
}

func (c *collection) getVectors(batch column.Batch) column.Vectors {
	return column.NewVectors(column.Cast[float32](batch[2].Data), c.codebook.Dimension())
}

// storeSegment stores rows in list order, as a worker does.
func (c *collection) storeSegment(rows []int, hashRange *seguepb.HashRange) *seguepb.Segment {
	lists := make([]uint32, len(rows))
	c.codebook.Assign(c.getVectors(c.makeBatch(rows)), 0, lists)
	rowsByList := make([][]int, c.codebook.ListCount())
	positions := column.Column{FieldID: schema.PositionFieldID, Width: 8}
	for index, list := range lists {
		rowsByList[list] = append(rowsByList[list], rows[index])
		positions.AppendInt64(int64(schema.MakePosition(1, 0)))
	}
	slices.Sort(lists)
	batch := append(c.makeBatch(slices.Concat(rowsByList...)), positions)
	segment := &seguepb.Segment{
		Id: fmt.Sprint("segment", rows[0]), RowCount: uint64(len(rows)), DeletesAppliedSequence: 2, Range: hashRange,
	}
	files, err := codecs.Segments[c.version-1].Encode(c.schema, batch)
	require.NoError(c.t, err)
	for _, file := range files {
		reference := c.storeFile(segment.Id+file.Suffix, format.KindSegment, c.version, file.Data)
		segment.Files = append(segment.Files, reference)
	}
	input := rabitq.BuildInput{Codebook: c.codebook.Codebook, Vectors: c.getVectors(batch), Lists: lists}
	data, err := codecs.Indexes[c.version-1].Encode(input)
	require.NoError(c.t, err)
	file := c.storeFile(segment.Id+".index", format.KindIndex, c.version, data)
	segment.Indexes = []*seguepb.IndexReference{{FieldId: vectorFieldID, CodebookId: 1, File: file}}
	return segment
}

func (c *collection) applyRecord(replica *shard.Replica, operation record.Operation, rows []int) {
	if len(rows) == 0 {
		return
	}
	mutation := record.Mutation{Operation: operation, Rows: c.makeBatch(rows)}
	if operation == record.Delete {
		mutation.Rows = mutation.Rows[:1]
	}
	data, err := codecs.Records[c.version-1].Encode(c.schema, mutation)
	require.NoError(c.t, err)
	sequence := replica.GetEndSequence()
	entry := wal.Entry{Position: schema.MakePosition(sequence, 0), RowCount: len(rows), Version: c.version, Data: data}
	require.NoError(c.t, replica.Apply(wal.Batch{EndSequence: sequence + 1, Entries: []wal.Entry{entry}}))
}

func (c *collection) loadShard(collectionRecord *seguepb.CollectionRecord, loaded *seguepb.Shard) {
	var rows []int
	for row := range c.vectors {
		hash := schema.HashKey(column.Cast[byte]([]int64{int64(row)}))
		if schema.ContainsHash(loaded.Range, hash) && (!c.isCompacted || !c.isDeleted(row)) {
			rows = append(rows, row)
		}
	}
	contents, start := &seguepb.ShardContents{FlushSequence: 2}, 0
	for _, share := range runEnds {
		end := int(share * float64(len(rows)))
		contents.Segments = append(contents.Segments, c.storeSegment(rows[start:end], loaded.Range))
		start = end
	}
	files, err := filecache.New(c.t.TempDir(), c.store, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	index := nodeindex.New(c.schema)
	replica, err := index.NewReplica(c.t.Context(), shard.Config{
		Schema: c.schema, Shard: loaded, Codecs: codecs, Files: files, Codebooks: shard.NewCodebookCache(),
	})
	require.NoError(c.t, err)
	c.t.Cleanup(replica.Close)
	require.NoError(c.t, replica.LoadManifest(c.t.Context(), collectionRecord, &seguepb.Manifest{Contents: contents}))
	c.applyRecord(replica, record.Insert, rows[start:])
	c.applyRecord(replica, record.Delete, slices.DeleteFunc(rows, func(row int) bool { return !c.isDeleted(row) }))
	c.replicas, c.indexes = append(c.replicas, replica), append(c.indexes, index)
}

// searchCase is the requests of one measurement. Its zero value is an unfiltered search with default parameters.
type searchCase struct {
	filter     string
	matchesTag func(tag int64) bool
	effort     ivf.Effort
	// adjust modifies each search before its lists are ranked.
	adjust func(search *seguepb.Search)
}

// measurement describes the results and the work of several searches.
type measurement struct {
	recall, minRecall float64
	// baseRecall is the mean recall at ivf.BaseEffort, which audits of easier queries may have selected.
	baseRecall float64
	// readBytes is the mean size of the codes and vectors that a search reads.
	readBytes float64
}

// computeDistance reads only immutable vectors, and the race detector would make it most of a test's time.
//
//go:norace
func (c *collection) computeDistance(query, row []float32) float64 {
	switch c.metric {
	case metricL2:
		var distance float64
		for index, element := range query {
			difference := float64(element) - float64(row[index])
			distance += difference * difference
		}
		return distance
	case metricInnerProduct:
		return -simd.DotFloat64(query, row)
	default:
		return -simd.DotFloat64(query, row) / math.Sqrt(simd.DotFloat64(row, row))
	}
}

// findDistanceLimit returns the distance of the last exact result.
func (c *collection) findDistanceLimit(query []float32, rows []int) float64 {
	best := slices.Repeat([]float64{math.Inf(1)}, resultCount)
	for _, row := range rows {
		if distance := c.computeDistance(query, c.vectors[row]); distance < best[resultCount-1] {
			best[resultCount-1] = distance
			slices.Sort(best)
		}
	}
	return best[resultCount-1]
}

// searchShards returns the rows of all shards' hits.
func (c *collection) searchShards(
	query []float32, expression *seguepb.Expression, adjust func(*seguepb.Search),
) (rows []int) {
	search := &seguepb.Search{
		FieldId: vectorFieldID, Metric: c.metric, Vectors: column.Cast[byte](query),
		HashFraction: 1 / float32(c.shardCount),
	}
	if adjust != nil {
		adjust(search)
	}
	options := ivf.RankOptions{
		K:          resultCount,
		ProbeCount: int(search.ProbeCount),
		Effort:     ivf.Effort(search.Effort),
		Filtered:   expression != nil,
	}
	search.Probes = [][]byte{c.codebook.Rank(nil, query, options)}
	for _, replica := range c.replicas {
		view, _ := replica.AcquireView()
		request := &seguepb.ReadRequest{
			Limit: resultCount, Filter: expression, Search: search, RequiredFeatures: uint64(feature.Float64Ranking),
		}
		response := executor.Execute(c.t.Context(), []*shard.View{view}, request)
		view.Release()
		require.Empty(c.t, response.GetErrorMessage())
		for _, key := range column.Cast[int64](response.GetColumns()[0].GetData()) {
			rows = append(rows, int(key))
		}
	}
	return rows
}

func (c *collection) countReadBytes() (byteCount int) {
	dimension := c.codebook.Dimension()
	for _, replica := range c.replicas {
		work := replica.GetSearchStatistics()
		byteCount += work.ScannedCodes*rabitq.GetCodeRowSize(
			dimension,
		) + work.RefinedRows*(c.codebook.CodeDimension+8) +
			work.ExactRows*4*dimension
	}
	return byteCount
}

func (c *collection) measureSearches(queries [][]float32, s searchCase) measurement {
	result := c.measureOneEffort(queries, s)
	s.effort = ivf.BaseEffort
	result.baseRecall = c.measureOneEffort(queries, s).recall
	return result
}

// measureOneEffort also requires that each result consists of distinct, live and matching rows.
func (c *collection) measureOneEffort(queries [][]float32, s searchCase) measurement {
	expression, err := filter.Parse(c.schema, s.filter, nil)
	require.NoError(c.t, err)
	var matchingRows []int
	for row, tag := range c.tags {
		if !c.isDeleted(row) && (s.matchesTag == nil || s.matchesTag(tag)) {
			matchingRows = append(matchingRows, row)
		}
	}
	adjust := func(search *seguepb.Search) {
		if search.Effort = uint32(s.effort); s.adjust != nil {
			s.adjust(search)
		}
	}
	// The first search names the columns that the merged indexes need.
	c.searchShards(queries[0], expression, adjust)
	for position, index := range c.indexes {
		require.NoError(c.t, index.Update(c.t.Context(), c.replicas[position]))
	}
	result, earlierBytes := measurement{minRecall: 1}, c.countReadBytes()
	for _, query := range queries {
		rows := c.searchShards(query, expression, adjust)
		require.GreaterOrEqual(c.t, len(rows), resultCount)
		require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(rows))), len(rows), "a row is repeated")
		key := distanceLimitKey{&query[0], s.filter}
		if _, isCached := c.distanceLimits[key]; !isCached {
			c.distanceLimits[key] = c.findDistanceLimit(query, matchingRows)
		}
		limit, foundCount := c.distanceLimits[key], 0
		for _, row := range rows {
			_, isMatching := slices.BinarySearch(matchingRows, row)
			require.True(c.t, isMatching, "row %d is deleted or does not match", row)
			if c.computeDistance(query, c.vectors[row]) <= limit {
				foundCount++
			}
		}
		recall := min(float64(foundCount)/resultCount, 1)
		result.recall, result.minRecall = result.recall+recall/float64(len(queries)), min(result.minRecall, recall)
	}
	result.readBytes = float64(c.countReadBytes()-earlierBytes) / float64(len(queries))
	return result
}

// clusteredRows draws vectors around Gaussian centers.
type clusteredRows struct {
	*rand.Rand
	centers   [][]float32
	deviation float32
}

func newClusteredRows(dimension, centerCount int, deviation float32) *clusteredRows {
	g := &clusteredRows{Rand: rand.New(rand.NewPCG(2, 3)), deviation: deviation}
	for range centerCount {
		g.centers = append(g.centers, g.drawNear(make([]float32, dimension), 1))
	}
	return g
}

func (g *clusteredRows) drawNear(center []float32, deviation float32) []float32 {
	vector := slices.Clone(center)
	for index := range vector {
		vector[index] += deviation * float32(g.NormFloat64())
	}
	return vector
}

// drawVectors also returns the index of each vector's center.
func (g *clusteredRows) drawVectors(count int) (vectors [][]float32, centers []int64) {
	for range count {
		center := g.IntN(len(g.centers))
		vectors, centers = append(vectors, g.drawNear(g.centers[center], g.deviation)), append(centers, int64(center))
	}
	return vectors, centers
}

func scaleVector(vector []float32, factor float64) {
	for index := range vector {
		vector[index] *= float32(factor)
	}
}
