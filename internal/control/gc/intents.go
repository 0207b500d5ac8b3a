package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// intentTimeout leaves a pass the time to delete the files of earlier intents while the bucket refuses PUTs.
const intentTimeout = 15 * time.Second

// storeIntent lists the files that a rolled-back record could need in a deletion intent. It includes those that wait
// for their grace period, so that a bucket which becomes full meanwhile can be freed without a PUT. It returns the
// files of plan.DeletedKeys that may be deleted, also with an error.
func (s *Service) storeIntent(ctx context.Context, collection *collectionState, input Input, plan Plan) ([]string, error) {
	garbageKeys := slices.AppendSeq(slices.Clone(plan.DeletedKeys), maps.Keys(plan.Remaining))
	unlisted := map[string]bool{}
	for _, key := range garbageKeys {
		unlisted[key] = true
	}
	for _, key := range input.SelectUnreferenced(garbageKeys) {
		delete(unlisted, key)
	}
	for _, fileKeys := range collection.intents {
		for _, key := range fileKeys {
			delete(unlisted, key)
		}
	}
	if len(unlisted) == 0 {
		return plan.DeletedKeys, nil
	}
	fileKeys := slices.Sorted(maps.Keys(unlisted))
	ctx, cancel := context.WithTimeout(ctx, intentTimeout)
	defer cancel()
	intentKey, err := s.cluster.Env.Catalog.CreateDeletionIntent(ctx, collection.ID, fileKeys)
	if err != nil {
		return slices.DeleteFunc(slices.Clone(plan.DeletedKeys), func(key string) bool { return unlisted[key] }), err
	}
	collection.intents[intentKey] = fileKeys
	return plan.DeletedKeys, nil
}

// deleteFiles follows storeIntent, so every later leader finds the intent or no DELETE is sent.
func (s *Service) deleteFiles(ctx context.Context, collectionID uint64, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	// A manifest that is rolled back, or restored from its shadow, must not need the files.
	if err := s.cluster.Mirror.StoreShadows(ctx, collectionID); err != nil {
		return err
	}
	return s.deleteAsLeader(ctx, keys)
}

// deleteAsLeader deletes keys, unless a later leader has been elected.
func (s *Service) deleteAsLeader(ctx context.Context, keys []string) error {
	// Some stores accept If-Match on a missing key, so a deposed leader's swap can recreate a manifest that
	// its successor deleted, and retire files that a split's children use (journal/conditional-writes.md).
	if err := s.cluster.Mirror.VerifyEpoch(ctx); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for _, key := range keys {
		group.Go(func() error { return objstore.Delete(groupContext, s.cluster.Env.Store, key) })
	}
	return group.Wait()
}

// keepInheritedOrphans removes them from plan if an intent lists a file that the records need. A record has then been
// rolled back, and a late DELETE would leave the orphans with the last copy of the file's rows.
func (s *Service) keepInheritedOrphans(ctx context.Context, collection *collectionState, input Input, plan *Plan) error {
	intents, err := s.cluster.Env.Catalog.ReadDeletionIntents(ctx, input.ID, collection.intents)
	references := input.IndexReferences()
	isNeeded := func(key string) bool { return references[key].Use != catalog.UseNone }
	isRolledBack := false
	for _, fileKeys := range intents {
		isRolledBack = isRolledBack || slices.ContainsFunc(fileKeys, isNeeded)
	}
	if !isRolledBack {
		return err
	}
	for _, key := range input.SelectUnreferenced(plan.DeletedKeys) {
		if epoch, _, _ := catalog.ParseDataKey(key); epoch < input.Epoch {
			plan.Remaining[key] = input.Listing[key]
		}
	}
	plan.DeletedKeys = slices.DeleteFunc(plan.DeletedKeys, plan.isRemaining)
	return nil
}

// deleteFinishedIntents follows a pass with a listing. It deletes the intents of which no file is left.
func (s *Service) deleteFinishedIntents(ctx context.Context, collection *collectionState, input Input, plan Plan) error {
	intents, err := s.cluster.Env.Catalog.ReadDeletionIntents(ctx, input.ID, collection.intents)
	if len(intents) == 0 {
		return err
	}
	references := input.IndexReferences()
	return s.deleteIntents(ctx, intents, func(key string) bool {
		return plan.isRemaining(key) || references[key].Use != catalog.UseNone
	})
}

func (p Plan) isRemaining(key string) bool {
	_, remains := p.Remaining[key]
	return remains
}

// deleteIntents deletes those of which no file is left, from the bucket and from intents.
func (s *Service) deleteIntents(ctx context.Context, intents map[string][]string, isLeft func(key string) bool) error {
	for intentKey, fileKeys := range intents {
		if slices.ContainsFunc(fileKeys, isLeft) {
			continue
		}
		if err := objstore.Delete(ctx, s.cluster.Env.Store, intentKey); err != nil {
			return err
		}
		delete(intents, intentKey)
	}
	return nil
}
