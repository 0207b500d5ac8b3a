package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestTrimKeepsAFenceBetweenTwoTermsThatIsListedAsADataChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		c.appendNumbers(3)
		first.kill()
		c.startOwner("b", Limits{})
		require.EqualValues(c, 7, c.appendValues("x", "y"))
		listed := objstore.NewMemory()
		for sequence := uint64(2); sequence <= 7; sequence++ {
			require.NoError(c, objstore.Create(c.ctx, listed, formatTestKey(sequence), encodeForeignChunk(0), nil))
		}
		trimmer := NewClient(
			ClientConfig{Store: frozenListing{c.store, listed}, Catalog: c.catalog, Clock: c.readClock},
		)
		defer trimmer.Close()
		require.NoError(c, trimmer.Trim(c.ctx, testLog, 8))
		require.Equal(c, map[uint64]chunk.Type{1: chunk.Fence, 5: chunk.Fence}, c.readTypes())
	})
}

// slowListing never answers a listing that starts below firstFastKey.
type slowListing struct {
	objstore.Store
	firstFastKey string
}

func (s slowListing) List(ctx context.Context, prefix, startAfter string, limit int) ([]objstore.ObjectInfo, error) {
	if startAfter < s.firstFastKey {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.List(ctx, prefix, startAfter, limit)
}

func TestTrimContinuesWhileAListingOfDeletedChunksTimesOut(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.appendNumbers(100)
		c.trimLog(20)
		store := slowListing{c.store, formatTestKey(19)}
		trimmer := NewClient(
			ClientConfig{Store: store, Catalog: c.catalog, Clock: c.readClock, Logger: c.client.config.Logger},
		)
		defer trimmer.Close()
		for _, trimPoint := range []uint64{77, 102} {
			ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
			require.NoError(c, trimmer.Trim(ctx, testLog, trimPoint))
			cancel()
			require.Len(c, c.readValues(), int(102-trimPoint))
			time.Sleep(FullScanInterval)
		}
	})
}
