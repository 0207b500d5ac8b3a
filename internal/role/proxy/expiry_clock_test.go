package proxy

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/framed"
)

func TestNamesAndAliasesHaveTheClusterTime(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		routes := newRouter(newNodePool(framed.Dialer{}, logger), newCodebookCache(nil, logger))
		defer routes.closeRoutes()
		routing := &seguepb.Routing{
			Collections: []*milvusapi.Collection{{Name: "items", Collection: &seguepb.CollectionRecord{Id: 1}}},
			Aliases:     map[string]uint64{"current": 1},
		}
		routes.applyRouting(routing, 1)
		requireOffset := func(expected time.Duration) {
			time.Sleep(time.Minute)
			for _, name := range []string{"items", "current"} {
				actualMs := milvusapi.ReadClusterTime(routes.table.Load().byName[name])
				require.InDelta(t, time.Now().Add(expected).UnixMilli(), actualMs, 1, name)
			}
		}
		routes.applyClockEstimate(&clustertime.Estimate{OriginUnixMs: clustertime.ReadWallOriginMs() - 3_600_000})
		requireOffset(-time.Hour)
		routes.applyRouting(routing, 2)
		requireOffset(-time.Hour)
		routes.applyClockEstimate(nil)
		requireOffset(0)
	})
}
