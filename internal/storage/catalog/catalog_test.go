package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func setFlushSequence(sequence uint64) func(*seguepb.Manifest) error {
	return func(manifest *seguepb.Manifest) error {
		manifest.Contents = &seguepb.ShardContents{FlushSequence: sequence}
		return nil
	}
}

// newMirror returns a mirror of epoch 1 with collection 7, which has shard 0.
func newMirror(t *testing.T, store objstore.Store) *Mirror {
	mirror, err := LoadMirror(t.Context(), New(store), 1)
	require.NoError(t, err)
	_, err = mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(1))
	require.NoError(t, err)
	_, err = mirror.UpdateCollection(t.Context(), 7, func(collection *seguepb.CollectionRecord) error {
		collection.Shards = []*seguepb.Shard{{}}
		return nil
	})
	require.NoError(t, err)
	_, err = mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{"items": 7}
		return nil
	})
	require.NoError(t, err)
	return mirror
}

func TestEqualContentsHaveDifferentETags(t *testing.T) {
	store := objstore.NewMemory()
	mirror := newMirror(t, store)
	etags := map[string]bool{}
	for _, sequence := range []uint64{1, 2, 1} {
		_, err := mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(sequence))
		require.NoError(t, err)
		_, etag, err := store.Get(t.Context(), FormatManifestKey(7, 0))
		require.NoError(t, err)
		etags[etag] = true
	}
	require.Len(t, etags, 3)
}

func TestLaterEpochFencesEveryRecordOfAnEarlierMirror(t *testing.T) {
	store := objstore.NewMemory()
	earlier := newMirror(t, store)
	later, err := LoadMirror(t.Context(), New(store), 2)
	require.NoError(t, err)

	_, err = earlier.UpdateManifest(t.Context(), 7, 0, setFlushSequence(9))
	require.ErrorIs(t, err, ErrFenced)
	_, err = earlier.UpdateCollection(t.Context(), 7, func(*seguepb.CollectionRecord) error { return nil })
	require.ErrorIs(t, err, ErrFenced)
	_, err = earlier.UpdateDirectory(t.Context(), func(*seguepb.Directory) error { return nil })
	require.ErrorIs(t, err, ErrFenced)
	<-earlier.GetFencedSignal()
	require.EqualValues(t, 1, later.GetManifest(7, 0).GetContents().GetFlushSequence())
}

func TestSettleResolvesAnAmbiguousSwap(t *testing.T) {
	for _, arrivesBeforeSettle := range []bool{true, false} {
		store := objstore.NewMemory()
		mirror := newMirror(t, store)
		ctx, cancel := context.WithCancel(t.Context())
		var applyLate func() error
		store.SetInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
			applyLate = apply
			cancel()
			return errors.New("timeout")
		})
		_, err := mirror.UpdateManifest(ctx, 7, 0, setFlushSequence(9))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		store.SetInterceptor(nil)

		expected := 1
		if arrivesBeforeSettle {
			expected = 9
			require.NoError(t, applyLate())
		}
		require.NoError(t, mirror.ResolvePendingSwaps(t.Context(), 7))
		require.ErrorIs(t, applyLate(), objstore.ErrPreconditionFailed)
		require.EqualValues(t, expected, mirror.GetManifest(7, 0).GetContents().GetFlushSequence())
	}
}

func TestTrimPointNeverDecreases(t *testing.T) {
	catalog := New(objstore.NewMemory())
	for _, sequence := range []uint64{10, 4} {
		stored, err := catalog.RaiseTrimPoint(t.Context(), 0, sequence)
		require.NoError(t, err)
		require.EqualValues(t, 10, stored)
	}
}

func TestConcurrentCallersGetDistinctEpochsAndIDs(t *testing.T) {
	catalog := New(objstore.NewMemory())
	_, err := catalog.UpdateCluster(t.Context(), func(*seguepb.ClusterRecord) error { return nil })
	require.NoError(t, err)
	epochs, firstIDs := make([]uint64, 4), make([]int64, 4)
	var group sync.WaitGroup
	for index := range epochs {
		group.Go(func() {
			cluster, err := catalog.AcquireEpoch(t.Context())
			assert.NoError(t, err)
			epochs[index] = cluster.GetHeader().GetEpoch()
			firstIDs[index], err = catalog.AllocateIDs(t.Context(), 10)
			assert.NoError(t, err)
		})
	}
	group.Wait()
	require.ElementsMatch(t, []uint64{1, 2, 3, 4}, epochs)
	slices.Sort(firstIDs[:])
	for index, firstID := range firstIDs[1:] {
		require.GreaterOrEqual(t, firstID, firstIDs[index]+10)
	}
}

func TestFutureRecordVersionIsNotCorruption(t *testing.T) {
	_, err := DecodeRecord(
		format.KindManifest,
		format.Seal(format.KindManifest, recordVersions.Max+1, format.NewObject(0)),
	)
	require.ErrorIs(t, err, format.ErrUnsupportedVersion)
	require.NotErrorIs(t, err, format.ErrCorrupt)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(uint16(format.KindManifest), []byte{0x0a, 0x02, 0x08, 0x01})
	f.Add(uint16(format.KindCluster), []byte{0xff})
	f.Fuzz(func(t *testing.T, kind uint16, payload []byte) {
		fuzztest.LimitAllocation(t, len(payload))
		sealed := format.Seal(format.Kind(kind), RecordVersion, append(format.NewObject(0), payload...))
		for _, data := range [][]byte{payload, sealed} {
			if _, err := DecodeRecord(
				format.Kind(kind),
				data,
			); !errors.Is(err, format.ErrUnsupportedVersion) &&
				err != nil {
				require.ErrorIs(t, err, format.ErrCorrupt)
			}
		}
		_, err := DecodeRecord(format.Kind(kind), sealed[:len(sealed)-1])
		require.ErrorIs(t, err, format.ErrCorrupt)
	})
}
