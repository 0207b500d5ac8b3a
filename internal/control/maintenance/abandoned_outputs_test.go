package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRefusedCommitKeepsItsOutputsButNotThoseOfAFailedTask(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createTwoSegments()
		time.Sleep(settleDelay)
		lateCommits := make(chan func() error, 1)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" {
				return apply()
			}
			if request.Key == manifestKey && len(lateCommits) == 0 {
				lateCommits <- apply
			}
			return errors.New("status 507")
		})
		attemptIDs := make(chan string, 2)
		c.change(func() {
			c.interceptTask = func(_ context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
				if len(attemptIDs) == cap(attemptIDs) {
					return nil
				}
				if attemptIDs <- task.GetAttemptId(); len(attemptIDs) == 1 {
					return errors.New("status 507 for the last output")
				}
				return nil
			}
		})
		c.write(1, makeKeys(200, 100), false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.manager.FlushCollection(ctx, &seguepb.CollectionRequest{CollectionId: 1})
		require.Error(t, err)
		<-ctx.Done()
		c.change(func() { c.interceptTask = nil })
		require.Len(t, attemptIDs, 2)
		hasOutput := func(attemptID string) bool {
			return slices.ContainsFunc(
				c.listKeys(""),
				func(key string) bool { return strings.Contains(key, attemptID) },
			)
		}
		require.False(t, hasOutput(<-attemptIDs), "the failed task")
		require.True(t, hasOutput(<-attemptIDs), "the refused commit")

		require.NoError(t, (<-lateCommits)())
		c.leaderStore.SetInterceptor(nil)
		time.Sleep(16 * time.Minute)
		require.Empty(t, c.listDamagedKeys())
		require.True(t, c.hasNoGarbage(1))
		c.requireExpectedRows(1)
	})
}
