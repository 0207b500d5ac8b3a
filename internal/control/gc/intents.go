package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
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
func (s *Service) storeIntent(
	ctx context.Context,
	collection *collectionState,
	input Input,
	plan Plan,
) ([]string, error) {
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
	putContext, cancel := context.WithTimeout(ctx, intentTimeout)
	defer cancel()
	intentKey, err := s.cluster.Env.Catalog.CreateDeletionIntent(putContext, collection.ID, fileKeys)
	if err != nil {
		isUnlisted := func(key string) bool { return unlisted[key] }
		// The error keeps the files in their manifests, so the next value in etcd has them too.
		if slices.ContainsFunc(plan.DeletedKeys, isUnlisted) && s.storeEtcdIntent(ctx, input, fileKeys) == nil {
			return plan.DeletedKeys, err
		}
		return slices.DeleteFunc(slices.Clone(plan.DeletedKeys), isUnlisted), err
	}
	collection.intents[intentKey] = fileKeys
	return plan.DeletedKeys, nil
}

// formatEtcdIntentName names the intent that a full bucket has refused. Each term has its own, so that a deposed leader
// cannot replace its successor's.
func formatEtcdIntentName(collectionID, epoch uint64) string {
	return fmt.Sprintf("deletions/%d/%d", collectionID, epoch)
}

func (s *Service) storeEtcdIntent(ctx context.Context, input Input, fileKeys []string) error {
	return s.values.PutValue(ctx, formatEtcdIntentName(input.ID, input.Epoch), []byte(strings.Join(fileKeys, "\n")))
}

// readInheritedIntents returns the file keys of the bucket's intents, and of those in etcd from the term of the oldest
// orphan in plan on. An earlier leader has deleted no file that such an orphan replaces.
func (s *Service) readInheritedIntents(
	ctx context.Context, collection *collectionState, input Input, plan *Plan,
) ([]string, error) {
	intents, err := s.cluster.Env.Catalog.ReadDeletionIntents(ctx, input.ID, collection.intents)
	fileKeys, firstEpoch := slices.Concat(slices.Collect(maps.Values(intents))...), input.Epoch
	for _, key := range input.SelectUnreferenced(plan.DeletedKeys) {
		epoch, _, _ := catalog.ParseDataKey(key)
		firstEpoch = min(firstEpoch, epoch)
	}
	for epoch := firstEpoch; epoch < input.Epoch && err == nil; epoch++ {
		var value []byte
		value, err = s.values.GetValue(ctx, formatEtcdIntentName(input.ID, epoch))
		fileKeys = append(fileKeys, strings.Fields(string(value))...)
	}
	return fileKeys, err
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
	// its successor deleted, and retire files that a split's children use (journal/log/conditional-writes.md).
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
func (s *Service) keepInheritedOrphans(
	ctx context.Context,
	collection *collectionState,
	input Input,
	plan *Plan,
) error {
	fileKeys, err := s.readInheritedIntents(ctx, collection, input, plan)
	references := input.IndexReferences()
	isNeeded := func(key string) bool { return references[key].Use != catalog.UseNone }
	if !slices.ContainsFunc(fileKeys, isNeeded) {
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
func (s *Service) deleteFinishedIntents(
	ctx context.Context,
	collection *collectionState,
	input Input,
	plan Plan,
) error {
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
