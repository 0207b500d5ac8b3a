package proxy

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// startReaderOfLongStrings returns a query of testRowCount rows, whose strings have resultBytes in all.
func startReaderOfLongStrings(t *testing.T, resultBytes int, usableBytes int64) (*reader, func(context.Context) error) {
	const textFieldID = 102
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			var texts column.Column
			keys := column.FromProto(response.GetColumns()[0])
			for range keys.Len() {
				texts.Append(make([]byte, resultBytes/testRowCount))
			}
			data := &seguepb.ColumnData{FieldId: textFieldID, Data: texts.Data, Offsets: texts.Offsets}
			response.Columns = append(response.Columns, data)
			return response
		})
	}
	collection := makeCollection(nodes[:1], nodes[1:])
	fields := &collection.Collection.Schema.Fields
	*fields = append(*fields, &seguepb.Field{Id: textFieldID, Name: "text", Type: schema.TypeString})
	r := newTestReader(t, Config{}, collection)
	r.results.getUsableBytes = func() int64 { return usableBytes }
	return r, func(ctx context.Context) error {
		rows, err := r.Query(
			ctx,
			collection,
			milvusapi.ReadOptions{OutputFieldIDs: []uint32{textFieldID}, Limit: testRowCount},
		)
		if err == nil && rows.Len() != testRowCount {
			return fmt.Errorf("the result has %d rows, expected %d", rows.Len(), testRowCount)
		}
		return err
	}
}

func TestLargeResultWaitsForMemory(t *testing.T) {
	// Only the sum of the smaller result's two responses is large.
	for _, resultBytes := range []int{maxUncountedAnswerBytes * 5 / 4, 4 << 20} {
		r, query := startReaderOfLongStrings(t, resultBytes, 1<<30)
		require.True(t, r.results.units.TryAcquire(resultUnitCount))
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		require.ErrorIs(t, query(ctx), context.DeadlineExceeded)
		cancel()

		time.AfterFunc(50*time.Millisecond, func() { r.results.units.Release(resultUnitCount) })
		require.NoError(t, query(t.Context()))
		require.True(t, r.results.units.TryAcquire(resultUnitCount))
		require.Zero(t, r.inFlight.GetUsed())
	}
}

func TestConcurrentResultsThatEachNeedAllMemoryAreAnswered(t *testing.T) {
	r, query := startReaderOfLongStrings(t, 2<<20, 20<<20)
	var group errgroup.Group
	for range 20 {
		group.Go(func() error { return query(t.Context()) })
	}
	require.NoError(t, group.Wait())
	require.True(t, r.results.units.TryAcquire(resultUnitCount))
}

func TestResultAboveTheMemoryLimitIsRefused(t *testing.T) {
	r, query := startReaderOfLongStrings(t, 4<<20, 12<<20)
	require.ErrorContains(t, query(t.Context()), "the proxy has 12 MiB; lower limit")
	require.True(t, r.results.units.TryAcquire(resultUnitCount))
}
