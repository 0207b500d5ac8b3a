package gc

import (
	"context"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const sweepPageSize = 1000

func parseManifestKey(collectionID uint64, key string) (shardID uint32, isManifest bool) {
	parsed, err := strconv.ParseUint(path.Base(key), 10, 32)
	return uint32(parsed), err == nil && key == catalog.FormatManifestKey(collectionID, uint32(parsed))
}

// deleteCollection removes the record and the directory entry of a dropped collection, unless a
// listing finds more to delete.
func (s *Service) deleteCollection(ctx context.Context, collection *collectionState) error {
	if err := s.listCollection(ctx, collection); err != nil {
		return err
	}
	maps.DeleteFunc(collection.listing, func(key string, _ uint64) bool {
		_, _, err := catalog.ParseDataKey(key)
		return err != nil
	})
	if len(collection.listing)+len(s.cluster.Mirror.GetCollectionRecords(collection.ID).Manifests) > 0 {
		return nil
	}
	if err := objstore.Delete(ctx, s.cluster.Env.Store, catalog.FormatCollectionKey(collection.ID)); err != nil {
		return err
	}
	_, err := s.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		directory.DroppedCollectionIds = slices.DeleteFunc(directory.DroppedCollectionIds, func(collectionID uint64) bool { return collectionID == collection.ID })
		return nil
	})
	if err != nil {
		return err
	}
	s.cluster.Mirror.ForgetCollection(collection.ID)
	s.sweeper.NoteDeletion(collection.ID)
	return nil
}

// Sweeper hands the objects of collections that the directory does not name to garbage collection.
type Sweeper struct {
	cluster *state.Cluster
	wake    chan struct{}
	// inheritedCollectionID is the last ID that an earlier coordinator allocated.
	inheritedCollectionID uint64
	// deletedCollectionIDs can still get a file from an abandoned task. The cluster's mutex guards it.
	deletedCollectionIDs map[uint64]bool
}

// NewSweeper returns the sweeper for the term of cluster. Call it before the term creates a collection.
func NewSweeper(cluster *state.Cluster) *Sweeper {
	return &Sweeper{
		cluster: cluster, wake: make(chan struct{}, 1), deletedCollectionIDs: map[uint64]bool{},
		inheritedCollectionID: cluster.Mirror.GetDirectory().GetLastCollectionId(),
	}
}

// NoteDeletion makes the sweeps include a collection of this term.
func (s *Sweeper) NoteDeletion(collectionID uint64) {
	s.cluster.Mutex.Lock()
	defer s.cluster.Mutex.Unlock()
	s.deletedCollectionIDs[collectionID] = true
	syncutil.Notify(s.wake)
}

// Run sweeps until the term ends, each time after sweepSnapshots. A PUT of an earlier leader or of a cancelled task
// can arrive after any sweep, so the interval doubles from the start of the term and from each deletion.
func (s *Sweeper) Run(sweepSnapshots func(context.Context) error) {
	for interval := jobs.OrphanListingDelay; ; interval = min(2*interval, listingInterval) {
		ctx, cancel := context.WithTimeout(s.cluster.Context, passTimeout)
		err := sweepSnapshots(ctx)
		if err == nil {
			err = s.dropAbandonedCollections(ctx)
		}
		cancel()
		if err != nil && s.cluster.Context.Err() == nil {
			s.cluster.Logger.Warn("the search for abandoned objects failed", "error", err)
			interval = jobs.OrphanListingDelay
		}
		select {
		case <-s.cluster.Context.Done():
			return
		case <-time.After(interval):
		case <-s.wake:
			if interval = jobs.OrphanListingDelay; !syncutil.Sleep(s.cluster.Context, interval) {
				return
			}
		}
	}
}

func (s *Sweeper) dropAbandonedCollections(ctx context.Context) error {
	var collectionIDs []uint64
	for startAfter := ""; ; {
		objects, err := objstore.List(ctx, s.cluster.Env.Store, catalog.CollectionsPrefix, startAfter, sweepPageSize)
		if err != nil {
			return err
		}
		for _, object := range objects {
			name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, catalog.CollectionsPrefix), "/")
			// "~" sorts after every key of the collection, so the next page starts with another.
			startAfter = max(catalog.CollectionsPrefix+name+"/~", object.Key)
			if collectionID, err := strconv.ParseUint(name, 10, 64); err == nil && collectionID != 0 {
				collectionIDs = append(collectionIDs, collectionID)
			}
		}
		if len(objects) < sweepPageSize {
			break
		}
	}
	s.cluster.Mutex.Lock()
	// An ID of this term may belong to a creation that still runs.
	collectionIDs = slices.DeleteFunc(slices.Compact(collectionIDs), func(collectionID uint64) bool {
		return collectionID > s.inheritedCollectionID && !s.deletedCollectionIDs[collectionID]
	})
	s.cluster.Mutex.Unlock()
	return s.DropUnlistedCollections(ctx, collectionIDs...)
}

// DropUnlistedCollections marks as dropped those of collectionIDs that the directory does not have.
func (s *Sweeper) DropUnlistedCollections(ctx context.Context, collectionIDs ...uint64) error {
	_, err := s.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		listed := map[uint64]bool{}
		for _, collectionID := range slices.AppendSeq(slices.Clone(directory.GetDroppedCollectionIds()), maps.Values(directory.GetCollections())) {
			listed[collectionID] = true
		}
		unlisted := slices.DeleteFunc(slices.Clone(collectionIDs), func(collectionID uint64) bool { return listed[collectionID] })
		if len(unlisted) == 0 {
			return catalog.ErrUnchanged
		}
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, unlisted...)
		return nil
	})
	return err
}
