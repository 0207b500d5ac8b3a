package catalog

import (
	"context"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// LogOwnersKey is below BucketNamesPrefix, which an operator deletes from a moved or restored bucket: the listed
// processes do not use that one. No bucket's name starts with a tilde.
const LogOwnersKey = BucketNamesPrefix + "~log-owners"

var logOwnersLocation = location{key: LogOwnersKey, kind: format.KindLogOwners}

// UpdateLogOwners changes the map of the owners by log, and returns their sorted node IDs. Each call of mutate
// follows a read of the record. An absent or corrupt record has no owners.
func (c *Catalog) UpdateLogOwners(
	ctx context.Context, mutate func(map[uint32]*seguepb.LogOwner) error,
) (nodeIDs []string, err error) {
	stored, err := c.load(ctx, logOwnersLocation)
	if err != nil && !IsUnreadable(err) {
		return nil, err
	}
	stored, err = c.swap(ctx, logOwnersLocation, stored, 0, func(next Record) error {
		record := next.(*seguepb.LogOwners)
		if record.Owners == nil {
			record.Owners = map[uint32]*seguepb.LogOwner{}
		}
		return mutate(record.Owners)
	})
	for _, owner := range stored.record.(*seguepb.LogOwners).GetOwners() {
		nodeIDs = append(nodeIDs, owner.GetNodeId())
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs), err
}

// RemoveLogOwners removes the owners for which isRemoved returns true, and returns the node IDs of the others. Each
// call of isRemoved follows a read of the record, and precedes its swap.
func (c *Catalog) RemoveLogOwners(ctx context.Context, isRemoved func(*seguepb.LogOwner) bool) ([]string, error) {
	return c.UpdateLogOwners(ctx, func(owners map[uint32]*seguepb.LogOwner) error {
		ownerCount := len(owners)
		maps.DeleteFunc(owners, func(_ uint32, owner *seguepb.LogOwner) bool { return isRemoved(owner) })
		if len(owners) == ownerCount {
			return ErrUnchanged
		}
		return nil
	})
}

// HasOpenEtcdClaim reports whether a new etcd may still take the bucket over.
func HasOpenEtcdClaim(cluster *seguepb.ClusterRecord) bool {
	return cluster.GetEtcdClaim() != nil && cluster.GetEtcdClaim().GetRejectedBy() == ""
}
