package shard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

const testPartitionCount = 6

func makeAddition(field *seguepb.Field) *seguepb.SchemaChange {
	field.Nullable = true
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}}
}

// applyChange commits a change at a time that equals the next serial, which is also the write time of that row.
func (c *testCluster) applyChange(change *seguepb.SchemaChange) records {
	return c.commit(func(collection *seguepb.CollectionRecord, _ *seguepb.ShardContents) {
		require.NoError(c.t, schema.ApplyChange(collection, change, int64(c.lastSerial+1)))
		if c.firstSerials == nil {
			c.firstSerials = map[uint32]int{}
		}
		for _, field := range collection.GetSchema().GetFields()[len(c.schema.GetFields()):] {
			c.firstSerials[field.GetId()] = c.lastSerial + 1
		}
		c.schema = collection.GetSchema()
	})
}

// getAddedValue returns nil for a null.
func (c *testCluster) getAddedValue(field *seguepb.Field, serial int) []byte {
	switch firstSerial, isAdded := c.firstSerials[field.GetId()]; {
	case !isAdded || serial < firstSerial:
		return field.DefaultValue
	case field.GetHidden() == schema.PartitionField:
		return schema.EncodeInt64(int64(serial % testPartitionCount))
	case field.GetHidden() == schema.WriteTimeField:
		return schema.EncodeInt64(int64(serial))
	case field.GetType() == schema.TypeString:
		return fmt.Append(nil, "tier", serial%3)
	case serial%11 == 0:
		return nil
	}
	return schema.EncodeInt64(int64(serial % 11))
}

func (c *testCluster) appendAddedValue(values *column.Column, serial int) {
	if value := c.getAddedValue(schema.FindField(c.schema, values.FieldID), serial); value != nil {
		values.Append(value)
	} else {
		values.AppendNull()
	}
}

func changeDefinition(c *testCluster, step int) {
	switch step {
	case 14:
		c.applyChange(makeAddition(&seguepb.Field{Name: "score", Type: schema.TypeInt64}))
	case 18:
		for id := 1; id < testPartitionCount; id++ {
			c.applyChange(
				&seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: fmt.Sprint(id)}},
			)
		}
	case 24:
		c.applyChange(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 1}})
	case 28, 44:
		c.applyChange(
			&seguepb.SchemaChange{
				Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: fmt.Sprint(step % 5)},
			},
		)
	case 34:
		c.applyChange(
			makeAddition(&seguepb.Field{Name: "tier", Type: schema.TypeString, DefaultValue: []byte("standard")}),
		)
	case 38, 54:
		c.commit(func(collection *seguepb.CollectionRecord, _ *seguepb.ShardContents) {
			collection.RowRemoval.CutoffUnixMs = int64(c.lastSerial - 3000)
			collection.RowRemoval.Revision++
		})
	}
}

func (c *testCluster) isRemoved(view *shard.View, row storedRow) bool {
	getInteger := func(kind seguepb.HiddenField) int64 {
		if field := schema.FindHiddenField(view.GetSchema(), kind); field != nil {
			return column.Cast[int64](c.getAddedValue(field, row.serial))[0]
		}
		return 0
	}
	id := getInteger(schema.PartitionField)
	isDropped := id > 0 && id <= int64(view.GetSchema().GetLastPartitionId()) &&
		schema.FindPartition(view.GetSchema(), fmt.Sprint(id)) == nil
	return isDropped || getInteger(schema.WriteTimeField) < view.GetRemovalCutoff()
}

// checkAddedFields compares a query and a search of each field that all views have with the log.
func (c *testCluster) checkAddedFields(random *rand.Rand, views []*shard.View) {
	common := views[0].GetSchema()
	var expected []storedRow
	for _, view := range views {
		if view.GetSchema().GetEpoch() < common.GetEpoch() {
			common = view.GetSchema()
		}
		live := slices.DeleteFunc(c.getExpectedRows(view), func(row storedRow) bool { return c.isRemoved(view, row) })
		assert.Len(c.t, live, view.CountLiveRows())
		expected = append(expected, live...)
	}
	request := &seguepb.ReadRequest{Limit: modelKeyCount}
	for _, field := range common.GetFields() {
		request.OutputFieldIds = append(request.OutputFieldIds, field.GetId())
	}
	condition := [][3]string{
		{"score", "score is null", ""}, {"score", "score == 3", string(schema.EncodeInt64(3))},
		{"tier", "tier == 'standard'", "standard"}, {"tier", "tier == 'tier1'", "tier1"}, {},
	}[random.IntN(5)]
	if field := schema.FindFieldByName(common, condition[0]); field != nil {
		request.Filter, _ = filter.Parse(common, condition[1], nil)
		expected = slices.DeleteFunc(expected, func(row storedRow) bool {
			return string(c.getAddedValue(field, row.serial)) != condition[2]
		})
	}
	slices.SortFunc(expected, func(left, right storedRow) int { return left.key - right.key })
	expectedRows := c.makeBatch(expected)
	// An approximate search whose limit exceeds the matching rows returns exactly those.
	search := &seguepb.Search{
		FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](makeVector(random.Int())),
	}
	for _, request.Search = range []*seguepb.Search{nil, search} {
		response := executor.Execute(c.t.Context(), views, request)
		if !assert.Empty(c.t, response.GetErrorMessage()) {
			return
		}
		keys := column.FromProto(response.GetColumns()[0])
		order := make([]uint32, keys.Len())
		for row := range order {
			order[row] = uint32(row)
		}
		slices.SortFunc(
			order,
			func(left, right uint32) int { return column.CompareKeys(&keys, int(left), &keys, int(right)) },
		)
		for index, data := range response.GetColumns() {
			values := column.FromProto(data)
			actual := values.Select(order)
			assert.True(
				c.t,
				slices.Equal(expectedRows[index].Data, actual.Data) &&
					slices.Equal(expectedRows[index].Nulls, actual.Nulls),
				"field %d with the filter %q: %d rows, expected %d",
				values.FieldID,
				condition[1],
				keys.Len(),
				len(expected),
			)
		}
	}
}

// applyChunk gives replica the earliest definition with which it can read the chunk at sequence.
func (c *testCluster) applyChunk(replica *shard.Replica, sequence uint64) error {
	err := replica.Apply(c.chunks[sequence])
	for index := 0; errors.Is(err, format.ErrUnknownColumns); index++ {
		assert.NoError(c.t, replica.ApplyDefinition(c.history[index].collection))
		err = replica.Apply(c.chunks[sequence])
	}
	return err
}

// addOriginalReplicas returns replicas with the first schema, which share their merged indexes.
func (c *testCluster) addOriginalReplicas(hashRanges []*seguepb.HashRange) (replicas []*shard.Replica) {
	latest := c.schema
	c.schema = c.history[0].collection.GetSchema()
	index := nodeindex.New(c.schema)
	index.ExtendSchema(latest)
	for _, hashRange := range hashRanges {
		replica := c.addReplica(c.t.Context(), index, hashRange)
		index.SetGroup(replica, 1)
		c.loadRecords(replica, c.history[0])
		replicas = append(replicas, replica)
	}
	c.schema = latest
	return replicas
}

func TestReplicasAgreeWithLogInAnyOrderOfDefinitionsAppliesAndLoads(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := generateHistoryWith(t, seed, changeDefinition)
			replicas, revisions := c.addOriginalReplicas(halfRanges), []int{0, 0}
			var heldViews []*shard.View
			for step := 0; step < 60 && !t.Failed(); step++ {
				var views []*shard.View
				for index, replica := range replicas {
					advance := func() error {
						if random.IntN(8) == 0 {
							revision := min(revisions[index]+random.IntN(6), len(c.history)-1)
							return replica.ApplyDefinition(c.history[revision].collection)
						}
						if sequence := replica.GetEndSequence(); sequence < c.getEndSequence() && random.IntN(2) == 0 {
							return c.applyChunk(replica, sequence)
						}
						return nil
					}
					require.NoError(t, advance())
					if random.IntN(3) == 0 {
						revisions[index] = min(revisions[index]+1+random.IntN(2), len(c.history)-1)
						c.beforeOpen = []func() error{nil, advance}[random.IntN(2)]
						c.loadRecords(replica, c.history[revisions[index]])
						c.beforeOpen = nil
					}
					if random.IntN(3) == 0 {
						c.updateIndex(replica)
					}
					view, _ := replica.AcquireView()
					views = append(views, view)
				}
				c.checkAddedFields(random, views)
				heldViews = append(heldViews, views...)
			}
			for _, view := range heldViews {
				c.checkAddedFields(random, []*shard.View{view})
				view.Release()
			}
		})
	}
}

func TestConcurrentReadsAgreeWithLogDuringDefinitionsAppliesAndLoads(t *testing.T) {
	for seed := range uint64(1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := generateHistoryWith(t, 100+seed, changeDefinition)
			replicas := c.addOriginalReplicas(halfRanges)
			var writers sync.WaitGroup
			var runningCount atomic.Int32
			readStarted := make(chan struct{}, 2*len(replicas))
			startWriter := func(stepCount int, runStep func(step int) error) {
				runningCount.Add(1)
				writers.Go(func() {
					defer runningCount.Add(-1)
					for step := range stepCount {
						<-readStarted
						assert.NoError(t, runStep(step))
					}
				})
			}
			for _, replica := range replicas {
				startWriter(len(c.chunks)-1, func(step int) error { return c.applyChunk(replica, uint64(step+1)) })
				startWriter(len(c.history), func(step int) error {
					return replica.LoadManifest(t.Context(), c.history[step].collection, c.history[step].manifest)
				})
			}
			for runningCount.Load() > 0 {
				for len(readStarted) < cap(readStarted) {
					readStarted <- struct{}{}
				}
				first, _ := replicas[0].AcquireView()
				second, _ := replicas[1].AcquireView()
				c.checkAddedFields(random, []*shard.View{first, second})
				first.Release()
				second.Release()
			}
			writers.Wait()
		})
	}
}

func TestAddedFieldOpensNoFileAndKeepsTheMergedIndex(t *testing.T) {
	c := newTestCluster(t, schema.TypeInt64)
	c.version = 2
	c.trainCodebook(2000)
	for first := 0; first < 2000; first += 1000 {
		c.writeChunk(testWrite{record.Insert, makeKeyRange(first, first+1000)})
		c.flushLog(c.getEndSequence())
	}
	replica := c.loadLatest(wholeRange)
	findMerged := func() *nodeindex.Merged {
		view, _ := replica.AcquireView()
		defer view.Release()
		c.checkAddedFields(rand.New(rand.NewPCG(0, 0)), []*shard.View{view})
		return nodeindex.GetBinding(view).FindField(3, 0).Indexes[0].Merged
	}
	before := findMerged()
	c.beforeOpen = func() error { return errors.New("a file was opened") }
	c.loadRecords(replica, c.applyChange(makeAddition(&seguepb.Field{Name: "other", Type: schema.TypeInt64})))
	c.updateIndex(replica)
	require.Same(t, before.Source.Index, findMerged().Source.Index)
}

func TestRetainedViewOfAnIteratorGetsAnAddedField(t *testing.T) {
	c := newTestCluster(t, schema.TypeInt64)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 20)})
	c.flushLog(c.getEndSequence())
	c.writeChunk(testWrite{record.Insert, makeKeyRange(20, 30)})
	replica := c.loadLatest(wholeRange)
	request := &seguepb.ReadRequest{Limit: 100, Iteration: &seguepb.Iteration{Id: 1}, Search: &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  seguepb.Metric_METRIC_L2,
		Vectors: column.Cast[byte](makeVector(0)),
		Exact:   true,
	}}
	countHits := func() uint32 {
		view, _ := replica.AcquireView()
		defer view.Release()
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Empty(t, response.GetErrorMessage())
		return response.GetHitCounts()[0]
	}
	require.EqualValues(t, 30, countHits())
	changed := c.applyChange(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 1}})
	require.NoError(t, replica.ApplyDefinition(changed.collection))
	c.writeChunk(testWrite{record.Insert, makeKeyRange(30, 40)})
	c.applyLog(replica, c.getEndSequence())
	request.RequiredFeatures = uint64(feature.IterationViews)
	request.Filter = filter.MatchGreater(schema.FindHiddenField(c.schema, schema.WriteTimeField), schema.EncodeInt64(0))
	require.EqualValues(t, 30, countHits())
}
