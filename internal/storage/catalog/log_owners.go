package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// LogOwnersKey is below BucketNamesPrefix, which an operator deletes from a moved or restored bucket: the listed
// processes do not use that one. No bucket's name starts with a tilde.
const LogOwnersKey = BucketNamesPrefix + "~log-owners"

// LogOwnersMarkerKey is created after LogOwnersKey, and so distinguishes a lost list from one that never existed.
const LogOwnersMarkerKey = LogOwnersKey + "-created"

// UnknownLogOwnerID is the node ID of each entry of a lost list. Only the log's next owner or an operator removes one.
const UnknownLogOwnerID = "unknown"

var logOwnersLocation = location{key: LogOwnersKey, kind: format.KindLogOwners}

// UpdateLogOwners changes the map of the owners by log, and returns their sorted node IDs. Each call of mutate
// follows a read of the record. In a lost or corrupt record, UnknownLogOwnerID owns every log.
func (c *Catalog) UpdateLogOwners(
	ctx context.Context, mutate func(map[uint32]*seguepb.LogOwner) error,
) (nodeIDs []string, err error) {
	stored, err := c.load(ctx, logOwnersLocation)
	if IsUnreadable(err) {
		stored.record, err = c.makeUnknownLogOwners(ctx, errors.Is(err, objstore.ErrNotFound))
	}
	if err != nil {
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

// makeUnknownLogOwners returns the content of an unreadable list, which is empty if the list has never existed.
func (c *Catalog) makeUnknownLogOwners(ctx context.Context, isMissing bool) (*seguepb.LogOwners, error) {
	record := &seguepb.LogOwners{Owners: map[uint32]*seguepb.LogOwner{}}
	if isMissing {
		if hasMarker, err := c.hasLogOwnersMarker(ctx); !hasMarker {
			return record, err
		}
	}
	cluster, err := c.ReadCluster(ctx)
	for log := range cluster.GetLogCount() {
		record.Owners[log] = &seguepb.LogOwner{NodeId: UnknownLogOwnerID}
	}
	return record, err
}

func (c *Catalog) hasLogOwnersMarker(ctx context.Context) (bool, error) {
	_, _, err := objstore.Read(ctx, c.store, LogOwnersMarkerKey)
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// CreateLogOwnersMarker creates LogOwnersMarkerKey unless it exists. The list must exist.
func (c *Catalog) CreateLogOwnersMarker(ctx context.Context) error {
	if hasMarker, err := c.hasLogOwnersMarker(ctx); hasMarker || err != nil {
		return err
	}
	// Earlier releases accept this content as that of a bucket's name.
	content := strings.TrimPrefix(LogOwnersMarkerKey, BucketNamesPrefix)
	err := objstore.Create(ctx, c.store, LogOwnersMarkerKey, []byte(content), nil)
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return nil
	}
	return err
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
