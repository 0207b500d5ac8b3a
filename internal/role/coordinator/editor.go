package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// editTimeout bounds one change, so that a bucket outage does not queue the others for ever.
	editTimeout = 30 * time.Second
	// After these timeouts a change is reported as done, since it is stored.
	createServingTimeout  = 10 * time.Second
	restoreServingTimeout = 5 * time.Minute
	proxyTimeout          = 5 * time.Second
)

// catalogEditor creates, alters and drops collections and aliases, one change at a time. Every mutation
// function accepts its own result, because it runs again after an ambiguous swap.
type catalogEditor struct {
	mirror        *catalog.Mirror
	scheduler     *scheduler
	runLogBarrier logBarrierFunc
	// slot is held during a change, and guards lastNameChange.
	slot chan struct{}
	// lastNameChange numbers the changes that need a barrier. One has followed those up to confirmedNameChange.
	lastNameChange      uint64
	confirmedNameChange atomic.Uint64
}

func newCatalogEditor(mirror *catalog.Mirror, scheduler *scheduler, runLogBarrier logBarrierFunc) *catalogEditor {
	editor := &catalogEditor{mirror: mirror, scheduler: scheduler, runLogBarrier: runLogBarrier, slot: make(chan struct{}, 1)}
	if mirror.GetDirectory().GetLastCollectionId() > 0 {
		// The previous leader may have stopped before a barrier.
		editor.lastNameChange = 1
	}
	return editor
}

func (e *catalogEditor) runExclusively(ctx context.Context, change func(context.Context) error) error {
	select {
	case e.slot <- struct{}{}:
		defer func() { <-e.slot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	if err := e.scheduler.waitUntilSettled(ctx); err != nil {
		return err
	}
	// An earlier change may have ended with an unknown outcome.
	if err := e.mirror.ResolvePendingSwaps(ctx, 0); err != nil {
		return err
	}
	return change(ctx)
}

// waitAtMost runs wait for at most timeout, and fails only if ctx ends.
func waitAtMost(ctx context.Context, timeout time.Duration, wait func(context.Context) error) error {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := wait(waitContext); err != nil {
		return ctx.Err()
	}
	return nil
}

func (e *catalogEditor) waitForProxies(ctx context.Context) error {
	return waitAtMost(ctx, proxyTimeout, e.scheduler.waitForProxies)
}

func (e *catalogEditor) waitForServing(ctx context.Context, collectionID uint64, timeout time.Duration) error {
	return waitAtMost(ctx, timeout, func(ctx context.Context) error { return e.scheduler.waitForServing(ctx, collectionID) })
}

// checkCollectionIsLive fails unless the directory lists the collection under a name that is not reserved.
func checkCollectionIsLive(directory *seguepb.Directory, collectionID uint64) error {
	for name, id := range directory.GetCollections() {
		if id == collectionID && !catalog.IsReservedName(name) {
			return nil
		}
	}
	return status.Errorf(codes.NotFound, "collection %d does not exist", collectionID)
}

// setCollectionName makes name the only name of a collection.
func (e *catalogEditor) setCollectionName(ctx context.Context, collectionID uint64, name string) error {
	_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		return catalog.SetCollectionName(directory, collectionID, name)
	})
	return err
}

func (e *catalogEditor) createCollection(ctx context.Context, request *seguepb.CreateCollectionRequest) (collectionID uint64, err error) {
	if err := validateCreateRequest(request); err != nil {
		return 0, err
	}
	err = e.runExclusively(ctx, func(ctx context.Context) error {
		if collectionID = e.mirror.GetDirectory().GetCollections()[request.GetName()]; collectionID != 0 {
			return cmp.Or(e.mirror.CheckIntact(collectionID), checkSameDefinition(request, e.mirror.GetCollection(collectionID)))
		}
		if err := e.prepareCreation(ctx, request.GetName()); err != nil {
			return err
		}
		creation, err := e.mirror.BeginCreation(ctx)
		if err != nil {
			return err
		}
		defer creation.End(ctx)
		collectionID = creation.ID
		return e.writeCollection(ctx, creation, request)
	})
	if err != nil {
		return 0, err
	}
	return collectionID, e.waitForServing(ctx, collectionID, createServingTimeout)
}

func (e *catalogEditor) writeCollection(
	ctx context.Context, creation *catalog.Creation, request *seguepb.CreateCollectionRequest,
) error {
	record := &seguepb.CollectionRecord{
		Schema: request.GetSchema(), ReplicaCount: request.GetReplicaCount(), Attributes: request.GetAttributes(),
		CreatedUnixMs: time.Now().UnixMilli(),
	}
	shardCount := uint64(max(request.GetShardCount(), 1))
	logs, endSequences := e.scheduler.chooseShardLogs(int(shardCount))
	contents := map[uint32]*seguepb.ShardContents{}
	for index := range shardCount {
		record.Shards = append(record.Shards, &seguepb.Shard{
			Id:    uint32(index),
			Range: &seguepb.HashRange{Start: index * schema.HashSpace / shardCount, End: (index + 1) * schema.HashSpace / shardCount},
			Log:   logs[index],
		})
		// No chunk below the log's reported end can hold a row of a collection that is not listed yet.
		contents[uint32(index)] = &seguepb.ShardContents{FlushSequence: endSequences[logs[index]]}
	}
	return creation.Commit(ctx, request.GetName(), record, contents)
}

// checkSameDefinition accepts a repeated creation. Metrics are set later, and splits add shards.
func checkSameDefinition(request *seguepb.CreateCollectionRequest, record *seguepb.CollectionRecord) error {
	sameField := func(requested, stored *seguepb.Field) bool {
		if requested.GetMetric() == seguepb.Metric_METRIC_UNSPECIFIED {
			requested = proto.CloneOf(requested)
			requested.Metric = stored.GetMetric()
		}
		return proto.Equal(requested, stored)
	}
	if !slices.EqualFunc(request.GetSchema().GetFields(), record.GetSchema().GetFields(), sameField) ||
		int(request.GetShardCount()) > len(record.GetShards()) {
		return status.Errorf(codes.AlreadyExists, "collection %q already exists with a different schema or shard count", request.GetName())
	}
	return nil
}

func (e *catalogEditor) alterCollection(ctx context.Context, request *seguepb.AlterCollectionRequest) (uint64, error) {
	collectionID := request.GetCollectionId()
	if err := validateAlterRequest(request); err != nil {
		return 0, err
	}
	runChange := e.runExclusively
	if request.GetNewName() != "" {
		runChange = e.changeNames
	}
	return collectionID, runChange(ctx, func(ctx context.Context) error {
		if err := checkCollectionIsLive(e.mirror.GetDirectory(), collectionID); err != nil {
			return err
		}
		if err := e.mirror.CheckIntact(collectionID); err != nil {
			return err
		}
		if request.GetNewName() != "" {
			if err := catalog.CheckNameIsFree(e.mirror.GetDirectory(), request.GetNewName(), collectionID); err != nil {
				return err
			}
		}
		_, err := e.mirror.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error { return alterRecord(record, request) })
		if err != nil || request.GetNewName() == "" {
			return err
		}
		if err := e.prepareNameReuse(ctx, request.GetNewName()); err != nil {
			return err
		}
		return e.setCollectionName(ctx, collectionID, request.GetNewName())
	})
}

func alterRecord(record *seguepb.CollectionRecord, request *seguepb.AlterCollectionRequest) error {
	original := proto.CloneOf(record)
	for fieldID, metric := range request.GetMetrics() {
		field := schema.FindField(record.GetSchema(), fieldID)
		if !schema.IsVector(field) {
			return status.Errorf(codes.InvalidArgument, "field %d is not a vector field of collection %d", fieldID, record.GetId())
		}
		field.Metric = metric
	}
	for name, value := range request.GetAttributes() {
		if len(value) == 0 {
			delete(record.Attributes, name)
		} else if record.Attributes == nil {
			record.Attributes = map[string][]byte{name: value}
		} else {
			record.Attributes[name] = value
		}
	}
	if request.GetReplicaCount() != 0 {
		record.ReplicaCount = request.GetReplicaCount()
	}
	if proto.Equal(original, record) {
		return catalog.ErrUnchanged
	}
	return validateAttributes(record.GetAttributes())
}

func (e *catalogEditor) setAlias(ctx context.Context, request *seguepb.SetAliasRequest) (uint64, error) {
	alias, collectionID := request.GetAlias(), request.GetCollectionId()
	if err := validateName("alias", alias); err != nil {
		return 0, err
	}
	return collectionID, e.changeNames(ctx, func(ctx context.Context) error {
		if collectionID != 0 {
			if err := checkAliasChange(e.mirror.GetDirectory(), request); err != nil {
				return err
			}
			if err := e.prepareNameReuse(ctx, alias); err != nil {
				return err
			}
		}
		_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error { return applyAliasChange(directory, request) })
		return err
	})
}

func checkAliasChange(directory *seguepb.Directory, request *seguepb.SetAliasRequest) error {
	alias := request.GetAlias()
	switch currentID := directory.GetAliases()[alias]; {
	case directory.GetCollections()[alias] != 0:
		return status.Errorf(codes.AlreadyExists, "alias %q is the name of a collection", alias)
	case request.GetCreateOnly() && currentID != 0 && currentID != request.GetCollectionId():
		return status.Errorf(codes.AlreadyExists, "alias %q already names another collection", alias)
	case request.GetAlterOnly() && currentID == 0:
		return status.Errorf(codes.FailedPrecondition, "alias %q does not exist", alias)
	}
	return checkCollectionIsLive(directory, request.GetCollectionId())
}

func applyAliasChange(directory *seguepb.Directory, request *seguepb.SetAliasRequest) error {
	alias, collectionID := request.GetAlias(), request.GetCollectionId()
	if directory.GetAliases()[alias] == collectionID {
		return catalog.ErrUnchanged
	}
	if collectionID == 0 {
		delete(directory.Aliases, alias)
		return nil
	}
	if directory.Aliases == nil {
		directory.Aliases = map[string]uint64{}
	}
	directory.Aliases[alias] = collectionID
	// A restore, which does not hold the slot, may have taken the name since the first check.
	return checkAliasChange(directory, request)
}
