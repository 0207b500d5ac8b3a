package gc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/storage/catalog"
)

// resolutionTimeout is how long a pass tries to resolve the pending swaps. Each takes a PUT, which a full bucket refuses.
const resolutionTimeout = 15 * time.Second

var errSwapPending = errors.New("the bucket accepts no PUT that resolves a swap with an unknown outcome")

// resolveSwaps resolves the pending swaps of the directory and of a collection's records.
func (s *Service) resolveSwaps(ctx context.Context, collectionID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	if err := s.cluster.Mirror.ResolvePendingSwaps(ctx, 0); err != nil {
		return err
	}
	return s.cluster.Mirror.ResolvePendingSwaps(ctx, collectionID)
}

// deleteDespitePendingSwaps deletes those files of plan that are garbage after either outcome of each pending swap.
// That excludes the contents of every manifest, because a swap can make its shard live. It changes no record.
func (s *Service) deleteDespitePendingSwaps(ctx context.Context, collection *collectionState, input Input, plan Plan) error {
	isKept := map[string]bool{}
	for key := range input.IndexReferences() {
		isKept[key] = true
	}
	for key := range input.PendingReferences {
		isKept[key] = true
	}
	// The deletion of an inherited orphan needs an audit.
	for _, key := range input.SelectUnreferenced(plan.DeletedKeys) {
		epoch, _, _ := catalog.ParseDataKey(key)
		isKept[key] = isKept[key] || epoch < input.Epoch
	}
	plan.DeletedKeys = slices.DeleteFunc(plan.DeletedKeys, func(key string) bool { return isKept[key] })
	return errors.Join(errSwapPending, s.deletePlannedFiles(ctx, collection, input, plan))
}
