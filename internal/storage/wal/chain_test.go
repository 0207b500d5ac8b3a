package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// makeChain returns three writes of the key x, of which the head has a token.
func (c *testCluster) makeChain() (head *Request, successors []*Request) {
	head = makeBlindWrite("1", "x")
	head.ChecksKeys = true
	return c.acquireToken(head), []*Request{makeBlindWrite("2", "x"), makeBlindWrite("3", "x")}
}

func TestChainIsLoggedInOrderByOneCall(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		head, successors := c.makeChain()
		require.Equal(c, 2, c.client.AppendChain(c.ctx, head, successors))
		for _, request := range append(successors, head) {
			require.NoError(c, c.appendIf(request))
		}
		assert.Zero(c, owner.getCallCount("AppendIf").Load())
		values := c.readValues()
		require.Len(c, values, 3)
		assert.IsIncreasing(c, values)
	})
}

func TestChainEndsAtAHeadWithAnotherPendingAttempt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		head, successors := c.makeChain()
		unblock := owner.blockPuts()
		result := c.startAppendIf(new(*head))
		time.Sleep(10 * time.Millisecond)
		time.AfterFunc(10*time.Millisecond, unblock)
		assert.Zero(c, c.client.AppendChain(c.ctx, head, successors))
		require.NoError(c, <-result)
		assert.Len(c, c.readValues(), 1)
	})
}

func TestFailedChainMayBeLoggedUnlessTheOwnerLacksTheMethod(t *testing.T) {
	for code, mayBeLogged := range map[codes.Code]bool{codes.Unimplemented: false, codes.Unavailable: true} {
		runCluster(t, func(c *testCluster) {
			owner := c.startOwner("a", Limits{})
			owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
				if method == "AppendChain" {
					return nil, status.Error(code, "injected")
				}
				return handle()
			})
			head, successors := c.makeChain()
			require.Zero(c, c.client.AppendChain(c.ctx, head, successors))
			for _, request := range append(successors, head) {
				assert.Equal(c, mayBeLogged, request.MayBeLogged)
			}
			require.NoError(c, c.appendIf(head))
			assert.Len(c, c.readValues(), 1)
		})
	}
}

func TestSuccessorIsRefusedAfterAnotherWriteOfItsKeyOrARevocation(t *testing.T) {
	for name, interleave := range map[string]func(*testCluster, *term){
		"nothing":    func(*testCluster, *term) {},
		"write":      func(c *testCluster, _ *term) { c.requireLogged(makeBlindWrite("4", "x")) },
		"revocation": func(c *testCluster, term *term) { require.NoError(c, term.revokeTokens(c.ctx, testCollection)) },
	} {
		runCluster(t, func(c *testCluster) {
			term := c.startOwner("a", Limits{}).findTerm(testLog)
			head, successors := c.makeChain()
			require.NoError(c, c.appendIf(head))
			ownerStatus := &appendStatus{AppendStatus: term.getStatus()}
			interleave(c, term)
			message := successors[0].encodeMessage()
			successors[0].prepareAttempt(message, ownerStatus)
			message.Token, message.CanOmitRows = head.token, false
			admitted := term.admitSuccessors(
				c.ctx,
				[]*seguepb.AppendIfRequest{message},
				&pendingAppend{AppendOrder: AppendOrder{Number: ownerStatus.Token.AdmittedCount}},
			)
			assert.Equal(c, name == "nothing", admitted != nil, name)
		})
	}
}

func TestMalformedChainIsRefused(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		encodeWrite := func(keys ...string) *seguepb.AppendIfRequest {
			return c.acquireToken(makeBlindWrite("1", keys...)).encodeMessage()
		}
		otherCollection := encodeWrite("y")
		otherCollection.CollectionId++
		for _, requests := range [][]*seguepb.AppendIfRequest{
			nil, {{}}, {encodeWrite("x"), otherCollection}, {encodeWrite("x"), nil},
		} {
			_, err := owner.AppendChain(c.ctx, &seguepb.AppendBatchRequest{Requests: requests})
			assert.Equal(c, codes.InvalidArgument, status.Code(err))
		}
		assert.Empty(c, c.readValues())
	})
}
