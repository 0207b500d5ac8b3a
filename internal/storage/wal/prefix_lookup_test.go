package wal

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestConcurrentLookupsShareOneCallAndGetTheirOwnResults(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, logged := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		c.requireLogged(logged)
		c.markBusy(owner)
		var writes sync.WaitGroup
		for loggedIndex := range 4 {
			writes.Go(func() {
				lookups, expected := make([]*Request, 4), make([]bool, 4)
				for index := range lookups {
					lookups[index], expected[index] = makeBlindWrite("1", "y"), true
				}
				lookups[loggedIndex], expected[loggedIndex] = logged, false
				assert.Equal(c, expected, c.client.RuleOutRequests(c.ctx, lookups, true))
			})
		}
		writes.Wait()
		require.EqualValues(c, 1, owner.getCallCount("RuleOutPrefixes").Load())
	})
}

func TestLookupRulesOutNoRequestThatIsBeingWrittenOrOfAnotherOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		pending := c.makeKeyRequest(c.client, "1")
		lookups := []*Request{{Log: testLog, ID: pending.ID}, {Log: testLog, ID: NewRequestID()}}
		unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		result := c.startAppendIf(pending)
		time.Sleep(storeLatency)
		require.Equal(c, []bool{false, true}, c.client.RuleOutRequests(c.ctx, lookups, false))
		unblock()
		require.NoError(c, <-result)

		owner.SetAssignments(c.addOwner("b", Limits{}).makeAssignments())
		require.Equal(c, []bool{false, false}, c.client.RuleOutRequests(c.ctx, lookups, false))
		_, err := owner.RuleOutPrefixes(c.ctx, &seguepb.RuleOutPrefixesRequest{Logs: []uint32{testLog}})
		require.Equal(c, codes.InvalidArgument, status.Code(err))
	})
}

func TestLookupsOfAnOwnerWithoutTheirMethodUseEmptyAppends(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, logged := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "RuleOutPrefixes" {
				return nil, status.Error(codes.Unimplemented, "unknown method")
			}
			return handle()
		})
		c.requireLogged(logged)
		for range 3 {
			lookups := []*Request{logged, makeBlindWrite("1", "y")}
			require.Equal(c, []bool{false, true}, c.client.RuleOutRequests(c.ctx, lookups, false))
		}
		require.EqualValues(c, 1, owner.getCallCount("RuleOutPrefixes").Load())
	})
}
