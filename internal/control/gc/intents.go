package gc

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// deleteFiles keeps a deletion intent in the bucket until every DELETE has succeeded.
func (s *Service) deleteFiles(ctx context.Context, collectionID uint64, keys []string) error {
	intentKey, err := s.cluster.Env.Catalog.CreateDeletionIntent(ctx, collectionID, keys)
	if err != nil {
		return err
	}
	// The check follows the intent, so every later leader finds the intent or no DELETE is sent.
	if err := s.cluster.Mirror.VerifyEpoch(ctx); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(deleteConcurrency)
	for _, key := range keys {
		group.Go(func() error { return objstore.Delete(groupContext, s.cluster.Env.Store, key) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return objstore.Delete(ctx, s.cluster.Env.Store, intentKey)
}

// keepInheritedOrphans removes them from plan if an intent lists a file that the records need. A record has then been
// rolled back, and a late DELETE would leave the orphans with the last copy of the file's rows.
func (s *Service) keepInheritedOrphans(ctx context.Context, input Input, plan *Plan) error {
	intents, err := s.cluster.Env.Catalog.ReadDeletionIntents(ctx, input.ID)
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
	plan.DeletedKeys = slices.DeleteFunc(plan.DeletedKeys, func(key string) bool {
		_, isKept := plan.Remaining[key]
		return isKept
	})
	return nil
}

// deleteFinishedIntents follows a pass with a listing. It deletes the intents of which no file is left.
func (s *Service) deleteFinishedIntents(ctx context.Context, input Input, plan Plan) error {
	intents, err := s.cluster.Env.Catalog.ReadDeletionIntents(ctx, input.ID)
	if len(intents) == 0 {
		return err
	}
	references := input.IndexReferences()
	isLeft := func(key string) bool {
		_, remains := plan.Remaining[key]
		return remains || references[key].Use != catalog.UseNone
	}
	for intentKey, fileKeys := range intents {
		if slices.ContainsFunc(fileKeys, isLeft) {
			continue
		}
		if err := objstore.Delete(ctx, s.cluster.Env.Store, intentKey); err != nil {
			return err
		}
	}
	return nil
}
