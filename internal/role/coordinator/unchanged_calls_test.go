package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/precondition"
)

func TestResendOfACallThatChangedNothingDoesNotUndoALaterChange(t *testing.T) {
	type callPair struct{ resent, later catalogCall }
	for name, prepareCalls := range map[string]func(c *testCluster, items uint64) callPair{
		"drop of a partition": func(c *testCluster, items uint64) callPair {
			return callPair{c.newSchemaCall(items, partitionDrop), c.newSchemaCall(items, partitionCreation)}
		},
		"TTL": func(c *testCluster, items uint64) callPair {
			c.setTTL(items, time.Hour)
			return callPair{c.newSchemaCall(items, newTTLChange(time.Hour)), c.newSchemaCall(items, newTTLChange(0))}
		},
		"release": func(c *testCluster, items uint64) callPair {
			c.requireAttempt(codes.OK, c.newAlterCall(items, "", "released"))
			return callPair{c.newAlterCall(items, "", "released"), c.newAlterCall(items, "", "loaded")}
		},
		"creation": func(c *testCluster, _ uint64) callPair { return callPair{c.createItems, c.dropItems} },
	} {
		for _, replacesLeader := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithChangeableSchema(t, func(c *testCluster, items uint64) {
					calls := prepareCalls(c, items)
					c.requireEqualCall(codes.OK, calls.resent, 1)
					if replacesLeader {
						c.replaceLeader()
					}
					c.requireAttempt(codes.OK, calls.later)
					c.requireEqualCall(codes.Unknown, calls.resent, 2)
				})
			})
		}
	}
}

func TestCallThatChangesNothingOvertakesNoCallAndNeedsNoWrite(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		release := c.newAlterCall(items, "", "released")
		c.requireAttempt(codes.OK, c.newAlterCall(items, "", "loaded"))
		heal := c.failPuts(catalog.FormatCollectionKey(items))
		c.requireEqualCall(codes.Unavailable, release, 1)
		heal()
		heal = c.failPuts(catalog.CallHistoryKey)
		code, _ := c.sendIdentified(c.newAlterCall(items, "", "loaded"), precondition.Call{ID: 2, RequestHash: 2})
		require.Equal(c, codes.OK, code)
		heal()
		c.requireEqualCall(codes.OK, release, 3)
	})
}

func TestMarkedResendIsRefusedAlthoughItsFirstResponseWasAcknowledged(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		requireDrop := func(expected codes.Code, identity precondition.Call) {
			identity.RequestHash = 1
			code, _ := c.sendIdentified(c.dropItems, identity)
			require.Equal(c, expected, code, identity.ID)
			require.Equal(c, codes.OK, c.confirmDelivery(identity.ID))
			c.requireAttempt(codes.OK, c.createItems)
		}
		requireDrop(codes.OK, precondition.Call{ID: 1, IsFirstAttempt: true})
		requireDrop(codes.Unknown, precondition.Call{ID: 2, IsMarkedResend: true, AnsweredIDs: []uint64{1}})
		c.replaceLeader()
		requireDrop(codes.Unknown, precondition.Call{ID: 3, IsMarkedResend: true})
		requireDrop(codes.OK, precondition.Call{ID: 4})
		requireDrop(codes.OK, precondition.Call{ID: 5, IsFirstAttempt: true})
	})
}

func TestFullHistoryRefusesChangesInsteadOfForgettingOne(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		release, load := c.newAlterCall(items, "", "released"), c.newAlterCall(items, "", "loaded")
		c.requireEqualCall(codes.OK, release, 1)
		history := c.getTerm().editor.history
		history.mutex.Lock()
		for len(history.calls) < maxRecordedCallCount-1 {
			stored := &seguepb.RecordedCall{Id: uint64(100 + len(history.calls)), CreatedUnixMs: time.Now().UnixMilli()}
			history.calls = append(history.calls, &recordedCall{stored: stored})
		}
		history.mutex.Unlock()
		sendCall := func(call catalogCall, callID uint64) codes.Code {
			code, _ := c.sendIdentified(call, precondition.Call{ID: callID, RequestHash: callID})
			return code
		}
		require.Equal(c, codes.OK, sendCall(load, 2))
		require.Equal(c, codes.Unavailable, sendCall(c.newAliasCall(items), 3))
		require.Equal(c, codes.OK, sendCall(load, 4))
		c.requireEqualCall(codes.Unknown, release, 5)
		time.Sleep(callRetention + time.Second)
		require.Equal(c, codes.OK, sendCall(c.newAliasCall(items), 6))
	})
}

func TestNextLeaderReadsALostCallHistoryFromItsShadow(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.requireEqualCall(codes.OK, c.dropItems, 1)
		c.requireAttempt(codes.OK, c.createItems)
		require.NoError(c, objstore.Delete(c.ctx, c.store, catalog.CallHistoryKey))
		c.replaceLeader()
		c.requireEqualCall(codes.Unknown, c.dropItems, 2)
		c.requireEqualCall(codes.OK, c.dropItems, 3, 1)
	})
}

func TestChangeOfTheClusterRecordReturnsAfterItsShadow(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		pauseConversion := func() error {
			_, err := c.getLeader().SetConversion(c.ctx, &seguepb.SetConversionRequest{Paused: new(true)})
			return err
		}
		heal := c.failPuts(catalog.ShadowsPrefix + catalog.ClusterKey)
		require.Equal(c, codes.Unavailable, status.Code(pauseConversion()))
		heal()
		require.NoError(c, pauseConversion())
		shadow, err := catalog.New(c.store).ReadClusterShadow(c.ctx)
		require.NoError(c, err)
		require.True(c, shadow.GetConversionPaused())
	})
}

func TestNameDoesNotGainFieldsWhileAProxyWouldStoreNullInThem(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, twin := c.createCollection("items", 1), c.createCollection("twin", 1)
		createWider := func(name string) catalogCall {
			request := newCreateRequest(name, 1)
			request.Schema.Fields = append(request.Schema.Fields,
				&seguepb.Field{Id: 102, Name: "price", Type: seguepb.DataType_DATA_TYPE_INT64, Nullable: true})
			return func(ctx context.Context) codes.Code { return getCode(c.getLeader().CreateCollection(ctx, request)) }
		}
		c.requireAttempt(codes.OK, createWider("wider"))
		wider := c.getTerm().mirror.GetDirectory().GetCollections()["wider"]
		c.requireAttempt(codes.OK, c.newAliasCall(items))
		c.requireAttempt(codes.OK, c.newAliasCall(twin))
		c.requireAttempt(codes.OK, c.dropItems)
		for _, call := range []catalogCall{c.newAliasCall(wider), c.newAlterCall(wider, "items", ""), createWider("items")} {
			c.requireAttempt(codes.FailedPrecondition, call)
		}
		c.addedFeatures = feature.BaselineCheck
		for _, id := range []string{"proxy-0", "proxy-1"} {
			c.stopNode(id)
			c.startNode(id, 1, node.CapabilityProxy)
		}
		time.Sleep(10 * time.Second)
		c.requireAttempt(codes.OK, c.newAliasCall(wider))
	})
}
