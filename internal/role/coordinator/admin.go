package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// operatorCallTimeout bounds an operator's change to the cluster record.
const operatorCallTimeout = 20 * time.Second

// callOperator runs action once the scheduler has settled, and returns the status afterwards.
func (c *coordinator) callOperator(
	ctx context.Context,
	action func(context.Context, *term) error,
) (*seguepb.ClusterStatus, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.ClusterStatus, error) {
		if err := t.scheduler.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, operatorCallTimeout)
		defer cancel()
		if err := action(ctx, t); err != nil {
			return nil, err
		}
		return t.getStatus(), nil
	})
}

// changeCluster is callOperator for an action on the cluster record. It returns when the record's shadow has the change,
// so that a rollback of the record cannot undo it unnoticed.
func (c *coordinator) changeCluster(
	ctx context.Context,
	action func(context.Context, *term) error,
) (*seguepb.ClusterStatus, error) {
	return c.callOperator(ctx, func(ctx context.Context, t *term) error {
		if err := action(ctx, t); err != nil {
			return err
		}
		return c.catalog.StoreClusterShadow(ctx, c.keeper.GetCluster())
	})
}

func (t *term) getStatus() *seguepb.ClusterStatus {
	result := t.scheduler.getStatus()
	result.Storage = t.maintainer.GetStorageStatus()
	if bucketError := t.scheduler.getLeaderBucketError(); bucketError != "" {
		// It explains the other blockers, since a worker that cannot use the bucket is not available.
		result.Storage.Blockers = slices.Insert(
			result.Storage.Blockers,
			0,
			"the leader cannot use the bucket: "+bucketError,
		)
	}
	result.Damages = append(t.maintainer.ListDamages(), result.Damages...)
	return result
}

// GetStatus implements seguepb.AdminServer.
func (c *coordinator) GetStatus(ctx context.Context, _ *seguepb.GetStatusRequest) (*seguepb.ClusterStatus, error) {
	return c.callOperator(ctx, func(ctx context.Context, t *term) error {
		return t.upgrader.refreshArmedGate(ctx)
	})
}

// GetDetailedStatus implements seguepb.AdminServer.
func (c *coordinator) GetDetailedStatus(
	ctx context.Context,
	_ *seguepb.GetStatusRequest,
) (*seguepb.ClusterStatus, error) {
	var collections []*seguepb.CollectionStatus
	result, err := c.callOperator(ctx, func(ctx context.Context, t *term) error {
		collections = t.maintainer.ListCollections()
		return t.upgrader.refreshArmedGate(ctx)
	})
	if err == nil {
		result.Collections = collections
	}
	return result, err
}

// FinalizeUpgrade implements seguepb.AdminServer.
func (c *coordinator) FinalizeUpgrade(
	ctx context.Context,
	request *seguepb.FinalizeUpgradeRequest,
) (*seguepb.ClusterStatus, error) {
	return c.changeCluster(
		ctx,
		func(ctx context.Context, t *term) error { return t.upgrader.finalizeUpgrade(ctx, request) },
	)
}

// CancelUpgrade implements seguepb.AdminServer.
func (c *coordinator) CancelUpgrade(
	ctx context.Context,
	_ *seguepb.CancelUpgradeRequest,
) (*seguepb.ClusterStatus, error) {
	return c.changeCluster(ctx, func(ctx context.Context, t *term) error { return t.upgrader.cancelUpgrade(ctx) })
}

// DrainNodes implements seguepb.AdminServer.
func (c *coordinator) DrainNodes(
	ctx context.Context,
	request *seguepb.DrainNodesRequest,
) (*seguepb.ClusterStatus, error) {
	if len(request.GetNodeIds()) == 0 {
		return nil, status.Error(codes.InvalidArgument, "node_ids is empty")
	}
	return c.callOperator(ctx, func(ctx context.Context, t *term) error {
		if err := t.scheduler.setDrainRequests(request); err != nil || !request.GetCancel() {
			return err
		}
		return t.scheduler.waitForStoredDrains(ctx)
	})
}

// SetConversion implements seguepb.AdminServer.
func (c *coordinator) SetConversion(
	ctx context.Context,
	request *seguepb.SetConversionRequest,
) (*seguepb.ClusterStatus, error) {
	return c.changeCluster(ctx, func(ctx context.Context, t *term) error {
		cluster, err := c.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
			if request.Paused != nil {
				cluster.ConversionPaused = request.GetPaused()
			}
			if request.LimitBytesPerSecond != nil {
				cluster.ConversionLimitBytesPerSecond = request.GetLimitBytesPerSecond()
			}
			return nil
		})
		if err == nil {
			t.scheduler.setCluster(cluster)
		}
		return err
	})
}

// getSnapshotTarget returns a name that no collection or alias has.
func getSnapshotTarget(request *seguepb.SnapshotRequest) callTarget {
	return callTarget{name: fmt.Sprintf("snapshot/%.255s", request.GetName())}
}

// CreateSnapshot implements seguepb.AdminServer.
func (c *coordinator) CreateSnapshot(
	ctx context.Context,
	request *seguepb.SnapshotRequest,
) (*seguepb.SnapshotList, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.SnapshotList, error) {
		// The creation waits for a flush, so only its admission holds the slot.
		target := getSnapshotTarget(request)
		err := t.editor.runCall(ctx, target, func(ctx context.Context) error {
			if t.mirror.GetDirectory().GetSnapshots()[request.GetName()].GetComplete() {
				return t.editor.history.recordUnchangedCall(ctx, 0, target.name)
			}
			return t.editor.history.beginChange(ctx, 0, target.name)
		})
		if err != nil {
			return nil, err
		}
		return t.maintainer.CreateSnapshot(ctx, request)
	})
}

// ListSnapshots implements seguepb.AdminServer.
func (c *coordinator) ListSnapshots(
	ctx context.Context,
	request *seguepb.SnapshotRequest,
) (*seguepb.SnapshotList, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.SnapshotList, error) {
		if err := t.editor.verifyEpoch(ctx); err != nil {
			return nil, err
		}
		return t.maintainer.ListSnapshots(ctx, request)
	})
}

// DropSnapshot implements seguepb.AdminServer.
func (c *coordinator) DropSnapshot(
	ctx context.Context,
	request *seguepb.SnapshotRequest,
) (*seguepb.SnapshotList, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (list *seguepb.SnapshotList, err error) {
		target := getSnapshotTarget(request)
		err = t.editor.runCall(ctx, target, func(ctx context.Context) (err error) {
			recordCall := t.editor.history.beginChange
			if t.mirror.GetDirectory().GetSnapshots()[request.GetName()] == nil {
				recordCall = t.editor.history.recordUnchangedCall
			}
			if err := recordCall(ctx, 0, target.name); err != nil {
				return err
			}
			list, err = t.maintainer.DropSnapshot(ctx, request)
			return err
		})
		return list, err
	})
}

// RestoreSnapshot implements seguepb.AdminServer. It returns once the new collection is served.
func (c *coordinator) RestoreSnapshot(
	ctx context.Context,
	request *seguepb.SnapshotRequest,
) (*seguepb.SnapshotList, error) {
	if err := validateName("collection", request.GetCollectionName()); err != nil {
		return nil, err
	}
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.SnapshotList, error) {
		target := callTarget{name: request.GetCollectionName()}
		var list *seguepb.SnapshotList
		removeRestore := func() {}
		err := t.editor.runCall(ctx, target, func(ctx context.Context) error {
			directory := t.mirror.GetDirectory()
			record := directory.GetSnapshots()[request.GetName()].GetCollection()
			sizeError := t.editor.checkAddedRecordSize(target.name, record)
			if err := cmp.Or(catalog.CheckNameIsFree(directory, target.name, 0), sizeError); err != nil {
				return err
			}
			if err := t.editor.prepareCreation(ctx, target.name, record.GetSchema()); err != nil {
				return err
			}
			if err := t.editor.history.beginChange(ctx, 0, target.name); err != nil {
				return err
			}
			removeRestore = t.editor.restores.addRestore(target.name, record)
			return nil
		})
		if err == nil {
			list, err = t.maintainer.RestoreSnapshot(ctx, request)
		}
		removeRestore()
		// ALREADY_EXISTS tells a repetition that the first call has succeeded, so it needs the same confirmation.
		if err != nil && status.Code(err) != codes.AlreadyExists {
			return nil, err
		}
		return list, cmp.Or(t.editor.confirmRestore(ctx, target.name), err)
	})
}

// confirmRestore returns when the collection with name is served, and every proxy can find it.
func (e *catalogEditor) confirmRestore(ctx context.Context, name string) error {
	var changeNumber uint64
	collectionID := e.mirror.GetDirectory().GetCollections()[name]
	err := e.runExclusively(ctx, func(ctx context.Context) error {
		defer func() { changeNumber = e.lastNameChange }()
		if err := e.mirror.CompleteCreation(ctx, name); err != nil {
			return err
		}
		e.storeSchemaRevision(ctx, name)
		return e.publishSettings(ctx, collectionID)
	})
	if err != nil {
		return err
	}
	if err := e.waitForServing(ctx, collectionID, restoreServingTimeout); err != nil {
		return err
	}
	if err := e.confirmChanges(ctx, changeNumber); err != nil {
		return err
	}
	return e.waitForProxies(ctx)
}
