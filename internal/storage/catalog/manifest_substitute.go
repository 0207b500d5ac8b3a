package catalog

import (
	"context"
	"errors"
	"maps"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// isCompleteSubstitute reports whether stored is a manifest with the same writes and snapshots as latest, and has all
// of its rows' files while latest lacks one. Their order then does not matter.
func (c *Catalog) isCompleteSubstitute(ctx context.Context, stored, latest Record) (bool, error) {
	substitute, isManifest := stored.(*seguepb.Manifest)
	original, _ := latest.(*seguepb.Manifest)
	ignoreContents := func(_, _ *seguepb.ShardContents) bool { return true }
	if !isManifest || substitute.GetSealed() != original.GetSealed() ||
		substitute.GetContents().GetFlushSequence() < original.GetContents().GetFlushSequence() ||
		!maps.EqualFunc(substitute.GetSnapshots(), original.GetSnapshots(), ignoreContents) {
		return false, nil
	}
	if isComplete, err := c.hasRowFiles(ctx, original.GetContents()); isComplete || err != nil {
		return false, err
	}
	return c.hasRowFiles(ctx, substitute.GetContents())
}

// hasRowFiles reports whether the bucket has every segment and tombstone file of contents.
func (c *Catalog) hasRowFiles(ctx context.Context, contents *seguepb.ShardContents) (bool, error) {
	for _, reference := range ListContentsReferences(contents, UseNone) {
		if reference.CodebookID != 0 {
			continue
		}
		_, err := objstore.ReadRange(ctx, c.store, reference.File.GetKey(), 0, make([]byte, 1))
		if errors.Is(err, objstore.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
