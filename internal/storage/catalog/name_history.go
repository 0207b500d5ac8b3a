package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// maxNameHistoryBytes bounds the name history, which forgets its oldest releases.
const maxNameHistoryBytes = 1 << 20

const (
	// purgedRecordRetention is twice the time for which a log remembers a request, since the nodes' clocks differ.
	purgedRecordRetention = 10 * time.Minute
	// maxPurgedRecordBytes bounds the whole records, which are never evicted.
	maxPurgedRecordBytes = maxNameHistoryBytes / 2
)

// ErrPurgeTooEarly reports that the name history cannot retain another record for the resends of recent writes.
var ErrPurgeTooEarly = fmt.Errorf("a resent write may still need the collection's record, and those of other recent "+
	"purges leave no room for it in %d bytes; purge it %s after its drop", maxPurgedRecordBytes, purgedRecordRetention)

var nameHistoryLocation = location{key: NameHistoryKey, kind: format.KindNameHistory}

// loadNameHistory returns an empty history for an absent or corrupt object. No row depends on it.
func (c *Catalog) loadNameHistory(ctx context.Context) (storedRecord, error) {
	stored, err := c.load(ctx, nameHistoryLocation)
	if IsUnreadable(err) {
		return stored, nil
	}
	return stored, err
}

// StoreNameRelease records that a collection has had name. It precedes the swap of the directory that removes the
// name, and does nothing for a collection without a record.
func (m *Mirror) StoreNameRelease(ctx context.Context, name string, collectionID uint64) error {
	record := m.GetCollection(collectionID)
	if name == "" || record == nil {
		return nil
	}
	stored, err := m.catalog.loadNameHistory(ctx)
	if err != nil {
		return err
	}
	_, err = m.catalog.swap(ctx, nameHistoryLocation, stored, 0, func(next Record) error {
		history := next.(*seguepb.NameHistory)
		for index, release := range history.GetReleases() {
			history.Releases[index] = newNameRelease(release.GetName(), release.GetCollection())
		}
		return addNameRelease(history, newNameRelease(name, record))
	})
	return err
}

// newNameRelease returns the summary of record, or record itself while a resend may look for a write to it.
func newNameRelease(name string, record *seguepb.CollectionRecord) *seguepb.NameRelease {
	if time.Since(GetDropTime(record)) < purgedRecordRetention {
		return &seguepb.NameRelease{Name: name, Collection: record}
	}
	summary := &seguepb.CollectionRecord{Id: record.GetId(), Schema: &seguepb.Schema{}, Attributes: map[string][]byte{}}
	for _, field := range record.GetSchema().GetFields() {
		summary.Schema.Fields = append(summary.Schema.Fields,
			&seguepb.Field{
				Name: field.GetName(), PrimaryKey: field.GetPrimaryKey(), Dynamic: field.GetDynamic(),
				AddedUnixMs: field.GetAddedUnixMs(),
			})
	}
	for attribute, value := range record.GetAttributes() {
		if strings.HasPrefix(attribute, "catalog.") && strings.HasSuffix(attribute, "."+name) {
			summary.Attributes[attribute] = value
		}
	}
	return &seguepb.NameRelease{Name: name, Collection: summary}
}

// isWholeRecord distinguishes a collection's record from its summary, which has no shards.
func isWholeRecord(release *seguepb.NameRelease) bool {
	return len(release.GetCollection().GetShards()) > 0
}

func addNameRelease(history *seguepb.NameHistory, added *seguepb.NameRelease) error {
	others := slices.DeleteFunc(history.GetReleases(), func(release *seguepb.NameRelease) bool {
		return release.GetName() == added.GetName() && release.GetCollection().GetId() == added.GetCollection().GetId()
	})
	releases, sizeBytes := slices.Insert(others, 0, added), 0
	for _, release := range releases {
		if isWholeRecord(release) {
			sizeBytes += proto.Size(release)
		}
	}
	if isWholeRecord(added) && sizeBytes > maxPurgedRecordBytes {
		return ErrPurgeTooEarly
	}
	history.Releases = nil
	for _, release := range releases {
		if !isWholeRecord(release) {
			sizeBytes += proto.Size(release)
		}
		if release == added || isWholeRecord(release) || sizeBytes <= maxNameHistoryBytes {
			history.Releases = append(history.Releases, release)
		}
	}
	return nil
}

// ListNameReleases returns the collections that have lost name by a rename, an alias change or a purge, latest first.
// A collection that no longer has a record is represented by its summary.
func (m *Mirror) ListNameReleases(ctx context.Context, name string) (records []*seguepb.CollectionRecord, err error) {
	stored, err := m.catalog.loadNameHistory(ctx)
	for _, release := range stored.record.(*seguepb.NameHistory).GetReleases() {
		if release.GetName() == name {
			records = append(records, cmp.Or(m.GetCollection(release.GetCollection().GetId()), release.GetCollection()))
		}
	}
	return records, err
}

// ListPredecessors returns the records of the collections that are known to have had name.
func (m *Mirror) ListPredecessors(ctx context.Context, name string) ([]*seguepb.CollectionRecord, error) {
	records, err := m.ListNameReleases(ctx, name)
	for _, dropped := range ListDroppedCollections(m.GetDirectory()) {
		if record := m.GetCollection(dropped.ID); dropped.Name == name && record != nil {
			records = append(records, record)
		}
	}
	return records, err
}

// ReadPurgedCollection returns the record of a collection that was purged soon after its drop, or objstore.ErrNotFound.
func (c *Catalog) ReadPurgedCollection(ctx context.Context, collectionID uint64) (*seguepb.CollectionRecord, error) {
	stored, err := c.loadNameHistory(ctx)
	if err != nil {
		return nil, err
	}
	for _, release := range stored.record.(*seguepb.NameHistory).GetReleases() {
		if record := release.GetCollection(); record.GetId() == collectionID && isWholeRecord(release) {
			return record, nil
		}
	}
	return nil, objstore.ErrNotFound
}
