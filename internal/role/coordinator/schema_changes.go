package coordinator

import (
	"context"
	"maps"
	"strconv"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// A schema changes in the record, then its epoch rises in the directory, and then a barrier makes each log refuse the
// appends of earlier epochs. See journal/control/schema-changes.md.

const expiryCheckInterval = time.Second

// readClocks returns the Unix milliseconds of the leader, and those of the calling proxy if it has sent them.
func readClocks(ctx context.Context) []int64 {
	readingsMs := []int64{time.Now().UnixMilli()}
	if proxyMs, err := strconv.ParseInt(precondition.GetValue(ctx, precondition.ProxyTimeKey), 10, 64); err == nil {
		readingsMs = append(readingsMs, proxyMs)
	}
	return readingsMs
}

// applySchemaChange is schema.ApplyChange with the checks of a creation. change may be nil.
func applySchemaChange(
	ctx context.Context, record *seguepb.CollectionRecord, change *seguepb.SchemaChange, names []string,
) error {
	if change == nil {
		return nil
	}
	fieldCount := len(record.GetSchema().GetFields())
	if err := schema.ApplyChange(record, change, readClocks(ctx)...); err != nil {
		return newInvalidError("%v", err)
	}
	if field := change.GetAddedField(); field != nil && len(record.GetSchema().GetFields()) > fieldCount {
		catalog.RecordAddedField(record, names, field.GetName())
	}
	return validateSchema(record.GetSchema())
}

// listCurrentNames returns the name and the aliases of a collection.
func listCurrentNames(directory *seguepb.Directory, collectionID uint64) []string {
	return append(
		catalog.ListAliases(directory.GetAliases(), collectionID),
		findCollectionName(directory, collectionID),
	)
}

// listSchemaEpochs returns what Directory.schema_epochs should be. A damaged record keeps its entry.
func (e *catalogEditor) listSchemaEpochs() map[uint64]uint64 {
	directory, epochs := e.mirror.GetDirectory(), map[uint64]uint64{}
	for _, collectionID := range directory.GetCollections() {
		epoch := directory.GetSchemaEpochs()[collectionID]
		if record := e.mirror.GetCollection(collectionID); record != nil {
			epoch = record.GetSchema().GetEpoch()
		}
		if epoch > 0 {
			epochs[collectionID] = epoch
		}
	}
	return epochs
}

// publishSchemaEpochs requires the slot. It completes the changes that a failed call or an earlier leader has stored
// only in a record. A barrier must follow.
func (e *catalogEditor) publishSchemaEpochs(ctx context.Context) error {
	if e.hasCurrentSchemaEpochs() {
		return nil
	}
	return e.raiseDirectoryRevision(ctx)
}

func (e *catalogEditor) hasCurrentSchemaEpochs() bool {
	return maps.Equal(e.listSchemaEpochs(), e.mirror.GetDirectory().GetSchemaEpochs())
}

// finishSchemaChanges requires the slot, and precedes a change. A partition is usable before the barrier of its
// creation, so an outdated proxy could otherwise acknowledge rows in a dropped one of the same name.
func (e *catalogEditor) finishSchemaChanges(ctx context.Context) error {
	if err := e.publishSchemaEpochs(ctx); err != nil {
		return err
	}
	return e.finishNameChanges(ctx)
}

// runExpiry advances the expiry clock of each collection with a TTL, until ctx ends.
func (e *catalogEditor) runExpiry(ctx context.Context) {
	// startTimes has, by collection ID, the start of the time that no stored clock includes.
	var startTimes map[uint64]time.Time
	for syncutil.Sleep(ctx, expiryCheckInterval) {
		previous := startTimes
		startTimes = map[uint64]time.Time{}
		for name, collectionID := range e.mirror.GetDirectory().GetCollections() {
			collectionSchema, now := e.mirror.GetCollection(collectionID).GetSchema(), time.Now()
			if collectionSchema.GetTtlSeconds() == 0 || catalog.IsReservedName(name) {
				continue
			}
			startTime, isKnown := previous[collectionID]
			if isKnown && now.Sub(startTime) < schema.GetExpiryInterval(collectionSchema) {
				startTimes[collectionID] = startTime
				continue
			}
			startTimes[collectionID] = now
			if !isKnown {
				continue
			}
			if err := e.advanceExpiry(ctx, collectionID, now.Sub(startTime)); err != nil && ctx.Err() == nil {
				e.scheduler.logger.Debug("cannot advance the expiry", "collection", name, "error", err)
			}
		}
	}
}

func (e *catalogEditor) advanceExpiry(ctx context.Context, collectionID uint64, elapsed time.Duration) error {
	if err := e.mirror.CheckIntact(collectionID); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	revision := e.mirror.GetCollection(collectionID).GetHeader().GetRevision()
	_, err := e.mirror.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		// A later revision can be the result of an ambiguous swap, which has counted elapsed.
		if record.GetSchema().GetTtlSeconds() == 0 || record.GetHeader().GetRevision() != revision {
			return catalog.ErrUnchanged
		}
		schema.AdvanceExpiry(record, time.Now().UnixMilli(), elapsed)
		return nil
	})
	return err
}
