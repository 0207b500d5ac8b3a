package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestOwnerThatLosesTheBucketReportsAStallUntilItsPutSucceeds(t *testing.T) {
	for name, interceptor := range map[string]objstore.Interceptor{
		"rejected": func(context.Context, objstore.Request, func() error) error { return objstore.ErrRejected },
		"unanswered": func(ctx context.Context, _ objstore.Request, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				c.appendValues("x")
				isStalled := func() bool { return owner.CollectReports()[0].GetStalled() }
				owner.setInterceptor(interceptor)
				result := c.startAppend("y")
				time.Sleep(stallTimeout / 2)
				require.False(c, isStalled())
				time.Sleep(stallTimeout)
				require.True(c, isStalled())

				owner.setInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
					return apply()
				})
				require.NoError(c, <-result)
				require.False(c, isStalled())
			})
		})
	}
}
