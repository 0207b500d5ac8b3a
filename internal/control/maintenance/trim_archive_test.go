package maintenance

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestTrimPointRisesOnlyAfterTheRequestIDsAreArchived(t *testing.T) {
	const archivePrefix = "trim/requests/0/"
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		var acceptsArchives atomic.Bool
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.HasPrefix(request.Key, archivePrefix) && !acceptsArchives.Load() {
				return objstore.ErrRejected
			}
			return apply()
		})
		c.write(c.createCollection("c", 1, noMetric), makeKeys(0, 60), false)
		time.Sleep(settleDelay)
		require.EqualValues(t, 1, c.getTrimPoint())
		acceptsArchives.Store(true)
		c.waitUntil(time.Minute, "trim", func() bool { return c.getTrimPoint() == 2 })
		require.Equal(t, []string{archivePrefix + "0000000000000002"}, c.listKeys(archivePrefix))
	})
}
