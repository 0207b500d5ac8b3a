package catalog

import (
	"context"
	"errors"
	"fmt"
)

// ErrOutdatedBucket reports a bucket that lacks a change, and has no sign of that change.
var ErrOutdatedBucket = errors.New("it lacks")

// CheckClusterRevision returns ErrOutdatedBucket if the cluster record and its shadow precede revision.
func (c *Catalog) CheckClusterRevision(ctx context.Context, revision uint64) error {
	return c.checkRevision(ctx, clusterLocation, revision, "the cluster record")
}

// CheckDirectoryRevision is CheckClusterRevision for the directory.
func (c *Catalog) CheckDirectoryRevision(ctx context.Context, revision uint64) error {
	return c.checkRevision(ctx, directoryLocation, revision, "the directory")
}

// CheckCollectionRevision is CheckClusterRevision for a collection's record.
func (c *Catalog) CheckCollectionRevision(ctx context.Context, collectionID, revision uint64) error {
	description := fmt.Sprintf("the record of collection %d", collectionID)
	return c.checkRevision(ctx, locateCollection(collectionID), revision, description)
}

// checkRevision accepts a record that is missing, corrupt or older than its shadow. Such a record is purged, or
// running nodes find its damage and repair it.
func (c *Catalog) checkRevision(ctx context.Context, at location, revision uint64, description string) error {
	stored, err := c.load(ctx, at)
	if IsUnreadable(err) {
		return nil
	}
	if err != nil || stored.record.GetHeader().GetRevision() >= revision {
		return err
	}
	shadow, err := c.load(ctx, at.locateShadow())
	if err != nil && !IsUnreadable(err) {
		return err
	}
	if shadow.record.GetHeader().GetRevision() >= revision {
		return nil
	}
	return fmt.Errorf("%w revision %d of %s", ErrOutdatedBucket, revision, description)
}
