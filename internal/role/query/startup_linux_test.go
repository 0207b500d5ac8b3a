package query

import (
	"context"
	"math"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

// assignWithBlockedCopies assigns a replica of one flushed and one unflushed row, whose resident copies wait for release.
func (f *fixture) assignWithBlockedCopies() (assignment *seguepb.ReplicaAssignment, release func()) {
	released := make(chan struct{})
	f.component.env.Cache.GetResidency().Enable(func() memory.EvictableLimits {
		<-released
		return memory.EvictableLimits{MaxBytes: math.MaxInt64, GrowthBytes: math.MaxInt64}
	})
	f.appendChunk(recordv1.Codec{})
	assignment = &seguepb.ReplicaAssignment{
		Collection: f.collection, Manifest: f.commitManifest(segmentv1.Codec{}),
		FilterUses: &seguepb.FilterUses{Uses: []*seguepb.FilterUse{{
			Structure: seguepb.FilterStructure_FILTER_STRUCTURE_RESIDENT_COLUMN, FieldId: 100,
			ExpiryUnixSeconds: time.Now().Add(10 * time.Minute).Unix(),
		}}},
	}
	f.appendChunk(recordv1.Codec{})
	f.applyAssignment(assignment)
	return assignment, func() {
		close(released)
		time.Sleep(2 * time.Second)
	}
}

func (f *fixture) applyAssignment(assignment *seguepb.ReplicaAssignment) {
	f.component.ApplyDirective(&seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{assignment}})
	time.Sleep(2 * time.Second)
}

func TestReplicaServesBeforeItIsCompleteOnlyIfReadsWaitForIt(t *testing.T) {
	for name, setUrgent := range map[string]func(*seguepb.ReplicaAssignment){
		"unserved":   func(assignment *seguepb.ReplicaAssignment) { assignment.IsUnserved = true },
		"overloaded": func(assignment *seguepb.ReplicaAssignment) { assignment.IsOverloaded = true },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				assignment, release := f.assignWithBlockedCopies()
				func() {
					defer release()
					require.Equal(f.t, f.logEnd, f.getReplica().shard.GetEndSequence(), "the replay must not wait")
					require.False(f.t, f.getReplica().buildReport().GetServing())
					setUrgent(assignment)
					f.applyAssignment(assignment)
					report := f.getReplica().buildReport()
					require.True(f.t, report.GetServing())
					require.True(f.t, report.GetIsIncomplete())
					f.requireRowCount(true, 2)
				}()
				require.False(f.t, f.getReplica().buildReport().GetIsIncomplete())
				require.Positive(f.t, f.component.env.Cache.GetResidency().GetResidentBytes())
			})
		})
	}
}

func TestFirstLoadHasEveryProcessorUntilAReplicaServes(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.component.scheduler.SetSaturationProbe(nil) // Other tests may saturate the host.
		_, release := f.assignWithBlockedCopies()
		loadingLimit, loadThreadCount := f.component.loadPool.GetLimit(), f.component.countLoadThreads()
		release()
		require.Equal(f.t, runtime.GOMAXPROCS(0), loadingLimit)
		require.Positive(f.t, loadThreadCount)
		require.True(f.t, f.getReplica().canAnswer())
		require.Equal(f.t, max(runtime.GOMAXPROCS(0)/2, 1), f.component.loadPool.GetLimit())
		require.Zero(f.t, f.component.countLoadThreads())
		f.component.ApplyDirective(&seguepb.NodeDirective{})
		time.Sleep(time.Second)
		require.Equal(f.t, loadingLimit, f.component.loadPool.GetLimit())
	})
}

func TestFirstLoadHasHalfOfTheProcessorsWhileOthersSaturateTheHost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.component.scheduler.SetSaturationProbe(func() bool { return true })
		time.Sleep(time.Second)
		require.NoError(f.t, f.component.scheduler.NewBackground().Yield(f.t.Context()))
		require.Equal(f.t, max(runtime.GOMAXPROCS(0)/2, 1), f.component.loadPool.GetLimit())
		time.Sleep(3 * time.Second)
		require.Equal(f.t, runtime.GOMAXPROCS(0), f.component.loadPool.GetLimit())
	})
}

func TestReplicaSkipsTheChunksThatALaterManifestSupplies(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const chunkCount = 1000
		earlier := f.commitManifest(segmentv1.Codec{})
		for range chunkCount {
			f.appendChunk(recordv1.Codec{})
		}
		later := f.commitManifest(segmentv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		// The search for the end of the log reads a few other chunks.
		var readCount atomic.Int64
		f.nodeStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if strings.HasPrefix(request.Key, "logs/") && request.Key < catalog.FormatChunkKey(0, chunkCount) {
				readCount.Add(1)
				time.Sleep(100 * time.Millisecond)
			}
			return apply()
		})
		f.component.ApplyDirective(
			&seguepb.NodeDirective{
				Replicas: []*seguepb.ReplicaAssignment{{Collection: f.collection, Manifest: earlier}},
			},
		)
		for f.getReplica().shard.GetEndSequence() < 2 {
			time.Sleep(time.Millisecond)
		}
		f.assignManifest(later)
		time.Sleep(time.Minute)
		f.requireRowCount(true, chunkCount+1)
		require.Positive(f.t, readCount.Load())
		require.Less(f.t, readCount.Load(), int64(chunkCount/2))
	})
}

// A replica stays marked as full unless followLog sees errNoCapacity.
func TestSkipHidesNoErrorOfADelivery(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		running := f.getReplica()
		held := &replica{shard: running.shard, follower: running.env.Log.NewFollower(running.selector)}
		deliveryCount := 0
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		err := held.followUnflushedChunks(ctx, func(wal.Batch) error {
			if deliveryCount++; deliveryCount > 1 {
				return nil
			}
			(*held.skipChunks.Load())(errChunksFlushed)
			return errNoCapacity
		})
		require.ErrorIs(f.t, err, errNoCapacity)
	})
}
