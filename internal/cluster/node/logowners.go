package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// exitWithdrawalTimeout bounds the withdrawal of a drained process.
const exitWithdrawalTimeout = 2 * time.Second

// successorEntryBit marks the entry of a log's next owner during a handover. Every release waits for all entries.
const successorEntryBit = 1 << 31

var (
	errEtcdClaimed    = errors.New("another etcd has claimed the bucket")
	errOtherSuccessor = errors.New("another process is listed as the log's next owner")
)

// LogOwnerRegistry lists in the bucket the processes that may renew a log's lease through etcd. A successor ends those
// renewals only in its own etcd, so a new etcd takes over only while the list is empty.
//
// An owner adds itself and then reads the claim. A claimant stores its claim and then reads the list. So at least one
// of them sees the other. See journal/bugs/bug-219-stale-reads-on-replaced-etcd.md.
type LogOwnerRegistry struct {
	catalog *catalog.Catalog
	keeper  *gate.Keeper
	self    *seguepb.LogOwner
	// withdrawalCount increases between the read and the swap that remove this process.
	withdrawalCount atomic.Uint64
	batcher         ownerBatcher
}

// RecordOwner implements wal.OwnerRegistry.
func (r *LogOwnerRegistry) RecordOwner(
	ctx context.Context, log uint32, checkOwnership func(context.Context) error,
) (isRecorded func() bool, err error) {
	return r.addEntry(ctx, &ownerChange{check: checkOwnership, apply: func(owners map[uint32]*seguepb.LogOwner) error {
		owners[log] = r.self
		delete(owners, log|successorEntryBit)
		return nil
	}})
}

// RecordSuccessor implements wal.OwnerRegistry.
func (r *LogOwnerRegistry) RecordSuccessor(
	ctx context.Context, log uint32, waitForFence func(context.Context) error,
) (isRecorded func() bool, err error) {
	addSuccessor := func(owners map[uint32]*seguepb.LogOwner) error {
		// That process may still renew a lease.
		if listed := owners[log|successorEntryBit]; listed != nil && !proto.Equal(listed, r.self) {
			return errOtherSuccessor
		}
		owners[log|successorEntryBit] = r.self
		return nil
	}
	return r.addEntry(ctx, &ownerChange{waitUntilReady: waitForFence, apply: addSuccessor})
}

// addEntry writes an equal entry too, so that a withdrawal that has read it before fails its swap.
func (r *LogOwnerRegistry) addEntry(ctx context.Context, change *ownerChange) (isRecorded func() bool, err error) {
	if catalog.HasOpenEtcdClaim(r.keeper.GetCluster()) {
		return nil, errEtcdClaimed
	}
	withdrawalCount, etcdID := r.withdrawalCount.Load(), r.keeper.GetCluster().GetEtcdId()
	err = r.batcher.applyChange(ctx, r.catalog, change)
	if err == nil {
		// These run together, because only the bucket renews the lease until both have ended.
		var group errgroup.Group
		group.Go(func() error { return r.catalog.CreateLogOwnersMarker(ctx) })
		group.Go(func() error { return r.keeper.Check(ctx) })
		err = group.Wait()
	}
	if err != nil {
		return nil, err
	}
	if catalog.HasOpenEtcdClaim(r.keeper.GetCluster()) {
		return nil, errEtcdClaimed
	}
	return func() bool {
		// A new etcd that has taken over without this process's withdrawal may have an empty list.
		return r.withdrawalCount.Load() == withdrawalCount && r.keeper.GetCluster().GetEtcdId() == etcdID
	}, nil
}

// withdraw ends this process's renewals through etcd, and removes it and its predecessors from the list. It returns
// the node IDs of the remaining owners.
func (r *LogOwnerRegistry) withdraw(ctx context.Context) (remainingIDs []string, err error) {
	// An operator may have removed the entries already.
	r.withdrawalCount.Add(1)
	isOwnLock := func(lockID uint64) bool { return slices.Contains(r.self.GetLockIds(), lockID) }
	return r.catalog.RemoveLogOwners(ctx, func(owner *seguepb.LogOwner) bool {
		isOwn := slices.ContainsFunc(owner.GetLockIds(), isOwnLock)
		if isOwn {
			r.withdrawalCount.Add(1)
		}
		return isOwn
	})
}

// withdrawAfterDrain covers the logs whose successors have not yet replaced this process in the list. After any other
// stop its entries remain, and keep a node with a wrong etcd from taking over the stopped cluster.
func (p *process) withdrawAfterDrain(ctx context.Context) {
	if !p.env.HasCapability(CapabilityLog) || !p.env.GetDirective().GetDrainPermitted() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitWithdrawalTimeout)
	defer cancel()
	if _, err := p.env.LogOwners.withdraw(ctx); err != nil {
		p.env.Logger.Warn("cannot remove this node from the list of log owners", "error", err)
	}
}
