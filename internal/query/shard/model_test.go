package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

const modelKeyCount = 2500

// getExpectedRows replays the log up to each view's end sequence, and returns the rows in key order.
func (c *testCluster) getExpectedRows(views ...*shard.View) (rows []storedRow) {
	for _, view := range views {
		rows = append(rows, slices.DeleteFunc(c.getLastWrites(1, view.GetEndSequence()), func(row storedRow) bool {
			return isDelete(row) ||
				!schema.ContainsHash(view.GetShard().GetRange(), schema.HashKey(c.encodeKey(row.key)))
		})...)
	}
	slices.SortFunc(rows, func(left, right storedRow) int { return left.key - right.key })
	return rows
}

func (c *testCluster) executeRead(
	views []*shard.View,
	text string,
	request *seguepb.ReadRequest,
) *seguepb.ReadResponse {
	var err error
	request.Filter, err = filter.Parse(c.schema, text, nil)
	assert.NoError(c.t, err)
	request.OutputFieldIds = []uint32{serialFieldID, keyFieldID, labelFieldID, vectorFieldID}
	response := executor.Execute(c.t.Context(), views, request)
	assert.Empty(c.t, response.GetErrorMessage())
	assert.Len(c.t, response.GetRanges(), len(views))
	return response
}

// checkColumns compares every output field with the expected rows.
func (c *testCluster) checkColumns(expected []storedRow, response *seguepb.ReadResponse, description string) {
	for index, values := range c.makeBatch(expected) {
		data := &seguepb.ColumnData{
			FieldId: values.FieldID,
			Width:   uint32(values.Width),
			Data:    values.Data,
			Offsets: values.Offsets,
			Nulls:   values.Nulls,
		}
		if !assert.True(
			c.t,
			proto.Equal(data, response.GetColumns()[index]),
			"%s: field %d, %d rows expected",
			description,
			values.FieldID,
			len(expected),
		) {
			return
		}
	}
}

// checkReplica compares all rows of the current view with the log.
func (c *testCluster) checkReplica(replica *shard.Replica) {
	view, isLoaded := replica.AcquireView()
	require.True(c.t, isLoaded)
	defer view.Release()
	c.checkAllRows(view)
}

func (c *testCluster) checkAllRows(view *shard.View) {
	expected := c.getExpectedRows(view)
	assert.Len(c.t, expected, view.CountLiveRows())
	c.checkColumns(expected, c.executeRead([]*shard.View{view}, "", &seguepb.ReadRequest{}), "all rows")
}

func (c *testCluster) generateFilter(random *rand.Rand) (string, func(storedRow) bool) {
	serial, key := random.IntN(c.lastSerial+1), random.IntN(modelKeyCount)
	switch random.IntN(7) {
	case 0:
		return fmt.Sprintf(
			"%d <= serial < %d",
			serial,
			serial+60,
		), func(row storedRow) bool { return serial <= row.serial && row.serial < serial+60 }
	case 1:
		return "label == 'label3' or label == 'label11'", func(row storedRow) bool { return slices.Contains([]string{"label3", "label11"}, makeLabel(row.serial)) }
	case 2:
		return "id > " + c.formatKey(key), func(row storedRow) bool { return row.key > key }
	case 3:
		return "label is not null and id > " + c.formatKey(
			key,
		), func(row storedRow) bool { return row.key > key && makeLabel(row.serial) != "" }
	case 4:
		keys, texts := map[int]bool{}, []string{}
		for range 50 {
			key := generateKey(random)
			keys[key], texts = true, append(texts, c.formatKey(key))
		}
		return "serial % 3 != 0 and id in [" + strings.Join(
			texts,
			",",
		) + "]", func(row storedRow) bool { return keys[row.key] && row.serial%3 != 0 }
	}
	return "", func(storedRow) bool { return true }
}

// checkRandomReads compares a count, a query and a search over views with the log.
func (c *testCluster) checkRandomReads(random *rand.Rand, views []*shard.View) {
	text, matches := c.generateFilter(random)
	expected := slices.DeleteFunc(c.getExpectedRows(views...), func(row storedRow) bool { return !matches(row) })
	assert.EqualValues(
		c.t,
		len(expected),
		c.executeRead(views, text, &seguepb.ReadRequest{Count: true}).GetCount(),
		text,
	)
	limit := 1 + random.IntN(20)
	hitCount := min(limit, len(expected))
	c.checkColumns(
		expected[:hitCount],
		c.executeRead(views, text, &seguepb.ReadRequest{Limit: uint32(limit)}),
		"query "+text,
	)

	search := &seguepb.Search{FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Exact: true}
	var nearest []storedRow
	var distances []float32
	for range 2 {
		query := makeVector(random.Int())
		search.Vectors = append(search.Vectors, column.Cast[byte](query)...)
		distanceByKey := map[int]float32{}
		for _, row := range expected {
			for index, element := range makeVector(row.serial) {
				distanceByKey[row.key] += (element - query[index]) * (element - query[index])
			}
		}
		slices.SortFunc(expected, func(left, right storedRow) int {
			return cmp.Or(cmp.Compare(distanceByKey[left.key], distanceByKey[right.key]), left.key-right.key)
		})
		for _, row := range expected[:hitCount] {
			nearest, distances = append(nearest, row), append(distances, distanceByKey[row.key])
		}
	}
	response := c.executeRead(views, text, &seguepb.ReadRequest{Limit: uint32(limit), Search: search})
	c.checkColumns(nearest, response, "exact search "+text)
	assert.True(
		c.t,
		slices.Equal(distances, response.GetDistances()),
		"distances %v, expected %v",
		response.GetDistances(),
		distances,
	)

	// An approximate search whose limit exceeds the matching rows returns exactly those, in order.
	search.Exact, search.Vectors = false, search.Vectors[4*testDimension:]
	c.checkColumns(
		expected,
		c.executeRead(views, text, &seguepb.ReadRequest{Limit: modelKeyCount, Search: search}),
		"complete search "+text,
	)

	// Any other returns min(k, matching rows) distinct matching rows.
	response = c.executeRead(views, text, &seguepb.ReadRequest{Limit: uint32(limit), Search: search})
	assert.Equal(c.t, []uint32{uint32(hitCount)}, response.GetHitCounts(), text)
	serials := column.Cast[int64](response.GetColumns()[1].GetData())
	assert.Len(
		c.t,
		slices.DeleteFunc(expected, func(row storedRow) bool { return !slices.Contains(serials, int64(row.serial)) }),
		hitCount,
		text,
	)
}

// generateKey makes a few keys far more frequent than the rest.
func generateKey(random *rand.Rand) int {
	return random.IntN([]int{5, modelKeyCount, modelKeyCount}[random.IntN(3)])
}

// generateHistory writes a log, with flushes, compactions and codebooks in both format generations.
func generateHistory(t *testing.T, seed uint64) (*testCluster, *rand.Rand) {
	return generateHistoryWith(t, seed, func(*testCluster, int) {})
}

func generateHistoryWith(
	t *testing.T,
	seed uint64,
	beforeStep func(c *testCluster, step int),
) (*testCluster, *rand.Rand) {
	random := rand.New(rand.NewPCG(seed, 3))
	c := newTestCluster(
		t,
		[]seguepb.DataType{seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_STRING}[seed%2],
	)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, modelKeyCount*3/4)})
	previousFlush := uint64(1)
	for step := range 60 {
		c.version = format.Version(1 + step/30)
		beforeStep(c, step)
		switch flushed, choice := c.getLatest().manifest.Contents.FlushSequence, random.IntN(10); {
		case step == 10 || step == 40:
			c.trainCodebook(2000)
		case choice < 2:
			previousFlush = flushed
			c.flushLog(flushed + random.Uint64N(c.getEndSequence()-flushed+1))
		case choice < 3:
			c.compactSegments(
				[]uint64{previousFlush, flushed}[random.IntN(2)],
				func() bool { return random.IntN(3) > 0 },
			)
		default:
			writes := make([]testWrite, random.IntN(4))
			for index := range writes {
				writes[index].operation = record.Operation(1 + random.IntN(3))
				for range 1 + random.IntN(150) {
					writes[index].keys = append(writes[index].keys, generateKey(random))
				}
			}
			c.writeChunk(writes...)
		}
	}
	return c, random
}

func TestReplicaAgreesWithLogInAnyOrderOfAppliesAndLoads(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := generateHistory(t, seed)
			replicas, revisions := []*shard.Replica{c.newReplica(wholeRange)}, []int{0}
			c.loadRecords(replicas[0], c.history[0])
			var heldViews []*shard.View
			for step := 0; step < 50 && !t.Failed(); step++ {
				if step == 25 {
					// A split: the children load the parent's files and mask half of the rows.
					replicas[0].Close()
					nodeIndex := c.indexes[replicas[0]]
					replicas, revisions = nil, []int{revisions[0], revisions[0]}
					for _, hashRange := range halfRanges {
						replicas = append(replicas, c.addReplica(t.Context(), nodeIndex, hashRange))
					}
					c.loadRecords(replicas[0], c.history[revisions[0]])
					c.loadRecords(replicas[1], c.history[revisions[1]])
				}
				var views []*shard.View
				for index, replica := range replicas {
					applyChunk := func() error {
						if sequence := replica.GetEndSequence(); sequence < c.getEndSequence() && random.IntN(3) > 0 {
							return replica.Apply(c.chunks[sequence])
						}
						return nil
					}
					require.NoError(t, applyChunk())
					c.indexes[replica].SetGroup(replica, uint64(min(random.IntN(8), 1)))
					if random.IntN(4) == 0 {
						revisions[index] = min(revisions[index]+1+random.IntN(2), len(c.history)-1)
						c.beforeOpen = []func() error{nil, nil, applyChunk}[random.IntN(3)]
						c.loadRecords(replica, c.history[revisions[index]])
						c.beforeOpen = nil
					}
					if random.IntN(3) == 0 {
						c.updateIndex(replica)
					}
					view, _ := replica.AcquireView()
					views = append(views, view)
				}
				c.checkRandomReads(random, views)
				heldViews = append(heldViews, views...)
			}
			// Every view is still the snapshot that it was.
			for _, view := range heldViews {
				c.checkAllRows(view)
				c.checkRandomReads(random, []*shard.View{view})
				view.Release()
			}
		})
	}
}

func TestConcurrentReadsSeeWholeChunksDuringAppliesAndLoads(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, _ := generateHistory(t, 100+seed)
			replica := c.newReplica([]*seguepb.HashRange{wholeRange, halfRanges[1]}[seed/2])
			c.loadRecords(replica, c.history[0])
			var writers, readers sync.WaitGroup
			var isDone atomic.Bool
			// Each step of a writer waits for a read to begin, so that the three overlap.
			readStarted := make(chan struct{})
			writers.Go(func() {
				for _, chunk := range c.chunks[1:] {
					<-readStarted
					assert.NoError(t, replica.Apply(chunk))
				}
			})
			writers.Go(func() {
				for _, next := range c.history {
					<-readStarted
					<-readStarted
					assert.NoError(t, replica.LoadManifest(t.Context(), next.collection, next.manifest))
					c.updateIndex(replica)
				}
			})
			for reader := range uint64(3) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, reader))
					for lastSequence := uint64(0); !isDone.Load(); {
						view, _ := replica.AcquireView()
						assert.GreaterOrEqual(t, view.GetEndSequence(), lastSequence)
						lastSequence = view.GetEndSequence()
						select {
						case readStarted <- struct{}{}:
							c.checkAllRows(view)
							c.checkRandomReads(random, []*shard.View{view})
						default:
							runtime.Gosched()
						}
						view.Release()
					}
				})
			}
			writers.Wait()
			isDone.Store(true)
			readers.Wait()
			require.Equal(t, c.getEndSequence(), replica.GetEndSequence())
			c.checkReplica(replica)
		})
	}
}
