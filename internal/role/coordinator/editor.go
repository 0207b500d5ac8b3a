package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/maintenance"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	// editTimeout bounds one change, so that a bucket outage does not queue the others for ever.
	editTimeout = 30 * time.Second
	// After these timeouts a change is reported as done, since it is stored.
	createServingTimeout  = 10 * time.Second
	restoreServingTimeout = 5 * time.Minute
	proxyTimeout          = 5 * time.Second
	manifestConcurrency   = 32
)

// logBarrierFunc is wal.Client.RunBarrier.
type logBarrierFunc func(ctx context.Context, log uint32) (wal.BarrierResult, error)

// catalogEditor creates, alters and drops collections and aliases, one change at a time. Every mutation
// function accepts its own result, because it runs again after an ambiguous swap.
type catalogEditor struct {
	mirror        *catalog.Mirror
	scheduler     *scheduler
	runLogBarrier logBarrierFunc
	// slot is held during a change, and guards dropPending.
	slot chan struct{}
	// dropPending is set while a log may still accept appends to a dropped collection.
	dropPending bool
}

func newCatalogEditor(mirror *catalog.Mirror, scheduler *scheduler, runLogBarrier logBarrierFunc) *catalogEditor {
	return &catalogEditor{
		mirror: mirror, scheduler: scheduler, runLogBarrier: runLogBarrier, slot: make(chan struct{}, 1),
		// The previous leader may have stopped in the middle of a drop.
		dropPending: mirror.GetDirectory().GetLastCollectionId() > uint64(len(mirror.GetDirectory().GetCollections())),
	}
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

// finishDrops returns when no log accepts appends to a dropped collection. It precedes every reuse of a
// name: a proxy with old routing would otherwise acknowledge a write into the name's previous collection.
func (e *catalogEditor) finishDrops(ctx context.Context) error {
	if !e.dropPending {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for log := range uint32(len(e.scheduler.logs)) {
		group.Go(func() error {
			_, err := e.runLogBarrier(ctx, log)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return status.Errorf(codes.Unavailable, "a log has not confirmed the drop of a collection: %v", err)
	}
	e.dropPending = false
	return nil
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

func checkCollectionIsListed(directory *seguepb.Directory, collectionID uint64) error {
	for _, id := range directory.GetCollections() {
		if id == collectionID {
			return nil
		}
	}
	return status.Errorf(codes.NotFound, "collection %d does not exist", collectionID)
}

// setCollectionName makes name the only name of a collection.
func setCollectionName(directory *seguepb.Directory, name string, collectionID uint64) error {
	if err := maintenance.CheckNameIsFree(directory, name, collectionID); err != nil {
		return err
	}
	if directory.Collections == nil {
		directory.Collections = map[string]uint64{}
	}
	maps.DeleteFunc(directory.Collections, func(_ string, id uint64) bool { return id == collectionID })
	directory.Collections[name] = collectionID
	return nil
}

func (e *catalogEditor) createCollection(ctx context.Context, request *seguepb.CreateCollectionRequest) (collectionID uint64, err error) {
	if err := validateCreateRequest(request); err != nil {
		return 0, err
	}
	err = e.runExclusively(ctx, func(ctx context.Context) error {
		directory := e.mirror.GetDirectory()
		if collectionID = directory.GetCollections()[request.GetName()]; collectionID != 0 {
			return checkSameDefinition(request, e.mirror.GetCollection(collectionID))
		}
		if err := maintenance.CheckNameIsFree(directory, request.GetName(), 0); err != nil {
			return err
		}
		if err := e.finishDrops(ctx); err != nil {
			return err
		}
		directory, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
			directory.LastCollectionId++
			return nil
		})
		if err != nil {
			return err
		}
		collectionID = directory.GetLastCollectionId()
		if err = e.writeCollection(ctx, collectionID, request); err != nil {
			e.abandonCollection(ctx, collectionID)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return collectionID, e.waitForServing(ctx, collectionID, createServingTimeout)
}

// writeCollection writes the record and the manifests, and then the directory entry that makes them visible.
func (e *catalogEditor) writeCollection(ctx context.Context, collectionID uint64, request *seguepb.CreateCollectionRequest) error {
	shardCount := uint64(max(request.GetShardCount(), 1))
	logs, endSequences := e.scheduler.chooseShardLogs(int(shardCount))
	shards := make([]*seguepb.Shard, shardCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(manifestConcurrency)
	for index := range shardCount {
		shards[index] = &seguepb.Shard{
			Id:    uint32(index),
			Range: &seguepb.HashRange{Start: index * schema.HashSpace / shardCount, End: (index + 1) * schema.HashSpace / shardCount},
			Log:   logs[index],
		}
	}
	createdTime := time.Now()
	group.Go(func() error {
		_, err := e.mirror.UpdateCollection(groupContext, collectionID, func(record *seguepb.CollectionRecord) error {
			record.Id, record.Schema, record.Shards = collectionID, request.GetSchema(), shards
			record.ReplicaCount, record.Attributes = request.GetReplicaCount(), request.GetAttributes()
			record.CreatedUnixMs = createdTime.UnixMilli()
			return nil
		})
		return err
	})
	for _, shard := range shards {
		group.Go(func() error {
			_, err := e.mirror.UpdateManifest(groupContext, collectionID, shard.GetId(), func(manifest *seguepb.Manifest) error {
				// No chunk below the log's reported end can hold a row of a collection that is not listed yet.
				manifest.Contents = &seguepb.ShardContents{FlushSequence: endSequences[shard.GetLog()]}
				return nil
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		return setCollectionName(directory, request.GetName(), collectionID)
	})
	return err
}

// abandonCollection hands the objects of a failed creation to garbage collection, unless it did succeed.
func (e *catalogEditor) abandonCollection(ctx context.Context, collectionID uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyTimeout)
	defer cancel()
	_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if checkCollectionIsListed(directory, collectionID) == nil || slices.Contains(directory.GetDroppedCollectionIds(), collectionID) {
			return catalog.ErrUnchanged
		}
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, collectionID)
		return nil
	})
	if err != nil {
		e.scheduler.logger.Warn("cannot release the records of a failed creation", "collection_id", collectionID, "error", err)
	}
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
	return collectionID, e.runExclusively(ctx, func(ctx context.Context) error {
		if err := checkCollectionIsListed(e.mirror.GetDirectory(), collectionID); err != nil {
			return err
		}
		if request.GetNewName() != "" {
			if err := maintenance.CheckNameIsFree(e.mirror.GetDirectory(), request.GetNewName(), collectionID); err != nil {
				return err
			}
		}
		_, err := e.mirror.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error { return alterRecord(record, request) })
		if err != nil || request.GetNewName() == "" {
			return err
		}
		if err := e.finishDrops(ctx); err != nil {
			return err
		}
		_, err = e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
			return setCollectionName(directory, request.GetNewName(), collectionID)
		})
		return err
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

// dropCollection also drops the collection's aliases.
func (e *catalogEditor) dropCollection(ctx context.Context, request *seguepb.DropCollectionRequest) (collectionID uint64, err error) {
	name := request.GetName()
	err = e.runExclusively(ctx, func(ctx context.Context) error {
		if _, isAlias := e.mirror.GetDirectory().GetAliases()[name]; isAlias {
			return status.Errorf(codes.InvalidArgument, "%q is an alias; drop the collection by its name", name)
		}
		if collectionID = e.mirror.GetDirectory().GetCollections()[name]; collectionID != 0 {
			e.dropPending = true
			_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
				if directory.GetCollections()[name] != collectionID {
					return catalog.ErrUnchanged
				}
				delete(directory.Collections, name)
				maps.DeleteFunc(directory.Aliases, func(_ string, id uint64) bool { return id == collectionID })
				directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, collectionID)
				return nil
			})
			if err != nil {
				return err
			}
		}
		// The retry of an interrupted drop finds no name, and must still wait for the logs.
		if err := e.finishDrops(ctx); err != nil || collectionID != 0 {
			return err
		}
		return status.Errorf(codes.NotFound, "collection %q does not exist", name)
	})
	return collectionID, err
}

func (e *catalogEditor) setAlias(ctx context.Context, request *seguepb.SetAliasRequest) (uint64, error) {
	alias, collectionID := request.GetAlias(), request.GetCollectionId()
	if err := validateName("alias", alias); err != nil {
		return 0, err
	}
	return collectionID, e.runExclusively(ctx, func(ctx context.Context) error {
		if err := e.finishDrops(ctx); err != nil {
			return err
		}
		_, err := e.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
			currentID := directory.GetAliases()[alias]
			if currentID == collectionID {
				return catalog.ErrUnchanged
			}
			if collectionID == 0 {
				delete(directory.Aliases, alias)
				return nil
			}
			if err := checkCollectionIsListed(directory, collectionID); err != nil {
				return err
			}
			if _, found := directory.GetCollections()[alias]; found {
				return status.Errorf(codes.AlreadyExists, "alias %q is the name of a collection", alias)
			}
			if currentID != 0 && request.GetCreateOnly() {
				return status.Errorf(codes.AlreadyExists, "alias %q already names another collection", alias)
			}
			if directory.Aliases == nil {
				directory.Aliases = map[string]uint64{}
			}
			directory.Aliases[alias] = collectionID
			return nil
		})
		return err
	})
}
