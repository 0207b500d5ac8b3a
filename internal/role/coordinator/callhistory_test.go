package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// sendIdentified sends call with the token exchange of a proxy, and returns the equal calls in its trailer.
func (c *testCluster) sendIdentified(call catalogCall, identity precondition.Call) (codes.Code, []uint64) {
	for token := precondition.PlaceholderToken; ; {
		pairs, _ := metadata.FromOutgoingContext(precondition.AppendCall(c.ctx, identity))
		pairs.Set(precondition.TokenKey, token)
		stream := &trailerStream{}
		code := call(grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(c.ctx, pairs), stream))
		if code != codes.Aborted {
			return code, precondition.DecodeEqualCalls(stream.trailer)
		}
		token = stream.trailer.Get(precondition.TokenKey)[0]
	}
}

// requireEqualCall sends the call with callID. All such calls have one request hash.
func (c *testCluster) requireEqualCall(expected codes.Code, call catalogCall, callID uint64, answeredIDs ...uint64) {
	c.Helper()
	code, _ := c.sendIdentified(call, precondition.Call{ID: callID, RequestHash: 1, AnsweredIDs: answeredIDs})
	require.Equal(c, expected, code)
}

func (c *testCluster) confirmDelivery(callID uint64) codes.Code {
	_, err := c.getLeader().ConfirmDelivery(c.ctx, &seguepb.DeliveryNotice{CallId: callID})
	return status.Code(err)
}

func (c *testCluster) replaceLeader() { c.stopNode(c.getLeader().registration.GetId()) }

func TestResendDoesNotUndoALaterChange(t *testing.T) {
	type callPair struct{ resent, later catalogCall }
	for name, prepareCalls := range map[string]func(c *testCluster, items, blue uint64) callPair{
		"drop": func(c *testCluster, _, _ uint64) callPair { return callPair{c.dropItems, c.createItems} },
		"drop of a free name": func(c *testCluster, _, _ uint64) callPair {
			c.requireAttempt(codes.OK, c.dropItems)
			return callPair{c.dropItems, c.createItems}
		},
		"creation": func(c *testCluster, items, _ uint64) callPair {
			c.requireAttempt(codes.OK, c.newAlterCall(items, "old", ""))
			return callPair{c.createItems, c.dropItems}
		},
		"alias change": func(c *testCluster, items, blue uint64) callPair {
			return callPair{c.newAliasCall(items), c.newAliasCall(blue)}
		},
		"alias drop": func(c *testCluster, items, blue uint64) callPair {
			c.requireAttempt(codes.OK, c.newAliasCall(items))
			return callPair{c.newAliasCall(0), c.newAliasCall(blue)}
		},
		"rename": func(c *testCluster, items, _ uint64) callPair {
			return callPair{c.newAlterCall(items, "old", ""), c.newAlterCall(items, "items", "")}
		},
		"property": func(c *testCluster, items, _ uint64) callPair {
			return callPair{c.newAlterCall(items, "", "released"), c.newAlterCall(items, "", "loaded")}
		},
		"undrop": func(c *testCluster, items, _ uint64) callPair {
			c.requireAttempt(codes.OK, c.dropItems)
			return callPair{func(ctx context.Context) codes.Code {
				request := &seguepb.UndropCollectionRequest{CollectionId: items, Name: "items"}
				return getCode(c.getLeader().UndropCollection(ctx, request))
			}, c.dropItems}
		},
	} {
		for _, failoverStep := range []string{"none", "before the later call", "before the resend"} {
			t.Run(name+"/failover "+failoverStep, func(t *testing.T) {
				runSimulation(t, Config{}, func(c *testCluster) {
					c.startNodes(1, 2)
					calls := prepareCalls(c, c.createCollection("items", 1), c.createCollection("blue", 1))
					code, _ := c.sendIdentified(calls.resent, precondition.Call{ID: 1, RequestHash: 1})
					require.Contains(c, []codes.Code{codes.OK, codes.NotFound}, code)
					if failoverStep == "before the later call" {
						c.replaceLeader()
					}
					c.requireAttempt(codes.OK, calls.later)
					if failoverStep == "before the resend" {
						c.replaceLeader()
					}
					revision := c.getDirectoryRevision()
					c.requireEqualCall(codes.Unknown, calls.resent, 2)
					require.Equal(c, revision, c.getDirectoryRevision())
					c.requireEqualCall(codes.OK, calls.resent, 3, 1)
				})
			})
		}
	}
}

func TestResendDoesNotChangeAnotherCollectionOfItsName(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, blue := c.createCollection("items", 1), c.createCollection("blue", 1)
		c.requireEqualCall(codes.OK, c.newAlterCall(items, "", "released"), 1)
		c.requireEqualCall(codes.Unknown, c.newAlterCall(blue, "", "released"), 2)
		require.Empty(c, c.getTerm().mirror.GetCollection(blue).GetAttributes()["state"])
	})
}

func TestResendWhoseEffectIsPresentSucceedsAndNamesTheEarlierCall(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		c.requireEqualCall(codes.OK, c.newAlterCall(items, "", "released"), 7)
		c.requireAttempt(codes.OK, c.newAlterCall(items, "other", ""))
		code, equalIDs := c.sendIdentified(
			c.newAlterCall(items, "", "released"),
			precondition.Call{ID: 8, RequestHash: 1},
		)
		require.Equal(c, codes.OK, code)
		require.Equal(c, []uint64{7}, equalIDs)
	})
}

func TestResendCompletesAnInterruptedCallUnlessALeaderMayHaveOmittedAChange(t *testing.T) {
	for failoverCount, expected := range []codes.Code{codes.OK, codes.OK, codes.Unknown} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.startNode("coordinator-spare", 1, node.CapabilityCoordinate)
			call := c.newAliasCall(c.createCollection("items", 1))
			heal := c.failPuts(catalog.DirectoryKey)
			c.requireEqualCall(codes.Unavailable, call, 1)
			heal()
			c.createCollection("other", 1)
			for range failoverCount {
				c.replaceLeader()
			}
			c.requireEqualCall(expected, call, 2)
		})
	}
}

func TestCallThatCannotBeRecordedChangesNothing(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, blue := c.createCollection("items", 1), c.createCollection("blue", 1)
		heal := c.failPuts(catalog.CallHistoryKey)
		c.requireEqualCall(codes.Unavailable, c.newAliasCall(items), 1)
		require.Empty(c, c.getTerm().mirror.GetDirectory().GetAliases())
		heal()
		c.requireAttempt(codes.OK, c.newAliasCall(blue))
		c.requireEqualCall(codes.OK, c.newAliasCall(items), 2)
	})
}

func TestEqualCallAppliesIfItIsNoResend(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		release, load := c.newAlterCall(items, "", "released"), c.newAlterCall(items, "", "loaded")
		requireReleaseAndLoad := func(identity precondition.Call) {
			identity.RequestHash = 1
			code, _ := c.sendIdentified(release, identity)
			require.Equal(c, codes.OK, code, identity.ID)
			c.requireAttempt(codes.OK, load)
		}
		requireReleaseAndLoad(precondition.Call{ID: 1})
		c.running.Go(func() {
			time.Sleep(noticeTimeout / 2)
			c.confirmDelivery(1)
		})
		requireReleaseAndLoad(precondition.Call{ID: 2})
		require.Equal(c, codes.OK, c.confirmDelivery(2))
		c.replaceLeader()
		requireReleaseAndLoad(precondition.Call{ID: 3})
		requireReleaseAndLoad(precondition.Call{ID: 4, IsFirstAttempt: true})
		time.Sleep(callRetention + time.Second)
		requireReleaseAndLoad(precondition.Call{ID: 5})
	})
}

func TestDamagedCallHistoryBlocksNoCall(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, blue := c.createCollection("items", 1), c.createCollection("blue", 1)
		c.requireEqualCall(codes.OK, c.newAliasCall(items), 1)
		require.NoError(c, objstore.Delete(c.ctx, c.store, catalog.CallHistoryKey))
		c.requireAttempt(codes.OK, c.newAliasCall(blue))
		c.replaceLeader()
		c.requireEqualCall(codes.Unknown, c.newAliasCall(items), 2)

		require.NoError(c, objstore.Delete(c.ctx, c.store, catalog.CallHistoryKey))
		require.NoError(c, objstore.Create(c.ctx, c.store, catalog.CallHistoryKey, []byte("corrupt"), nil))
		c.requireEqualCall(codes.OK, c.newAliasCall(items), 3, 1)
	})
}
