package catalog

import (
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// ReadFormerHolders returns, by name or alias, the IDs of the last collections that have lost it: those that are
// dropped, and those in the name history.
func (c *Catalog) ReadFormerHolders(ctx context.Context) (map[string][]uint64, error) {
	// A purge adds a collection to the history before it removes it from the directory.
	directory, err := c.ReadDirectory(ctx)
	if err != nil && !IsUnreadable(err) {
		return nil, err
	}
	stored, err := c.loadNameHistory(ctx)
	if err != nil {
		return nil, err
	}
	dropped, released := map[string][]uint64{}, map[string][]uint64{}
	for _, collection := range slices.Backward(ListDroppedCollections(directory)) {
		dropped[collection.Name] = appendFormerHolder(dropped[collection.Name], collection.ID)
	}
	for _, release := range stored.record.(*seguepb.NameHistory).GetReleases() {
		released[release.GetName()] = appendFormerHolder(released[release.GetName()], release.GetCollection().GetId())
	}
	for name, collectionIDs := range dropped {
		released[name] = append(released[name], collectionIDs...)
	}
	return released, nil
}

func appendFormerHolder(collectionIDs []uint64, collectionID uint64) []uint64 {
	if len(collectionIDs) == maxFormerTargetCount {
		return collectionIDs
	}
	return append(collectionIDs, collectionID)
}
