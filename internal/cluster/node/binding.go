package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/clusterid"
)

const (
	clusterIDValue = "cluster-id"
	// claimTimeout is how long the running nodes have to reject a claim. It exceeds the longest interval
	// between two polls of the cluster record by any role.
	claimTimeout      = 4 * time.Second
	claimPollInterval = 200 * time.Millisecond
	// claimReviewTimeout bounds the read of etcd that precedes a rejection.
	claimReviewTimeout = 300 * time.Millisecond
)

// ErrClusterMismatch reports that etcd and the bucket belong to different clusters.
var ErrClusterMismatch = errors.New("etcd and the bucket belong to different clusters")

// IsWrongCluster reports whether err means that the node's etcd or bucket is not that of its cluster.
func IsWrongCluster(err error) bool {
	return errors.Is(err, ErrClusterMismatch) || errors.Is(err, ErrBucketCopy) ||
		errors.Is(err, gate.ErrClusterReplaced)
}

// valueStore is the part of membership.Client that a binding uses.
type valueStore interface {
	GetUnboundValue(ctx context.Context, name string) ([]byte, error)
	PutValueIfAbsent(ctx context.Context, name string, value []byte) ([]byte, error)
}

// binding pairs one bucket with one etcd: etcd holds the bucket's cluster ID, and the bucket's cluster
// record holds etcd's random ID. See journal/control/etcd-binding.md.
type binding struct {
	nodeID string
	keeper *gate.Keeper
	etcd   valueStore
	owners *LogOwnerRegistry
	logger *slog.Logger
	// boundID is the etcd ID that this process last saw in both its etcd and the bucket.
	boundID atomic.Value
	// identity has each value of boundID.
	identity clusterid.Identity
}

// bind returns nil when etcd and the bucket name each other. If either is in use by another cluster, it returns
// ErrClusterMismatch, or membership.ErrOtherEtcd once the process has been bound: its flags are then known to be
// correct, and it works as during an outage of etcd. It makes one attempt at each etcd request.
func (b *binding) bind(ctx context.Context) error {
	err := b.exchangeIDs(ctx)
	if errors.Is(err, ErrClusterMismatch) && b.boundID.Load() != nil {
		return fmt.Errorf("%w: %s", membership.ErrOtherEtcd, err.Error())
	}
	return err
}

func (b *binding) exchangeIDs(ctx context.Context) error {
	// The three IDs are read in this order, so that a concurrent replacement of etcd is never taken for a mismatch.
	boundID := b.boundID.Load()
	cluster, err := b.readCluster(ctx)
	if err != nil {
		return err
	}
	checkClusterID := func(storedID []byte, err error) error {
		if err == nil && storedID != nil && string(storedID) != cluster.GetClusterId() {
			return fmt.Errorf(
				"%w: etcd has cluster %s, and the bucket has cluster %s",
				ErrClusterMismatch,
				storedID,
				cluster.GetClusterId(),
			)
		}
		return err
	}
	if err := checkClusterID(b.etcd.GetUnboundValue(ctx, clusterIDValue)); err != nil {
		return err
	}
	storedID, err := b.etcd.PutValueIfAbsent(ctx, membership.EtcdIDValue, []byte(rand.Text()))
	if err != nil {
		return err
	}
	etcdID, recordedID := string(storedID), cluster.GetEtcdId()
	switch {
	case recordedID == etcdID:
	case recordedID == "":
		err = b.replaceEtcdID(ctx, recordedID, etcdID, func(*seguepb.EtcdClaim) error { return nil })
	case etcdID == boundID:
		err = fmt.Errorf("%w: nodes of another etcd took over the bucket", ErrClusterMismatch)
	default:
		err = b.claimBucket(ctx, recordedID, etcdID, recordedID == boundID)
	}
	if err != nil {
		return err
	}
	// This comes last, so that a refused node leaves its etcd usable with the right bucket.
	if err := checkClusterID(b.etcd.PutValueIfAbsent(ctx, clusterIDValue, []byte(cluster.GetClusterId()))); err != nil {
		return err
	}
	b.boundID.Store(etcdID)
	b.identity.AddEtcd(cluster.GetClusterId(), etcdID)
	return nil
}

func (b *binding) readCluster(ctx context.Context) (*seguepb.ClusterRecord, error) {
	return b.keeper.Update(ctx, func(*seguepb.ClusterRecord) error { return catalog.ErrUnchanged })
}

// errBindingChanged reports a concurrent change; the caller binds again.
var errBindingChanged = errors.New("the bucket's etcd ID has changed")

// replaceEtcdID swaps previousID for etcdID, if checkClaim accepts the stored claim.
func (b *binding) replaceEtcdID(
	ctx context.Context,
	previousID, etcdID string,
	checkClaim func(*seguepb.EtcdClaim) error,
) error {
	_, err := b.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		if cluster.GetEtcdId() == etcdID {
			return catalog.ErrUnchanged
		}
		if cluster.GetEtcdId() != previousID {
			return errBindingChanged
		}
		if err := checkClaim(cluster.GetEtcdClaim()); err != nil {
			return err
		}
		cluster.EtcdId, cluster.EtcdClaim = etcdID, nil
		return nil
	})
	return err
}

// claimBucket takes the bucket over when no node of previousID has rejected the claim within claimTimeout, and its
// log owners have withdrawn. A rejected claim also waits, because the running nodes may be about to see the same
// new etcd.
func (b *binding) claimBucket(ctx context.Context, previousID, etcdID string, isReplacement bool) error {
	cluster, err := b.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		claim := cluster.GetEtcdClaim()
		isOpen := claim.GetEtcdId() == etcdID && claim.GetRejectedBy() == ""
		if cluster.GetEtcdId() != previousID || isOpen && (claim.GetIsReplacement() || !isReplacement) {
			return catalog.ErrUnchanged
		}
		cluster.EtcdClaim = &seguepb.EtcdClaim{EtcdId: etcdID, Nonce: mathrand.Uint64(), IsReplacement: isReplacement}
		return nil
	})
	nonce := cluster.GetEtcdClaim().GetNonce()
	if err == nil {
		// A restarted owner withdraws for its predecessor while the claim waits.
		_, err = b.owners.withdraw(ctx)
	}
	for deadline := time.Now().Add(claimTimeout); err == nil && cluster.GetEtcdId() == previousID && time.Now().Before(deadline); {
		if !syncutil.Sleep(ctx, claimPollInterval) {
			return ctx.Err()
		}
		cluster, err = b.readCluster(ctx)
	}
	if err == nil {
		err = b.waitForLogOwners(ctx, etcdID, nonce)
	}
	if err != nil {
		return err
	}
	return b.replaceEtcdID(ctx, previousID, etcdID, func(claim *seguepb.EtcdClaim) error {
		switch {
		case claim.GetRejectedBy() != "":
			return fmt.Errorf(
				"%w: node %s uses this bucket with another etcd",
				ErrClusterMismatch,
				claim.GetRejectedBy(),
			)
		case claim.GetNonce() != nonce && claim.GetIsReplacement() && claim.GetEtcdId() == etcdID:
			// A running node has found the same etcd, and its claim decides.
			return errBindingChanged
		case claim.GetNonce() != nonce:
			// The claim was rejected and then renewed by a later node, or another etcd has claimed the bucket.
			return fmt.Errorf("%w: other nodes use this bucket with another etcd", ErrClusterMismatch)
		}
		return nil
	})
}

// waitForLogOwners returns nil when no log owner is listed, or when the claim with nonce has ended.
func (b *binding) waitForLogOwners(ctx context.Context, etcdID string, nonce uint64) error {
	var warningTime time.Time
	for {
		cluster := b.keeper.GetCluster()
		if !catalog.HasOpenEtcdClaim(cluster) || cluster.GetEtcdClaim().GetNonce() != nonce {
			return nil
		}
		ownerIDs, err := b.owners.withdraw(ctx)
		if err != nil || len(ownerIDs) == 0 {
			return err
		}
		if time.Since(warningTime) > warningInterval {
			warningTime = time.Now()
			b.logger.Warn("this etcd is new to the cluster, and waits for log owners that may still use the "+
				"previous one; check --etcd, or start them. If they and their caches are gone, run "+
				"`seguectl node declare-dead "+strings.Join(ownerIDs, " ")+"`", "log_owners", ownerIDs)
		}
		if !syncutil.Sleep(ctx, claimPollInterval) {
			return ctx.Err()
		}
		if reachedID, err := b.etcd.GetUnboundValue(ctx, membership.EtcdIDValue); err != nil {
			return err
		} else if string(reachedID) != etcdID {
			return fmt.Errorf("etcd has lost the ID %s during its claim", etcdID)
		}
		if _, err := b.readCluster(ctx); err != nil {
			return err
		}
	}
}

// reviewClaim rejects a claim on this node's bucket, unless it is for the etcd that this node reaches too. The
// rejection of a starting node's claim needs no etcd, so an etcd outage does not expose the bucket. A node that does
// not reject a claim withdraws as a log owner.
func (b *binding) reviewClaim(ctx context.Context) error {
	cluster := b.keeper.GetCluster()
	claim := cluster.GetEtcdClaim()
	if !catalog.HasOpenEtcdClaim(cluster) {
		return nil
	}
	etcdContext, cancel := context.WithTimeout(ctx, claimReviewTimeout)
	defer cancel()
	reachedID, _ := b.etcd.GetUnboundValue(etcdContext, membership.EtcdIDValue) // After an error it is nil.
	if cluster.GetEtcdId() != b.boundID.Load() || string(reachedID) == claim.GetEtcdId() ||
		claim.GetIsReplacement() && string(reachedID) != cluster.GetEtcdId() {
		_, err := b.owners.withdraw(ctx)
		return err
	}
	_, err := b.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		if !proto.Equal(cluster.GetEtcdClaim(), claim) {
			return catalog.ErrUnchanged
		}
		cluster.EtcdClaim.RejectedBy = b.nodeID
		return nil
	})
	return err
}
