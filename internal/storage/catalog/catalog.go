// Package catalog stores the mutable records of a cluster in the bucket, and names every object.
//
// Reads and updates retry until their context ends. An update passes a private copy of the record to
// a mutation function; the copy of a new record is empty and has no header. After a conflict the
// function runs again on the newer record, which may already hold its change, so it must be idempotent.
// A record that has existed and is missing, corrupt or older is damaged: no update continues from it.
package catalog

import (
	"context"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// Catalog reads and updates records without caching them.
type Catalog struct {
	store objstore.Store
}

// New returns the catalog in store.
func New(store objstore.Store) *Catalog { return &Catalog{store} }

var (
	clusterLocation   = location{key: ClusterKey, kind: format.KindCluster}
	directoryLocation = location{key: DirectoryKey, kind: format.KindDirectory}
	autoIDLocation    = location{key: AutoIDKey, kind: format.KindCounter}
)

func locateCollection(collectionID uint64) location {
	return location{key: FormatCollectionKey(collectionID), kind: format.KindCollection, collectionID: collectionID}
}

func locateManifest(collectionID uint64, shardID uint32) location {
	return location{FormatManifestKey(collectionID, shardID), format.KindManifest, collectionID, shardID}
}

func locateTrimPoint(log uint32) location {
	return location{key: FormatTrimKey(log), kind: format.KindCounter}
}

func readExisting[R Record](ctx context.Context, c *Catalog, at location) (record R, err error) {
	stored, err := c.load(ctx, at)
	if err != nil {
		return record, err
	}
	return stored.record.(R), nil
}

func update[R Record](ctx context.Context, c *Catalog, at location, mutate func(R) error) (record R, err error) {
	stored, err := c.loadOrEmpty(ctx, at)
	if err != nil {
		return record, err
	}
	if stored, err = c.swap(ctx, at, stored, 0, func(next Record) error { return mutate(next.(R)) }); err != nil {
		return record, err
	}
	return stored.record.(R), nil
}

// ReadCluster returns the cluster record, or objstore.ErrNotFound.
func (c *Catalog) ReadCluster(ctx context.Context) (*seguepb.ClusterRecord, error) {
	return readExisting[*seguepb.ClusterRecord](ctx, c, clusterLocation)
}

// UpdateCluster changes the cluster record and returns the result.
func (c *Catalog) UpdateCluster(
	ctx context.Context,
	mutate func(*seguepb.ClusterRecord) error,
) (*seguepb.ClusterRecord, error) {
	return update(ctx, c, clusterLocation, mutate)
}

// AcquireEpoch raises the coordinator epoch. The result's header holds an epoch that only the caller has.
// It also exceeds the directory's, because the cluster record may have been rolled back.
func (c *Catalog) AcquireEpoch(ctx context.Context) (*seguepb.ClusterRecord, error) {
	directory, err := c.ReadDirectory(ctx)
	if err != nil && !IsUnreadable(err) {
		return nil, err
	}
	return c.UpdateCluster(ctx, func(cluster *seguepb.ClusterRecord) error {
		if cluster.GetHeader() == nil {
			return fmt.Errorf("%s: %w", ClusterKey, objstore.ErrNotFound)
		}
		cluster.Header.Epoch = max(cluster.Header.GetEpoch(), directory.GetHeader().GetEpoch()) + 1
		return nil
	})
}

// ReadDirectory returns the directory, or objstore.ErrNotFound. The first leader creates it before it assigns work.
func (c *Catalog) ReadDirectory(ctx context.Context) (*seguepb.Directory, error) {
	return readExisting[*seguepb.Directory](ctx, c, directoryLocation)
}

// ReadCollection returns a collection's record, or objstore.ErrNotFound.
func (c *Catalog) ReadCollection(ctx context.Context, collectionID uint64) (*seguepb.CollectionRecord, error) {
	return readExisting[*seguepb.CollectionRecord](ctx, c, locateCollection(collectionID))
}

// ReadManifest returns a shard's manifest, or objstore.ErrNotFound.
func (c *Catalog) ReadManifest(ctx context.Context, collectionID uint64, shardID uint32) (*seguepb.Manifest, error) {
	return readExisting[*seguepb.Manifest](ctx, c, locateManifest(collectionID, shardID))
}

// ReadTrimPoint returns the first untrimmed sequence of a log, which is at least 1.
func (c *Catalog) ReadTrimPoint(ctx context.Context, log uint32) (uint64, error) {
	stored, err := c.loadOrEmpty(ctx, locateTrimPoint(log))
	counter, _ := stored.record.(*seguepb.CounterRecord)
	return max(counter.GetValue(), 1), err
}

// RaiseTrimPoint stores sequence as a log's trim point unless that is already as high, and returns
// the stored value.
func (c *Catalog) RaiseTrimPoint(ctx context.Context, log uint32, sequence uint64) (uint64, error) {
	counter, err := update(ctx, c, locateTrimPoint(log), func(counter *seguepb.CounterRecord) error {
		if counter.GetValue() >= sequence {
			return ErrUnchanged
		}
		counter.Value = sequence
		return nil
	})
	return max(counter.GetValue(), 1), err
}

// AllocateIDs reserves the positive IDs [first, first+count) for automatic primary keys. Each call
// swaps the counter and its shadow, so callers reserve large blocks.
func (c *Catalog) AllocateIDs(ctx context.Context, count int64) (first int64, err error) {
	stored, shadow, err := c.loadWithShadow(ctx, autoIDLocation)
	if err != nil {
		return 0, err
	}
	// With 2^18 IDs for each millisecond, a cluster allocates no ID again even if both copies are lost, nor the IDs of
	// rows that were imported from an older cluster.
	minValue := max(shadow.record.(*seguepb.CounterRecord).GetValue(), uint64(time.Now().UnixMilli())<<18)
	stored, err = c.swap(ctx, autoIDLocation, stored, 0, func(next Record) error {
		counter := next.(*seguepb.CounterRecord)
		counter.Value = max(counter.GetValue(), minValue) + uint64(count)
		return nil
	})
	if err != nil {
		return 0, err
	}
	// The shadow has revisions of its own, because those of a counter that was lost start again.
	last := stored.record.(*seguepb.CounterRecord).GetValue()
	_, err = c.swap(ctx, autoIDLocation.locateShadow(), shadow, 0, func(next Record) error {
		counter := next.(*seguepb.CounterRecord)
		if counter.GetValue() >= last {
			return ErrUnchanged
		}
		counter.Value = last
		return nil
	})
	if err != nil {
		return 0, err
	}
	return int64(last) - count + 1, nil
}
