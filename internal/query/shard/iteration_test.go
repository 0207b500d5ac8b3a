package shard_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

// readIterationPage returns every row that matches text, and the fingerprint of these rows.
func (c *testCluster) readIterationPage(
	iterationID uint64, text string, replicas ...*shard.Replica,
) (serials []int64, fingerprint uint32) {
	response := c.executePage(&seguepb.Iteration{Id: iterationID}, feature.IterationViews, text, replicas...)
	return column.Cast[int64](response.GetColumns()[1].GetData()), response.GetFingerprint()
}

// executePage runs a first page if features is 0.
func (c *testCluster) executePage(
	iteration *seguepb.Iteration, features feature.Set, text string, replicas ...*shard.Replica,
) *seguepb.ReadResponse {
	var views []*shard.View
	for _, replica := range replicas {
		view, _ := replica.AcquireView()
		defer view.Release()
		views = append(views, view)
	}
	expression, err := filter.Parse(c.schema, text, nil)
	require.NoError(c.t, err)
	iteration.Filter = expression
	response := c.executeRead(views, text, &seguepb.ReadRequest{
		Limit: 2000, Iteration: iteration, RequiredFeatures: uint64(features),
		Search: &seguepb.Search{
			FieldId: vectorFieldID,
			Metric:  seguepb.Metric_METRIC_L2,
			Vectors: column.Cast[byte](makeVector(0)),
			Exact:   true,
		},
	})
	require.NotNil(c.t, response.Fingerprint)
	return response
}

func TestIterationKeepsItsRowsThroughWritesAndConversion(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(990, 1010)})
	c.applyLog(replica, c.getEndSequence())
	firstSerials, firstFingerprint := c.readIterationPage(1, "", replica)
	require.Len(t, firstSerials, 1010)

	c.writeChunk(testWrite{record.Upsert, makeKeyRange(900, 1005)}, testWrite{record.Delete, []int{3}})
	c.flushLog(c.getEndSequence())
	c.version = 2
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	serials, fingerprint := c.readIterationPage(1, "", replica)
	require.Equal(t, firstSerials, serials)
	require.Equal(t, firstFingerprint, fingerprint)

	serials, fingerprint = c.readIterationPage(2, "", replica)
	require.Len(t, serials, 1009)
	require.NotEqual(t, firstFingerprint, fingerprint)
}

func TestFingerprintDependsOnlyOnTheMatchingKeysAndVectors(t *testing.T) {
	c, replica := newFlushedCluster(t)
	text := schema.FindPrimaryKey(c.schema).GetName() + " < 500"
	_, expected := c.readIterationPage(1, text, replica)

	c.writeChunk(testWrite{record.Upsert, makeKeyRange(500, 600)})
	c.flushLog(c.getEndSequence())
	c.version = 2
	c.compactSegments(c.getEndSequence(), selectAll)
	lower := c.loadLatest(&seguepb.HashRange{End: schema.HashSpace / 2})
	upper := c.loadLatest(&seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace})
	_, fingerprint := c.readIterationPage(1, text, lower, upper)
	require.Equal(t, expected, fingerprint, "after a conversion and a split")

	c.writeChunk(testWrite{record.Upsert, []int{499}})
	_, fingerprint = c.readIterationPage(1, text, c.loadLatest(wholeRange))
	require.NotEqual(t, expected, fingerprint)
}

func TestIterationReleasesItsViewWhenIdleOrClosed(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newFlushedCluster(t)
		view := replica.PeekView()
		c.readIterationPage(1, "", replica)
		c.readIterationPage(2, "", replica)
		time.Sleep(shard.IterationIdleTimeout / 2)
		c.readIterationPage(1, "", replica)
		require.EqualValues(t, 3, view.CountReferences())
		time.Sleep(shard.IterationIdleTimeout/2 + 2*shard.IterationSweepPeriod)
		require.EqualValues(t, 2, view.CountReferences())
		replica.Close()
		time.Sleep(2 * shard.IterationSweepPeriod)
		require.Zero(t, view.CountReferences())
	})
}

func TestFirstPageIgnoresAnEarlierViewWithItsID(t *testing.T) {
	c, replica := newFlushedCluster(t)
	require.Len(t, c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica).GetDistances(), 1000)
	c.writeChunk(testWrite{record.Delete, []int{3}})
	c.applyLog(replica, c.getEndSequence())
	require.Len(t, c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica).GetDistances(), 999)

	c.writeChunk(testWrite{record.Delete, []int{4}})
	c.applyLog(replica, c.getEndSequence())
	text := schema.FindPrimaryKey(c.schema).GetName() + " < 500"
	c.executePage(&seguepb.Iteration{Id: 1}, 0, text, replica)
	serials, _ := c.readIterationPage(1, "", replica)
	require.Len(t, serials, 1000)
	serials, _ = c.readIterationPage(1, text, replica)
	require.Len(t, serials, 498, "an iterator with the same ID and another filter has its own view")
}

func TestThousandsOfIterationsDoNotEvictAView(t *testing.T) {
	c, replica := newFlushedCluster(t)
	expected, _ := c.readIterationPage(0, "", replica)
	c.writeChunk(testWrite{record.Delete, makeKeyRange(1, 1000)})
	c.applyLog(replica, c.getEndSequence())
	for id := range uint64(5000) {
		c.readIterationPage(id+1, "", replica)
	}
	replica.SweepIterations()
	serials, _ := c.readIterationPage(0, "", replica)
	require.Equal(t, expected, serials)
}

func TestOtherReplicasRestoreTheViewOfTheFirstPage(t *testing.T) {
	for seed := range uint64(12) {
		c, replica := newFlushedCluster(t)
		random := rand.New(rand.NewPCG(seed, 1))
		text := []string{"", schema.FindPrimaryKey(c.schema).GetName() + " in [981, 985, 990, 995, 999, 1001]"}[seed%2]
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(990, 1010)}, testWrite{record.Delete, []int{5}})
		c.flushLog(c.getEndSequence())
		// A flush drops the rows that die before it, so only the unflushed first views have later rows.
		isFlushed := seed%3 == 0
		writeChunks := func() {
			for range 10 {
				first := 980 + random.IntN(40)
				c.writeChunk(testWrite{record.Operation(1 + random.IntN(3)), makeKeyRange(first, first+8)})
			}
		}
		if !isFlushed {
			writeChunks()
		}
		c.applyLog(replica, c.getEndSequence())
		first := c.executePage(&seguepb.Iteration{Id: 1}, 0, text, replica)
		writeChunks()
		if isFlushed {
			c.flushLog(c.getEndSequence())
		}

		others := []*shard.Replica{c.loadLatest(halfRanges[0]), c.loadLatest(halfRanges[1])}
		_, fingerprint := c.readIterationPage(1, text, others...)
		require.NotEqual(t, first.GetFingerprint(), fingerprint)
		for _, views := range [][]*seguepb.IterationView{first.GetIterationViews(), nil} {
			page := c.executePage(&seguepb.Iteration{Id: 1, Views: views}, feature.GetSupported(), text, others...)
			require.Equal(t, first.GetColumns()[1].GetData(), page.GetColumns()[1].GetData())
			require.Equal(t, first.GetFingerprint(), page.GetFingerprint())
			require.Equal(t, first.IterationViews[0].OutputFingerprint,
				page.IterationViews[0].OutputFingerprint+page.IterationViews[1].OutputFingerprint)
		}
	}
}

func TestOnlyTheViewsOfLaterPagesAreRebuilt(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first := c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
	iteration := &seguepb.Iteration{Id: 1, Views: first.GetIterationViews()}
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	second := c.loadLatest(wholeRange)
	c.executePage(iteration, feature.IterationRestore, "", second)
	c.flushLog(c.getEndSequence())
	c.compactSegments(c.getEndSequence(), func() bool { return true })
	c.loadRecords(second, c.getLatest())
	for other, isRebuilt := range map[*shard.Replica]bool{second: false, c.loadLatest(wholeRange): true} {
		for range 2 {
			page := c.executePage(iteration, feature.GetSupported(), "", other)
			require.Equal(t, isRebuilt, page.GetIterationViews()[0].GetIsRebuilt())
			require.Equal(t, isRebuilt, page.GetFingerprint() != first.GetFingerprint())
		}
	}
}

func TestOutputFingerprintRevealsARowThatKeptItsVector(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.lastSerial = firstDuplicateSerial
	var pages [2]*seguepb.ReadResponse
	for index := range pages {
		c.writeChunk(testWrite{record.Upsert, []int{3}})
		c.applyLog(replica, c.getEndSequence())
		pages[index] = c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
	}
	require.Equal(t, pages[0].GetFingerprint(), pages[1].GetFingerprint())
	require.NotEqual(t, pages[0].IterationViews[0].OutputFingerprint, pages[1].IterationViews[0].OutputFingerprint)
}
