package maintenance

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/gc"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// A pass reads every manifest of the collection, so the time between two grows with the shard count.
	passInterval, passIntervalPerShard = time.Second, 10 * time.Millisecond
	passTimeout                        = 5 * time.Minute
	maxPassCount                       = 16
	// listingInterval is the mean time between two listings of a collection in which no task has failed.
	listingInterval = 10 * time.Minute
	// orphanListingDelay lets the uploads of a failed task end before the listing that looks for them.
	// A PUT can arrive later still, so the delay between listings then doubles up to listingInterval.
	orphanListingDelay = 2 * time.Second
	deleteConcurrency  = 16
)

type garbageState struct {
	// The collection's operationSlot guards these three fields.
	collector *gc.Collector
	// listing has the files that the last pass could not delete yet.
	listing map[string]uint64
	// shardIDs has every manifest of the collection, once a pass has listed it.
	shardIDs map[uint32]bool

	running, isPending bool
	backoff            backoff
	// passTime and listTime are the earliest times of the next pass and the next listing.
	passTime, listTime time.Time
	// listDelay is the mean time from the next listing to the one after it.
	listDelay         time.Duration
	unreferencedBytes uint64

	// Every file outside snapshots is of cleanGeneration. While suspects is not nil, it has
	// the unreferenced files that may not be of suspectGeneration.
	cleanGeneration, suspectGeneration format.Generation
	suspects                           map[string]uint64
}

func newGarbageState(gracePeriod time.Duration, cleanGeneration format.Generation) garbageState {
	return garbageState{
		collector: &gc.Collector{GracePeriod: gracePeriod}, listing: map[string]uint64{}, shardIDs: map[uint32]bool{}, cleanGeneration: cleanGeneration,
		listDelay: orphanListingDelay,
	}
}

func (g *garbageState) requestListing(listTime time.Time) {
	if g.listDelay = orphanListingDelay; listTime.Before(g.listTime) {
		g.listTime = listTime
	}
}

// referencesOldFiles reports whether a manifest or a running task can have a file of another generation.
func (c *collectionState) referencesOldFiles(generation format.Generation) bool {
	for _, attempt := range c.attempts {
		if attempt.task.GetWriteGeneration() != generation {
			return true
		}
	}
	return slices.ContainsFunc(c.shards, func(shard *shardState) bool { return shard.summary.OldBytes > 0 })
}

func (m *Manager) scheduleCollectionPassLocked(collection *collectionState, now time.Time) {
	state, generation := &collection.garbage, gate.GetWriteGeneration(m.cluster.GetGate())
	hasOldFiles := collection.referencesOldFiles(generation)
	if hasOldFiles {
		state.cleanGeneration, state.suspects = 0, nil
	}
	// A listing does not show formats, so every file that is unreferenced after the last conversion is suspect.
	verifies := !hasOldFiles && state.cleanGeneration != generation && (state.suspects == nil || state.suspectGeneration != generation)
	lists := verifies || !now.Before(state.listTime)
	if state.running || !state.isPending && !lists || now.Before(state.passTime) || state.backoff.isWaiting(now) ||
		m.collectionPassCount >= maxPassCount || m.graceTimes == nil || !m.host.HasCompletePins() {
		return
	}
	state.running, state.isPending = true, false
	m.collectionPassCount++
	if lists {
		state.listTime, state.listDelay = now.Add(state.listDelay/2+rand.N(state.listDelay)), min(2*state.listDelay, listingInterval)
	}
	var plan gc.Plan
	m.startJob(func() (err error) {
		plan, err = m.runCollectionPass(collection, lists)
		return err
	}, func(err error) {
		m.collectionPassCount--
		state.running, state.passTime = false, time.Now().Add(max(passInterval, time.Duration(len(collection.shards))*passIntervalPerShard))
		state.backoff.record(err)
		if err != nil {
			state.isPending = true
			if lists {
				state.listTime = time.Time{}
			}
			return
		}
		state.isPending, state.unreferencedBytes = state.isPending || plan.Pending, 0
		maps.DeleteFunc(plan.Remaining, func(key string, _ uint64) bool {
			_, attemptID, _ := catalog.ParseDataKey(key)
			return collection.attempts[attemptID] != nil
		})
		for _, sizeBytes := range plan.Remaining {
			state.unreferencedBytes += sizeBytes
		}
		if verifies && !collection.referencesOldFiles(generation) {
			state.suspects, state.suspectGeneration = selectSuspects(plan.Remaining, m.graceTimes[collection.id], generation), generation
		}
		if state.suspects != nil {
			maps.DeleteFunc(state.suspects, func(key string, _ uint64) bool { _, remains := plan.Remaining[key]; return !remains })
			if len(state.suspects) == 0 {
				state.cleanGeneration, state.suspects = state.suspectGeneration, nil
			}
		}
		m.recordGraceTimesLocked(collection, plan.GraceTimes)
	})
}

// runCollectionPass deletes the garbage of one collection. The first pass of a term must list it: only
// a listing finds the manifests of split parents, which can hold snapshots.
func (m *Manager) runCollectionPass(collection *collectionState, lists bool) (gc.Plan, error) {
	release, err := collection.acquireOperation(m.ctx)
	if err != nil {
		return gc.Plan{}, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(m.ctx, passTimeout)
	defer cancel()
	state := &collection.garbage
	if lists {
		if err := m.listCollection(ctx, collection); err != nil {
			return gc.Plan{}, err
		}
	}
	input, err := m.readCollectionState(ctx, collection)
	if err != nil {
		return gc.Plan{}, err
	}
	plan := state.collector.Plan(input, time.Now())
	if err := m.applyPlan(ctx, collection, input, plan); err != nil {
		return gc.Plan{}, err
	}
	state.listing = maps.Clone(plan.Remaining)
	for _, codebook := range input.Collection.GetCodebooks() {
		if slices.Contains(plan.RemovedCodebookIDs, codebook.GetId()) {
			state.listing[codebook.GetFile().GetKey()] = codebook.GetFile().GetSizeBytes()
		}
	}
	plan.Pending = plan.Pending || len(state.listing) > 0 || len(plan.RemovedShardIDs) > 0
	if input.Dropped && !plan.Pending && len(input.Tasks)+len(input.Manifests)+len(input.Snapshots) == 0 {
		plan.Pending = true
		return plan, m.deleteCollection(ctx, collection)
	}
	return plan, nil
}

// listCollection adds the collection's data files to the listing, and stores this epoch in each manifest.
func (m *Manager) listCollection(ctx context.Context, collection *collectionState) error {
	objects, err := objstore.List(ctx, m.env.Store, catalog.FormatCollectionPrefix(collection.id), "", 0)
	if err != nil {
		return err
	}
	for _, object := range objects {
		shardID, isManifest := parseManifestKey(collection.id, object.Key)
		if !isManifest {
			collection.garbage.listing[object.Key] = uint64(object.SizeBytes)
			continue
		}
		collection.garbage.shardIDs[shardID] = true
		_, err := m.mirror.UpdateManifest(ctx, collection.id, shardID, func(manifest *seguepb.Manifest) error {
			if manifest.GetHeader() == nil || manifest.GetHeader().GetEpoch() == m.mirror.Epoch() {
				return catalog.ErrUnchanged
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readCollectionState fills a gc.Input in the order that package gc requires.
func (m *Manager) readCollectionState(ctx context.Context, collection *collectionState) (gc.Input, error) {
	input := gc.Input{Listing: collection.garbage.listing, Epoch: m.mirror.Epoch(), Pins: map[uint32]uint64{}}
	m.mutex.Lock()
	input.GraceTimes = m.graceTimes[collection.id].GetStartUnixMs()
	for _, attempt := range collection.attempts {
		input.Tasks = append(input.Tasks, attempt.task)
	}
	m.mutex.Unlock()
	if err := m.mirror.ResolvePendingSwaps(ctx, collection.id); err != nil {
		return input, err
	}
	input.CollectionRecords = catalog.NewCollectionRecords(m.mirror.GetDirectory(), collection.id)
	snapshotIDs := map[string]bool{}
	for _, snapshot := range input.Snapshots {
		snapshotIDs[snapshot.GetId()] = true
	}
	input.Collection = m.mirror.GetCollection(collection.id)
	for _, shard := range input.Collection.GetShards() {
		collection.garbage.shardIDs[shard.GetId()] = true
	}
	for shardID := range collection.garbage.shardIDs {
		if err := m.releaseDroppedSnapshots(ctx, collection.id, shardID, snapshotIDs); err != nil {
			return input, err
		}
		if manifest := m.mirror.GetManifest(collection.id, shardID); manifest != nil {
			input.Manifests[shardID] = manifest
		}
	}
	if !m.host.HasCompletePins() {
		return input, errors.New("a query node has not reported its pins")
	}
	for shardID := range input.Manifests {
		for _, replica := range m.host.ListReplicas(collection.id, shardID) {
			if pin, known := input.Pins[shardID]; !known || replica.Report.GetPinnedRevision() < pin {
				input.Pins[shardID] = replica.Report.GetPinnedRevision()
			}
		}
	}
	return input, nil
}

// releaseDroppedSnapshots retires the files of the manifest's snapshots that are not in snapshotIDs.
func (m *Manager) releaseDroppedSnapshots(ctx context.Context, collectionID uint64, shardID uint32, snapshotIDs map[string]bool) error {
	isDropped := func(snapshotID string) bool { return !snapshotIDs[snapshotID] }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(m.mirror.GetManifest(collectionID, shardID).GetSnapshots())), isDropped) {
		return nil
	}
	return m.updateManifest(ctx, collectionID, shardID, func(manifest *seguepb.Manifest) error {
		current := map[string]bool{}
		for _, file := range catalog.ListFiles(manifest.GetContents()) {
			// A sealed manifest's contents keep nothing once its readers are gone.
			current[file.GetKey()] = !manifest.GetSealed()
		}
		for snapshotID, contents := range manifest.GetSnapshots() {
			if isDropped(snapshotID) {
				compaction.RetireFiles(manifest, slices.DeleteFunc(catalog.ListFiles(contents), func(file *seguepb.FileReference) bool { return current[file.GetKey()] })...)
				delete(manifest.Snapshots, snapshotID)
			}
		}
		return nil
	})
}

func (m *Manager) applyPlan(ctx context.Context, collection *collectionState, input gc.Input, plan gc.Plan) error {
	// Some stores accept If-Match on a missing key, so a deposed leader's swap can recreate a manifest that
	// its successor deleted, and retire files that a split's children use (journal/conditional-writes.md).
	if len(plan.DeletedKeys) > 0 {
		if err := m.mirror.VerifyEpoch(ctx); err != nil {
			return err
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for _, key := range plan.DeletedKeys {
		group.Go(func() error { return objstore.Delete(groupContext, m.env.Store, key) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for shardID, keys := range plan.ReleasedKeys {
		slices.Sort(keys)
		err := m.updateManifest(ctx, collection.id, shardID, func(manifest *seguepb.Manifest) error {
			manifest.RetiredFiles = slices.DeleteFunc(manifest.RetiredFiles, func(file *seguepb.RetiredFile) bool {
				_, isReleased := slices.BinarySearch(keys, file.GetKey())
				return isReleased && file.GetRevision() <= input.Manifests[shardID].GetHeader().GetRevision()
			})
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, shardID := range plan.RemovedShardIDs {
		if err := objstore.Delete(ctx, m.env.Store, catalog.FormatManifestKey(collection.id, shardID)); err != nil {
			return err
		}
		m.mirror.ForgetManifest(collection.id, shardID)
		delete(collection.garbage.shardIDs, shardID)
	}
	if len(plan.RemovedCodebookIDs) == 0 {
		return nil
	}
	_, err := m.mirror.UpdateCollection(ctx, collection.id, func(record *seguepb.CollectionRecord) error {
		record.Codebooks = slices.DeleteFunc(record.Codebooks, func(codebook *seguepb.CodebookReference) bool {
			return slices.Contains(plan.RemovedCodebookIDs, codebook.GetId()) && (input.Dropped || !codebook.GetActive())
		})
		return nil
	})
	return err
}
