package gc

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// A pass reads every manifest of the collection, so the time between two grows with the shard count.
	passInterval, passIntervalPerShard = time.Second, 10 * time.Millisecond
	passTimeout                        = 5 * time.Minute
	maxPassCount                       = 16
	// listingInterval is the mean time between two listings of a collection in which no task has failed. A PUT
	// can arrive after the listing that follows a failure, so the delay then doubles up to this interval.
	listingInterval   = 10 * time.Minute
	deleteConcurrency = 16
)

type collectionState struct {
	*state.Collection
	// The collection's operation slot guards these three fields.
	collector *Collector
	// listing has the files that the last pass could not delete yet.
	listing map[string]uint64
	// intents has the file keys of this term's deletion intents, by the intent's key.
	intents map[string][]string

	// changeCount is the ChangeCount at the last step.
	changeCount        uint64
	running, isPending bool
	backoff            jobs.Backoff
	// passTime and listTime are the earliest times of the next pass and the next listing.
	passTime, listTime time.Time
	// listDelay is the mean time from the next listing to the one after it.
	listDelay         time.Duration
	unreferencedBytes uint64

	// checkpoint is nil, or that of the last pass with remaining garbage. checkpointTime is its earliest next collection.
	checkpoint             *checkpoint
	checkpointTime         time.Time
	isCollectingCheckpoint bool
	isCollectingAbandoned  bool
	abandonedBackoff       jobs.Backoff

	// Every file outside snapshots is of cleanGeneration. While suspects is not nil, it has
	// the unreferenced files that may not be of suspectGeneration.
	cleanGeneration, suspectGeneration format.Generation
	suspects                           map[string]uint64
}

// applyChanges takes the changes of the records and the request for a listing since the last step.
func (c *collectionState) applyChanges() {
	c.isPending = c.isPending || c.changeCount != c.ChangeCount
	c.changeCount = c.ChangeCount
	if c.ListingRequestTime.IsZero() {
		return
	}
	if c.ListingRequestTime.Before(c.listTime) {
		c.listTime = c.ListingRequestTime
	}
	c.listDelay, c.ListingRequestTime = jobs.OrphanListingDelay, time.Time{}
}

func (c *collectionState) getPassInterval() time.Duration {
	return max(passInterval, time.Duration(len(c.Shards))*passIntervalPerShard)
}

// referencesOldFilesLocked reports whether a manifest or a running task can have a file of another generation.
func (s *Service) referencesOldFilesLocked(collection *collectionState, generation format.Generation) bool {
	for _, attempt := range s.runner.ListAttemptsLocked(collection.ID) {
		if attempt.Task.GetWriteGeneration() != generation {
			return true
		}
	}
	return collection.HasOldFiles
}

// SchedulePassesLocked starts the passes that are due.
func (s *Service) SchedulePassesLocked(now time.Time) {
	for _, collection := range s.collections {
		collection.applyChanges()
		s.schedulePassLocked(collection, now)
		s.scheduleCheckpointLocked(collection, now)
		s.scheduleAbandonedLocked(collection, now)
	}
}

func (s *Service) schedulePassLocked(collection *collectionState, now time.Time) {
	generation := gate.GetConversionTarget(s.cluster.Record.GetGate())
	hasOldFiles := s.referencesOldFilesLocked(collection, generation)
	if hasOldFiles {
		collection.cleanGeneration, collection.suspects = 0, nil
	}
	// A listing does not show formats, so every file that is unreferenced after the last conversion is suspect.
	hasSuspects := collection.suspects != nil && collection.suspectGeneration == generation
	verifies := !hasOldFiles && collection.cleanGeneration != generation && !hasSuspects
	lists := verifies || !now.Before(collection.listTime)
	hasWork := collection.isPending || lists
	isDue := !collection.running && !now.Before(collection.passTime) && !collection.backoff.IsWaiting(now)
	// The reconciliation takes back a dropped collection whose record says that it was undropped.
	isAudited := collection.IsIntact && (s.cluster.IsReconciled || !collection.Dropped)
	if !hasWork || !isDue || !isAudited || s.passCount >= maxPassCount {
		return
	}
	if s.graceTimes == nil || !s.cluster.Host.HasCompletePins() {
		return
	}
	collection.running, collection.isPending = true, false
	s.passCount++
	if lists {
		collection.listTime = now.Add(collection.listDelay/2 + rand.N(collection.listDelay))
		collection.listDelay = min(2*collection.listDelay, listingInterval)
	}
	var plan Plan
	var oldReferenceCount uint32
	isConverting := generation > gate.GetCleanGeneration(s.cluster.Record)
	s.runner.StartJob(func() (err error) {
		if plan, err = s.runPass(collection, lists); isConverting && !hasOldFiles {
			oldReferenceCount = countOldSnapshotReferences(
				s.cluster.Mirror.GetCollectionRecords(collection.ID),
				generation,
			)
		}
		return err
	}, func(err error) {
		s.passCount--
		collection.running = false
		collection.passTime = time.Now().Add(collection.getPassInterval())
		collection.backoff.Record(err)
		if err != nil {
			collection.isPending = true
			if lists {
				collection.listTime = time.Time{}
			}
			return
		}
		if lists {
			collection.forgetAbandonedLocked(now)
		}
		collection.isPending, collection.unreferencedBytes = collection.isPending || plan.Pending, 0
		maps.DeleteFunc(plan.Remaining, func(key string, _ uint64) bool {
			_, attemptID, _ := catalog.ParseDataKey(key)
			return s.runner.ListAttemptsLocked(collection.ID)[attemptID] != nil
		})
		for _, sizeBytes := range plan.Remaining {
			collection.unreferencedBytes += sizeBytes
		}
		if verifies && !s.referencesOldFilesLocked(collection, generation) {
			collection.suspects = selectSuspects(
				plan.Remaining,
				s.graceTimes[collection.ID],
				generation,
				oldReferenceCount,
			)
			collection.suspectGeneration = generation
		}
		if collection.suspects != nil {
			maps.DeleteFunc(collection.suspects, func(key string, _ uint64) bool {
				_, remains := plan.Remaining[key]
				return !remains
			})
			if len(collection.suspects) == 0 {
				collection.cleanGeneration, collection.suspects = collection.suspectGeneration, nil
			}
		}
		s.recordGraceTimesLocked(collection, plan.GraceTimes, oldReferenceCount)
	})
}

// runPass deletes the garbage of one collection.
func (s *Service) runPass(collection *collectionState, lists bool) (Plan, error) {
	release, err := collection.AcquireOperation(s.cluster.Context)
	if err != nil {
		return Plan{}, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(s.cluster.Context, passTimeout)
	defer cancel()
	if lists {
		if err := s.listCollection(ctx, collection); err != nil {
			return Plan{}, err
		}
	}
	input, err := s.readCollectionState(ctx, collection)
	if err != nil {
		return Plan{}, err
	}
	plan := collection.collector.Plan(input, time.Now())
	if s.deletesInheritedOrphan(input, plan) {
		// An intent is deleted after its files, so the audit must follow this read.
		if err := s.keepInheritedOrphans(ctx, collection, input, &plan); err != nil {
			return Plan{}, err
		}
		// A DELETE of an earlier leader may have arrived since the first audit. If that has made an outdated
		// manifest incomplete, the orphans hold the last copy of its rows.
		if err := s.auditor.ConfirmCollection(ctx, collection.ID); err != nil {
			return Plan{}, err
		}
	}
	if err := s.applyPlan(ctx, collection, input, plan); err != nil {
		return Plan{}, err
	}
	if err := s.deleteIntents(ctx, collection.intents, plan.isRemaining); err != nil {
		return Plan{}, err
	}
	if lists {
		if err := s.deleteFinishedIntents(ctx, collection, input, plan); err != nil {
			return Plan{}, err
		}
	}
	collection.listing = maps.Clone(plan.Remaining)
	for _, codebook := range input.Collection.GetCodebooks() {
		if slices.Contains(plan.RemovedCodebookIDs, codebook.GetId()) {
			collection.listing[codebook.GetFile().GetKey()] = codebook.GetFile().GetSizeBytes()
		}
	}
	plan.Pending = plan.Pending || len(collection.listing) > 0 || len(plan.RemovedShardIDs) > 0
	isEmpty := input.Dropped && !plan.Pending && len(input.Tasks)+len(input.Manifests)+len(input.Snapshots) == 0
	if !isEmpty || input.Collection != nil && s.cluster.Mirror.IsLastCollection(collection.ID) {
		return plan, nil
	}
	if !lists {
		// Only a listing shows that no file is left.
		s.cluster.RequestListing(collection.ID)
		return plan, nil
	}
	defer s.auditor.RequestSweep()
	return plan, s.cluster.Mirror.DeleteCollection(ctx, collection.ID)
}

// deletesInheritedOrphan reports whether plan deletes a file of an earlier epoch that no record has retired.
func (s *Service) deletesInheritedOrphan(input Input, plan Plan) bool {
	isInherited := func(key string) bool {
		epoch, _, _ := catalog.ParseDataKey(key)
		return epoch < input.Epoch
	}
	return slices.ContainsFunc(plan.DeletedKeys, isInherited) &&
		slices.ContainsFunc(input.SelectUnreferenced(plan.DeletedKeys), isInherited)
}

// listCollection adds the collection's data files to the listing, and claims the manifests that the mirror lacks.
func (s *Service) listCollection(ctx context.Context, collection *collectionState) error {
	objects, err := objstore.List(ctx, s.cluster.Env.Store, catalog.FormatCollectionPrefix(collection.ID), "", 0)
	if err != nil {
		return err
	}
	for _, object := range objects {
		shardID, isManifest := catalog.ParseManifestKey(object.Key)
		if !isManifest {
			collection.listing[object.Key] = uint64(object.SizeBytes)
		} else if err := s.cluster.Mirror.ClaimManifest(ctx, collection.ID, shardID); err != nil {
			return err
		}
	}
	return nil
}

// readCollectionState fills an Input in the order that the package comment requires.
func (s *Service) readCollectionState(ctx context.Context, collection *collectionState) (Input, error) {
	input := Input{Listing: collection.listing, Epoch: s.cluster.Mirror.Epoch()}
	s.cluster.Mutex.Lock()
	input.GraceTimes = s.graceTimes[collection.ID].GetStartUnixMs()
	for _, attempt := range s.runner.ListAttemptsLocked(collection.ID) {
		input.Tasks = append(input.Tasks, attempt.Task)
	}
	s.cluster.Mutex.Unlock()
	for _, collectionID := range []uint64{0, collection.ID} {
		if err := s.cluster.Mirror.ResolvePendingSwaps(ctx, collectionID); err != nil {
			return input, err
		}
		if err := s.cluster.Mirror.CheckIntact(collectionID); err != nil {
			return input, err
		}
	}
	if err := s.releaseSnapshots(ctx, collection.ID); err != nil {
		return input, err
	}
	input.CollectionRecords = s.cluster.Mirror.GetCollectionRecords(collection.ID)
	var err error
	input.Pins, err = s.readPins(input.CollectionRecords)
	return input, err
}

// readPins returns the value of Input.Pins.
func (s *Service) readPins(records catalog.CollectionRecords) (map[uint32]uint64, error) {
	if !s.cluster.Host.HasCompletePins() {
		return nil, errors.New("a query node has not reported its pins")
	}
	pins := map[uint32]uint64{}
	for shardID := range records.Manifests {
		for _, replica := range s.cluster.Host.ListReplicas(records.ID, shardID) {
			if pin, known := pins[shardID]; !known || replica.Report.GetPinnedRevision() < pin {
				pins[shardID] = replica.Report.GetPinnedRevision()
			}
		}
	}
	return pins, nil
}

func (s *Service) applyPlan(ctx context.Context, collection *collectionState, input Input, plan Plan) error {
	deletedKeys, intentError := s.storeIntent(ctx, collection, input, plan)
	if err := errors.Join(intentError, s.deleteFiles(ctx, collection.ID, deletedKeys)); err != nil {
		return err
	}
	if err := s.recordCheckpoint(ctx, collection, input, plan); err != nil {
		return err
	}
	for shardID, keys := range plan.ReleasedKeys {
		slices.Sort(keys)
		err := s.cluster.UpdateManifest(ctx, collection.ID, shardID, func(manifest *seguepb.Manifest) error {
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
		if err := s.cluster.Mirror.DeleteManifest(ctx, collection.ID, shardID); err != nil {
			return err
		}
	}
	if len(plan.RemovedCodebookIDs) == 0 {
		return nil
	}
	_, err := s.cluster.Mirror.UpdateCollection(ctx, collection.ID, func(record *seguepb.CollectionRecord) error {
		record.Codebooks = slices.DeleteFunc(record.Codebooks, func(codebook *seguepb.CodebookReference) bool {
			return slices.Contains(plan.RemovedCodebookIDs, codebook.GetId()) &&
				(input.Dropped || !codebook.GetActive())
		})
		return nil
	})
	return err
}
