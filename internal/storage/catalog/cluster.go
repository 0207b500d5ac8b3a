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
		"restore that object's last version, or copy %q to it; if `seguectl backup restore` was interrupted, repeat it",
		ErrDamaged, ClusterKey, ShadowsPrefix+ClusterKey)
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

// ReadClusterShadow returns the shadow of the cluster record, which is empty if it is absent or corrupt.
func (c *Catalog) ReadClusterShadow(ctx context.Context) (*seguepb.ClusterRecord, error) {
	shadow, err := c.load(ctx, clusterLocation.locateShadow())
	if err != nil && !IsUnreadable(err) {
		return nil, err
	}
	return shadow.record.(*seguepb.ClusterRecord), nil
}

// StoreClusterShadow returns when the shadow of the cluster record is at least as recent as known.
func (c *Catalog) StoreClusterShadow(ctx context.Context, known *seguepb.ClusterRecord) error {
	if _, err := c.writeShadow(ctx, clusterLocation, known, storedRecord{}); err != nil {
		return fmt.Errorf("%w: store the shadow of %s: %w", ErrOutcomeUnknown, ClusterKey, err)
	}
	return nil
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

// UndoClusterRollback continues the cluster record from its shadow if it is older, and reports whether it was.
// adjust may change the shadow's content before it is stored. A coordinator calls it before it acquires an epoch,
// which would make the outdated record the later one.
func (c *Catalog) UndoClusterRollback(ctx context.Context, adjust func(*seguepb.ClusterRecord)) (bool, error) {
	stored, damage, err := c.check(ctx, clusterLocation, newRecord(clusterLocation.kind), true)
	if damage == nil || stored.record.GetHeader() == nil {
		return false, err
	}
	_, err = c.swap(ctx, clusterLocation, stored, 0, func(next Record) error {
		if !isOlder(next, damage.Copy) {
			return ErrUnchanged
		}
		// The running nodes have bound their etcd in the outdated record.
		restored, current := proto.CloneOf(damage.Copy).(*seguepb.ClusterRecord), next.(*seguepb.ClusterRecord)
		restored.EtcdId, restored.EtcdClaim = current.GetEtcdId(), current.GetEtcdClaim()
		adjust(restored)
		return replaceContent(restored)(next)
	})
	return true, err
}

// CheckClusterShadow returns the damage of a cluster record that is older than its shadow, or nil.
func (c *Catalog) CheckClusterShadow(ctx context.Context) (*Damage, error) {
	_, damage, err := c.check(ctx, clusterLocation, newRecord(clusterLocation.kind), true)
	return damage, err
}
