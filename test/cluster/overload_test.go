package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
)

// sendBatchSearch sends the most expensive search that still counts as a light read.
func (c *collection) sendBatchSearch(ctx context.Context, version int64, level commonpb.ConsistencyLevel) error {
	const queryCount = 25
	queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{{
		Tag: "$0", Type: commonpb.PlaceholderType_FloatVector,
		Values: slices.Repeat([][]byte{column.Cast[byte](makeVector(version))}, queryCount),
	}}})
	if err != nil {
		return err
	}
	result, err := c.client.Search(ctx, &milvuspb.SearchRequest{
		CollectionName: c.name, Nq: queryCount, ConsistencyLevel: level,
		SearchInput:  &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
		SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: "10"}},
	})
	if err == nil && result.GetStatus().GetCode() != 0 {
		return status.Error(codes.Unknown, result.GetStatus().GetReason())
	}
	return err
}

// Each answer to a bounded search starts four more, so their rate is four times the capacity on any host.
func TestSustainedSurgeOfBoundedSearchesRefusesNoStrongSearch(t *testing.T) {
	t.Parallel()
	const surgeFactor, minRefusalCount, minStrongCount = 4, 3000, 100
	config := makeMinimalConfig()
	config.QueryCoreCount = 1
	items := startCluster(t, config).createCollection("items", 1)
	items.writeRows(20_000)

	ctx, cancel := context.WithCancel(items.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	var version, refusalCount atomic.Int64
	var sendBoundedSearch func()
	sendBoundedSearch = func() {
		switch err := items.sendBatchSearch(ctx, version.Add(1), commonpb.ConsistencyLevel_Bounded); {
		case err == nil:
			for range surgeFactor {
				clients.Go(sendBoundedSearch)
			}
		case status.Code(err) == codes.Unavailable:
			refusalCount.Add(1)
		case ctx.Err() == nil:
			assert.NoError(t, err)
		}
	}
	clients.Go(sendBoundedSearch)

	for strongCount := 0; strongCount < minStrongCount || refusalCount.Load() < minRefusalCount; {
		isSurge := refusalCount.Load() > 0
		require.NoError(t, items.sendBatchSearch(ctx, 0, commonpb.ConsistencyLevel_Strong))
		if isSurge {
			strongCount++
		}
		time.Sleep(time.Millisecond)
	}
}
