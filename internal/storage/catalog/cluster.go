package catalog

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// CheckBucketIsNew fails if a bucket without a cluster record has held a cluster.
func (c *Catalog) CheckBucketIsNew(ctx context.Context) error {
	stored, damage, err := c.check(ctx, directoryLocation, newRecord(directoryLocation.kind), true)
	if err != nil || damage == nil && stored.record.GetHeader() == nil {
		return err
	}
	return fmt.Errorf("%w: the bucket has held a cluster, and its object %q is missing; "+
		"restore that object's last version, or copy %q to it", ErrDamaged, ClusterKey, ShadowsPrefix+ClusterKey)
}

// AuditCluster compares the cluster record with known, a version that the caller has read before. It returns the
// damage, or else nil after it has updated the record's shadow.
func (c *Catalog) AuditCluster(ctx context.Context, known *seguepb.ClusterRecord) (*Damage, error) {
	stored, damage, err := c.checkCluster(ctx, known)
	if err != nil || damage != nil {
		return damage, err
	}
	_, err = c.writeShadow(ctx, clusterLocation, stored.record, storedRecord{})
	return nil, err
}

func (c *Catalog) checkCluster(ctx context.Context, known *seguepb.ClusterRecord) (storedRecord, *Damage, error) {
	stored, err := c.load(ctx, clusterLocation)
	if err != nil && !IsUnreadable(err) {
		return stored, nil, err
	}
	// A new leader raises the epoch of a record that was rolled back, so only the revisions count.
	known = proto.CloneOf(known)
	known.Header.Epoch = stored.record.GetHeader().GetEpoch()
	return stored, findDamage(clusterLocation, stored.record, err, known), nil
}

// RestoreCluster replaces the cluster record with known if AuditCluster finds it damaged. epoch is the caller's.
func (c *Catalog) RestoreCluster(ctx context.Context, known *seguepb.ClusterRecord, epoch uint64) error {
	stored, damage, err := c.checkCluster(ctx, known)
	if err != nil || damage == nil {
		return err
	}
	_, err = c.swap(ctx, clusterLocation, stored, epoch, replaceContent(known))
	return err
}
