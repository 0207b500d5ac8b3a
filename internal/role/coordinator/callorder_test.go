package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// trailerStream keeps the trailer of one call.
type trailerStream struct {
	grpc.ServerTransportStream
	trailer metadata.MD
}

func (s *trailerStream) SetTrailer(trailer metadata.MD) error {
	s.trailer = trailer
	return nil
}

// catalogCall sends one request to the current leader.
type catalogCall func(context.Context) codes.Code

func (c *testCluster) newAliasCall(collectionID uint64) catalogCall {
	return func(ctx context.Context) codes.Code {
		return getCode(c.getLeader().SetAlias(ctx, &seguepb.SetAliasRequest{Alias: "live", CollectionId: collectionID}))
	}
}

func (c *testCluster) newAlterCall(collectionID uint64, newName, state string) catalogCall {
	request := &seguepb.AlterCollectionRequest{CollectionId: collectionID, NewName: newName}
	if state != "" {
		request.Attributes = map[string][]byte{"state": []byte(state)}
	}
	return func(ctx context.Context) codes.Code { return getCode(c.getLeader().AlterCollection(ctx, request)) }
}

func (c *testCluster) dropItems(ctx context.Context) codes.Code {
	return getCode(c.getLeader().DropCollection(ctx, &seguepb.DropCollectionRequest{Name: "items"}))
}

func (c *testCluster) createItems(ctx context.Context) codes.Code {
	return getCode(c.getLeader().CreateCollection(ctx, newCreateRequest("items", 1)))
}

// sendAttempt sends call with metadata, and returns its code and the token in its trailer.
func (c *testCluster) sendAttempt(call catalogCall, keysAndValues ...string) (code codes.Code, token string) {
	stream := &trailerStream{}
	ctx := metadata.NewIncomingContext(c.ctx, metadata.Pairs(keysAndValues...))
	code = call(grpc.NewContextWithServerTransportStream(ctx, stream))
	return code, precondition.GetValue(metadata.NewIncomingContext(c.ctx, stream.trailer), precondition.TokenKey)
}

func (c *testCluster) requireAttempt(expected codes.Code, call catalogCall, keysAndValues ...string) (token string) {
	c.Helper()
	code, token := c.sendAttempt(call, keysAndValues...)
	require.Equal(c, expected, code)
	return token
}

func (c *testCluster) acquireToken(call catalogCall) string {
	c.Helper()
	return c.requireAttempt(codes.Aborted, call, precondition.TokenKey, precondition.PlaceholderToken)
}

func (c *testCluster) getDirectoryRevision() uint64 {
	return c.getTerm().mirror.GetDirectory().GetHeader().GetRevision()
}

func TestAbandonedCallDoesNotFollowALaterCallThatChangesNothing(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, blue := c.createCollection("items", 1), c.createCollection("blue", 1)
		for _, calls := range []struct{ abandoned, later catalogCall }{
			{c.dropItems, c.createItems},
			{c.newAlterCall(items, "other", ""), c.createItems},
			{c.newAlterCall(items, "", "released"), c.newAlterCall(items, "", "loaded")},
			{c.newAliasCall(items), c.newAliasCall(blue)},
			{c.newAliasCall(0), c.newAliasCall(blue)},
		} {
			c.requireAttempt(codes.OK, calls.later)
			revision, token := c.getDirectoryRevision(), c.acquireToken(calls.abandoned)
			c.requireAttempt(codes.OK, calls.later, precondition.TokenKey, c.acquireToken(calls.later))
			require.NotEmpty(c, c.requireAttempt(codes.Aborted, calls.abandoned, precondition.TokenKey, token))
			require.Equal(c, revision, c.getDirectoryRevision())
		}
	})
}

func TestTokenEndsWithItsTermAndWithTheHistoryOfItsName(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		token := c.acquireToken(c.dropItems)
		c.stopNode(c.getLeader().registration.GetId())
		token = c.requireAttempt(codes.Aborted, c.dropItems, precondition.TokenKey, token)
		for index := range maxTrackedNameCount + 1 {
			require.NoError(c, c.getTerm().editor.calls.admitCall(c.ctx, []string{fmt.Sprint(index)}, 0))
		}
		token = c.requireAttempt(codes.Aborted, c.dropItems, precondition.TokenKey, token)
		c.createCollection("other", 1)
		c.requireAttempt(codes.OK, c.dropItems, precondition.TokenKey, token)
	})
}

func TestStreamOfCallsDoesNotStarveASlowCaller(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		load := c.newAlterCall(c.createCollection("items", 1), "", "loaded")
		c.requireAttempt(codes.OK, load)
		streamContext, stopStream := context.WithCancel(c.ctx)
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			for syncutil.Sleep(streamContext, 10*time.Millisecond) {
				_, token := c.sendAttempt(load, precondition.TokenKey, precondition.PlaceholderToken)
				c.sendAttempt(load, precondition.TokenKey, token)
			}
		}()
		defer func() { <-stopped }()
		defer stopStream()
		token := c.acquireToken(load)
		for _, expected := range []codes.Code{codes.Aborted, codes.OK} {
			time.Sleep(time.Second)
			token = c.requireAttempt(expected, load, precondition.TokenKey, token)
		}
	})
}

func TestRepeatedDropKeepsTheNextCollectionOfThatName(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		first := fmt.Sprint(c.createCollection("items", 1))
		c.requireAttempt(codes.OK, c.dropItems, precondition.CollectionIDKey, first)
		second := c.createCollection("items", 1)
		for _, resolvedID := range []string{first, "0"} {
			c.requireAttempt(codes.NotFound, c.dropItems, precondition.CollectionIDKey, resolvedID)
		}
		require.Equal(c, second, c.getTerm().mirror.GetDirectory().GetCollections()["items"])
	})
}

func TestRepeatedCreationDoesNotUndoADrop(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		attempted := c.acquireToken(c.createItems)
		c.requireAttempt(codes.OK, c.createItems, precondition.TokenKey, attempted)
		c.requireAttempt(codes.OK, c.dropItems)
		c.requireAttempt(codes.Unknown, c.createItems,
			precondition.TokenKey, c.acquireToken(c.createItems), precondition.AttemptedTokenKey, attempted)
	})
}

func TestRepetitionDoesNotReplaceTheChangeOfAnotherCall(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		for _, steps := range []struct {
			isStored, isReplaced bool
			expected             codes.Code
		}{{false, false, codes.OK}, {true, false, codes.OK}, {true, true, codes.Unknown}} {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				blue, green := c.createCollection("blue", 1), c.createCollection("green", 1)
				c.requireAttempt(codes.OK, c.newAliasCall(blue))
				call, expectedTarget := c.newAliasCall(green), green
				attempted := c.acquireToken(call)
				if steps.isStored {
					c.requireAttempt(codes.OK, call, precondition.TokenKey, attempted)
				}
				if steps.isReplaced {
					c.requireAttempt(codes.OK, c.newAliasCall(blue))
					expectedTarget = blue
				}
				if hasFailover {
					c.stopNode(c.getLeader().registration.GetId())
				}
				c.requireAttempt(steps.expected, call,
					precondition.TokenKey, c.acquireToken(call), precondition.AttemptedTokenKey, attempted)
				require.Equal(c, expectedTarget, c.getTerm().mirror.GetDirectory().GetAliases()["live"])
			})
		}
	}
}

func TestAlterationNeedsTheRevisionAndTheNameThatTheProxyHasChecked(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, mirror := c.createCollection("items", 1), c.getTerm().mirror
		revision := fmt.Sprint(mirror.GetCollection(items).GetHeader().GetRevision())
		for _, step := range []struct {
			state    string
			expected codes.Code
		}{{"L2", codes.OK}, {"L2", codes.OK}, {"IP", codes.Aborted}, {"", codes.Aborted}} {
			c.requireAttempt(
				step.expected,
				c.newAlterCall(items, "", step.state),
				precondition.RecordRevisionKey,
				revision,
			)
		}
		require.Equal(c, "L2", string(mirror.GetCollection(items).GetAttributes()["state"]))
		c.requireAttempt(codes.OK, c.newAlterCall(items, "first", ""), precondition.CollectionNameKey, "items")
		c.requireAttempt(codes.Aborted, c.newAlterCall(items, "second", ""), precondition.CollectionNameKey, "items")
		require.Equal(c, map[string]uint64{"first": items}, mirror.GetDirectory().GetCollections())
	})
}

func TestDeposedLeaderAnswersNoCallFromItsMirror(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		c.requireAttempt(codes.OK, c.newAliasCall(items))
		c.requireAttempt(codes.OK, c.newAlterCall(items, "", ""))
		deposed := c.getTerm()
		c.stopNode(deposed.registration.GetId())
		c.requireAttempt(codes.OK, c.newAliasCall(0))
		requireFenced := func(_ uint64, err error) { require.ErrorIs(c, err, catalog.ErrFenced) }
		requireFenced(deposed.editor.setAlias(c.ctx, &seguepb.SetAliasRequest{Alias: "live", CollectionId: items}))
		requireFenced(deposed.editor.createCollection(c.ctx, newCreateRequest("items", 1)))
		requireFenced(deposed.editor.alterCollection(c.ctx, &seguepb.AlterCollectionRequest{CollectionId: items}))
		requireFenced(deposed.editor.dropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "absent"}))
		requireFenced(deposed.editor.purgeCollection(c.ctx, &seguepb.CollectionRequest{CollectionId: 99}))
	})
}

func TestAlterationReturnsAfterANewDirectoryRevisionAndABarrier(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		release := c.newAlterCall(c.createCollection("items", 1), "", "released")
		current, revision := c.getTerm(), c.getDirectoryRevision()
		c.setLastLogBarrier(errOutage)
		c.requireAttempt(codes.Unavailable, release)
		c.requireAttempt(codes.Unavailable, release)
		require.Greater(c, c.getDirectoryRevision(), revision)

		c.takeBarrierLogs()
		current.editor.runLogBarrier = current.runLogBarrier
		c.requireAttempt(codes.OK, release)
		require.Equal(c, allLogs, c.takeBarrierLogs())
		c.requireAttempt(codes.OK, release)
		require.Empty(c, c.takeBarrierLogs(), "the state has had its barrier")
	})
}
