package coordinator

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

func newTTLChange(ttl time.Duration) *seguepb.SchemaChange {
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: int64(ttl.Seconds())}}
}

func (c *testCluster) setTTL(collectionID uint64, ttl time.Duration) {
	c.requireAttempt(codes.OK, c.newSchemaCall(collectionID, newTTLChange(ttl)))
}

func (c *testCluster) getCutoff(collectionID uint64) time.Time {
	return time.UnixMilli(c.getTerm().mirror.GetCollection(collectionID).GetRowRemoval().GetCutoffUnixMs())
}

// requireNoRevival turns a TTL off, which must remove exactly the rows that have expired.
func (c *testCluster) requireNoRevival(collectionID uint64, ttl time.Duration) {
	c.Helper()
	startTime := time.Now()
	c.setTTL(collectionID, 0)
	require.WithinRange(c, c.getCutoff(collectionID), startTime.Add(-ttl-2*time.Millisecond), time.Now().Add(-ttl))
}

// sendWallClocks makes every node but the leader send readings, whose error setError changes.
func (c *testCluster) sendWallClocks() (setError func(time.Duration)) {
	var wallError time.Duration
	c.running.Go(func() {
		for syncutil.Sleep(c.ctx, node.ClockExchangeInterval) {
			leader := c.findLeader()
			if leader == nil {
				continue
			}
			response, _ := leader.ExchangeClock(c.ctx, &seguepb.ClockRequest{})
			for _, id := range c.listNodeIDs() {
				request := &seguepb.ClockRequest{NodeId: id, Epoch: response.GetEpoch()}
				c.runLocked(func() { request.OriginUnixMs = clustertime.ReadWallOriginMs() + wallError.Milliseconds() })
				_, _ = leader.ExchangeClock(c.ctx, request)
			}
		}
	})
	time.Sleep(2 * readingTimeout)
	return func(value time.Duration) {
		c.runLocked(func() { wallError = value })
		time.Sleep(readingTimeout)
	}
}

func TestExpiredRowsStayRemovedWhenTheTTLIsTurnedOff(t *testing.T) {
	const ttl = 10 * time.Second
	scenarios := map[string]func(c *testCluster, items uint64){
		"after an undrop": func(c *testCluster, items uint64) {
			_, err := c.getLeader().DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "items"})
			require.NoError(c, err)
			time.Sleep(time.Minute)
			_, err = c.getLeader().
				UndropCollection(c.ctx, &seguepb.UndropCollectionRequest{CollectionId: items, Name: "items"})
			require.NoError(c, err)
		},
		"after failed swaps": func(c *testCluster, items uint64) {
			heal := c.failPuts(catalog.FormatCollectionKey(items))
			time.Sleep(time.Minute)
			heal()
		},
		"after it was lowered": func(c *testCluster, items uint64) {
			c.setTTL(items, time.Hour)
			time.Sleep(5 * time.Minute)
			c.setTTL(items, ttl)
		},
		"after a snapshot has delayed the swaps": func(c *testCluster, items uint64) {
			resume := c.getTerm().mirror.DeferExpiry(items)
			cutoff := c.getCutoff(items)
			time.Sleep(time.Minute)
			require.Equal(c, cutoff, c.getCutoff(items))
			resume()
		},
	}
	for name, runScenario := range scenarios {
		for _, areProxiesSynchronized := range []bool{false, true} {
			t.Run(fmt.Sprint(name, areProxiesSynchronized), func(t *testing.T) {
				runWithChangeableSchema(t, func(c *testCluster, items uint64) {
					if areProxiesSynchronized {
						c.sendWallClocks()
					}
					c.setTTL(items, ttl)
					time.Sleep(ttl)
					runScenario(c, items)
					c.requireNoRevival(items, ttl)
				})
			})
		}
	}
}

func TestStandbyCountsTheTimeWithoutALeader(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		c.sendWallClocks()
		c.setTTL(items, time.Minute)
		estimate := c.getLeader().clock.GetEstimate()
		c.runLocked(func() {
			c.etcdDown = true
			for _, member := range c.nodes {
				if member.coordinator != nil {
					member.coordinator.clock.SetEstimate(estimate)
				}
			}
		})
		c.getTerm().end(errOutage)
		time.Sleep(10 * time.Minute)
		c.runLocked(func() { c.etcdDown = false })
		time.Sleep(readingTimeout)
		c.requireNoRevival(items, time.Minute)
	})
}

func TestJumpOfEveryClockRemovesNoLiveRow(t *testing.T) {
	const ttl = 10 * time.Minute
	for _, ttlsAfterJump := range [][]time.Duration{{}, {0}, {0, ttl}, {2 * ttl}} {
		runWithChangeableSchema(t, func(c *testCluster, items uint64) {
			setError := c.sendWallClocks()
			c.setTTL(items, ttl)
			setError(time.Hour)
			require.InDelta(c, time.Now().Add(time.Hour).UnixMilli(), c.getLeader().clock.ReadTime().GetUnixMs(), 2)
			for _, newTTL := range ttlsAfterJump {
				c.setTTL(items, newTTL)
			}
			// The next leader has the gap from etcd.
			c.replaceLeader()
			time.Sleep(ttl / 2)
			require.False(c, c.getCutoff(items).After(time.Now().Add(-ttl)), ttlsAfterJump)
		})
	}
}

func TestJumpOfEveryClockPurgesNoCollectionEarly(t *testing.T) {
	runSimulation(t, Config{DropRetention: 10 * time.Minute}, func(c *testCluster) {
		c.startNodes(1, 2)
		setError := c.sendWallClocks()
		c.createCollection("items", 1)
		_, err := c.getLeader().DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "items"})
		require.NoError(c, err)
		setError(time.Hour)
		time.Sleep(9 * time.Minute)
		require.Len(c, c.getTerm().editor.listDropped().GetCollections(), 1)
		time.Sleep(3 * time.Minute)
		require.Empty(c, c.getTerm().editor.listDropped().GetCollections())
	})
}

func TestRemovalsWaitForASnapshotAndOtherChangesDoNot(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		resume, err := c.getTerm().mirror.SuspendRowRemovals(c.ctx, items)
		require.NoError(c, err)
		c.requireAttempt(codes.OK, c.newSchemaCall(items, partitionCreation))
		for _, change := range []*seguepb.SchemaChange{partitionDrop, newTTLChange(time.Minute)} {
			ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
			require.Equal(c, codes.DeadlineExceeded, c.newSchemaCall(items, change)(ctx))
			cancel()
		}
		require.Equal(c, []uint64{1, 1}, c.getSchemaEpochs(items))
		resume()
		c.requireAttempt(codes.OK, c.newSchemaCall(items, partitionDrop))
	})
}

func TestLongerTTLNeverWaitsForTheFlushOfASnapshot(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		c.setTTL(items, time.Hour)
		resume, err := c.getTerm().mirror.SuspendDeferrableRemovals(c.ctx, items)
		require.NoError(c, err)
		defer resume()
		sendChange := func(change *seguepb.SchemaChange) codes.Code {
			ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
			defer cancel()
			return c.newSchemaCall(items, change)(ctx)
		}
		require.Equal(c, codes.DeadlineExceeded, sendChange(partitionDrop))
		require.Equal(c, codes.DeadlineExceeded, sendChange(newTTLChange(time.Minute)))
		require.Equal(c, codes.OK, sendChange(newTTLChange(2*time.Hour)))
		require.Equal(c, codes.OK, sendChange(newTTLChange(0)))
	})
}

// newUnsynchronizedClocks returns the clocks of a leader that has seen no gap, and whose time is off by wallError.
func newUnsynchronizedClocks(wallError time.Duration) *expiryClocks {
	clocks := &expiryClocks{clock: &clustertime.Clock{}, hasUnsynchronizedProxy: func() bool { return true }}
	clocks.clock.SetEstimate(
		&clustertime.Estimate{OriginUnixMs: clustertime.ReadWallOriginMs() + wallError.Milliseconds()},
	)
	return clocks
}

func changeTTL(
	t *testing.T,
	clocks *expiryClocks,
	record *seguepb.CollectionRecord,
	ttl time.Duration,
	proxyTime time.Time,
) {
	ctx := metadata.NewIncomingContext(
		t.Context(),
		metadata.Pairs(precondition.ProxyTimeKey, fmt.Sprint(proxyTime.UnixMilli())),
	)
	change := newTTLChange(ttl)
	require.NoError(t, schema.ApplyChange(record, change, clocks.prepareSchemaChange(ctx, record, change)...))
}

func TestRemovalGainsATenthAtMostBesideAnUnsynchronizedProxy(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const ttl, year = 100 * time.Second, 365 * 24 * time.Hour
		record, startTime := &seguepb.CollectionRecord{Schema: &seguepb.Schema{}}, time.Now()
		changeTTL(t, newUnsynchronizedClocks(0), record, ttl, startTime)
		clocks := newUnsynchronizedClocks(year)
		schema.AdvanceExpiry(record, clocks.readExpiryClock(record, true))
		changeTTL(t, clocks, record, ttl+time.Second, startTime.Add(year))
		require.Less(t, record.GetRowRemoval().GetCutoffUnixMs(), startTime.UnixMilli())

		startClockMs := record.GetRowRemoval().GetClockUnixMs()
		for range 100 {
			time.Sleep(10 * time.Second)
			schema.AdvanceExpiry(record, clocks.readExpiryClock(record, true))
		}
		require.EqualValues(t, 1_100_000, record.GetRowRemoval().GetClockUnixMs()-startClockMs)
	})
}

func TestOneWrongClockOfTheLeaderAndAnUnsynchronizedProxyRemovesAndHidesNoLiveRow(t *testing.T) {
	const day, ttl = 24 * time.Hour, 100 * time.Second
	for _, wallErrors := range [][2]time.Duration{{day, 0}, {-day, 0}, {0, day}, {0, -day}} {
		bubble.RunTest(t, func(t *testing.T) {
			clocks, record := newUnsynchronizedClocks(
				wallErrors[0],
			), &seguepb.CollectionRecord{
				Schema: &seguepb.Schema{},
			}
			for _, newTTL := range []time.Duration{ttl, 0, ttl, time.Second, ttl} {
				if changeTTL(t, clocks, record, newTTL, time.Now().Add(wallErrors[1])); newTTL > 0 {
					schema.AdvanceExpiry(record, clocks.readExpiryClock(record, true))
				}
			}
			require.LessOrEqual(t, record.GetRowRemoval().GetCutoffUnixMs(), time.Now().UnixMilli(), wallErrors)
			field := schema.FindHiddenField(record.GetSchema(), schema.WriteTimeField)
			latestMs := time.Now().Add(max(wallErrors[0], wallErrors[1])).UnixMilli()
			require.InDelta(t, latestMs, binary.LittleEndian.Uint64(field.GetDefaultValue()), 1)
		})
	}
}

func TestOnlyAProxyWithoutReadingsCountsAsUnsynchronized(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, _ uint64) {
		require.True(c, c.getTerm().editor.expiry.hasUnsynchronizedProxy())
		c.sendWallClocks()
		require.False(c, c.getTerm().editor.expiry.hasUnsynchronizedProxy())
	})
}

func TestFirstReadingsOutvoteALeaderThatHasInheritedNoTime(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, _ uint64) {
		c.replaceLeader()
		current := c.getTerm()
		request := &seguepb.ClockRequest{
			Epoch:        current.mirror.Epoch(),
			OriginUnixMs: clustertime.ReadWallOriginMs() - 3_600_000,
		}
		var response *seguepb.ClockResponse
		for _, request.NodeId = range []string{"proxy-0", "proxy-1"} {
			response, _ = current.ExchangeClock(c.ctx, request)
		}
		require.True(c, response.GetIsProvisional())
		require.InDelta(c, time.Now().Add(-time.Hour).UnixMilli(), response.GetTime().GetUnixMs(), 2)
	})
}
