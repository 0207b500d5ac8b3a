package proxy

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

// The settings of a collection are its schema, attributes and replica count. The leader swaps the directory after
// each change of them, so routing that is as new as the proxy's names has current settings. With older routing, the
// proxy reads the record from the bucket or the leader.

// settingsTimeout bounds the wait for routing or for the record.
const settingsTimeout = 2 * time.Second

// storedSettings is a record whose read began after the proxy had the names of directory.
type storedSettings struct {
	record    *seguepb.CollectionRecord
	directory *seguepb.RecordHeader
}

// hasSettingsOf reports whether the route's settings include every change that precedes the names of table.
func (r *route) hasSettingsOf(table *routingTable) bool {
	return !wal.IsNewerDirectory(table.names.GetHeader(), r.settingsDirectory)
}

// waitForSettings returns a table in which name has the same collection as in required, with settings that are as
// new as the names of required. It returns ErrStaleName if the name moves meanwhile.
func (r *router) waitForSettings(ctx context.Context, required *routingTable, name string) (*routingTable, error) {
	collectionID := required.byName[name].GetCollection().GetId()
	if required.byID[collectionID].hasSettingsOf(required) {
		return required, nil
	}
	directory := required.names.GetHeader()
	key := fmt.Sprint(collectionID, directory.GetEpoch(), directory.GetRevision())
	results := r.settingsReads.DoChan(key, func() (any, error) { return nil, r.readSettings(collectionID, directory) })
	readError, timeout := context.DeadlineExceeded, time.After(settingsTimeout)
	for {
		table := r.table.Load()
		if table.byName[name].GetCollection().GetId() != collectionID {
			return nil, milvusapi.NewError(milvusapi.ErrStaleName, "%q", name)
		}
		if table.byID[collectionID].hasSettingsOf(required) {
			return table, nil
		}
		select {
		case <-table.replaced:
		case result := <-results:
			// After a failed read, the routing can still arrive.
			readError = result.Err
		case <-timeout:
			return nil, milvusapi.NewError(milvusapi.ErrUnavailable,
				"the proxy has neither current routing nor the record of collection %q: %v", name, readError)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *router) readSettings(collectionID uint64, directory *seguepb.RecordHeader) error {
	ctx, cancel := context.WithTimeout(context.Background(), settingsTimeout)
	defer cancel()
	record, err := r.fetchRecord(ctx, collectionID, directory)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if wal.IsNewerDirectory(directory, r.getSettingsDirectoryLocked(collectionID)) {
		r.settings[collectionID] = storedSettings{record, directory}
		r.installTableLocked(r.table.Load().names)
	}
	return nil
}

// fetchRecord returns a record with every change that precedes directory, from the bucket or the leader, whichever
// has it first. A leader that has lost the response to its swap of directory sends no routing until the bucket returns.
func (r *router) fetchRecord(
	ctx context.Context, collectionID uint64, directory *seguepb.RecordHeader,
) (*seguepb.CollectionRecord, error) {
	if r.getLeaderRecord == nil {
		return r.readRecord(ctx, collectionID)
	}
	readContext, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	leaderRecords := make(chan *seguepb.CollectionRecord, 1)
	go func() {
		defer close(leaderRecords)
		// A leader has stored a record before the swap that publishes it, and a later leader has read it since.
		record, err := r.getLeaderRecord(readContext, collectionID)
		if err == nil && record.GetHeader().GetEpoch() >= directory.GetEpoch() {
			leaderRecords <- record
			cancelRead()
		}
	}()
	record, err := r.readRecord(readContext, collectionID)
	if err != nil {
		if record, isFound := <-leaderRecords; isFound {
			return record, nil
		}
	}
	return record, err
}

// getSettingsDirectoryLocked returns the newest directory whose preceding changes a collection's settings include.
func (r *router) getSettingsDirectoryLocked(collectionID uint64) *seguepb.RecordHeader {
	if stored, found := r.settings[collectionID]; found {
		return stored.directory
	}
	return r.receivedDirectory
}

// mergeSettings returns routed with the settings of stored, if that is newer. The shards stay, because the routes
// are parallel to them.
func mergeSettings(routed, stored *seguepb.CollectionRecord) *seguepb.CollectionRecord {
	if !wal.IsNewerDirectory(stored.GetHeader(), routed.GetHeader()) {
		return routed
	}
	merged := proto.CloneOf(routed)
	merged.Header, merged.Schema, merged.Attributes = stored.GetHeader(), stored.GetSchema(), stored.GetAttributes()
	merged.ReplicaCount, merged.RowRemoval = stored.GetReplicaCount(), stored.GetRowRemoval()
	return merged
}

// hasSameSettings compares what a request that uses name can depend on.
func hasSameSettings(left, right *seguepb.CollectionRecord, name string) bool {
	selectAttributes := func(record *seguepb.CollectionRecord) map[string][]byte {
		attributes := maps.Clone(record.GetAttributes())
		maps.DeleteFunc(attributes, func(attribute string, _ []byte) bool {
			return catalog.IsAttributeOfOtherName(attribute, name)
		})
		return attributes
	}
	// A further partition leaves the epoch as it is.
	isEqual := func(left, right *seguepb.Field) bool { return proto.Equal(left, right) }
	return left == right || left.GetSchema().GetEpoch() == right.GetSchema().GetEpoch() &&
		slices.EqualFunc(left.GetSchema().GetFields(), right.GetSchema().GetFields(), isEqual) &&
		maps.EqualFunc(selectAttributes(left), selectAttributes(right), bytes.Equal)
}
