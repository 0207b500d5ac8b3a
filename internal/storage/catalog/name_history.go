package catalog

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// maxNameHistoryBytes bounds the name history, which forgets its oldest releases.
const maxNameHistoryBytes = 1 << 20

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
		addNameRelease(next.(*seguepb.NameHistory), newNameRelease(name, record))
		return nil
	})
	return err
}

func newNameRelease(name string, record *seguepb.CollectionRecord) *seguepb.NameRelease {
	summary := &seguepb.CollectionRecord{Id: record.GetId(), Schema: &seguepb.Schema{}, Attributes: map[string][]byte{}}
	for _, field := range record.GetSchema().GetFields() {
		summary.Schema.Fields = append(summary.Schema.Fields,
			&seguepb.Field{Name: field.GetName(), PrimaryKey: field.GetPrimaryKey()})
	}
	for attribute, value := range record.GetAttributes() {
		if strings.HasPrefix(attribute, "catalog.") && strings.HasSuffix(attribute, "."+name) {
			summary.Attributes[attribute] = value
		}
	}
	return &seguepb.NameRelease{Name: name, Collection: summary}
}

func addNameRelease(history *seguepb.NameHistory, added *seguepb.NameRelease) {
	releases, sizeBytes := []*seguepb.NameRelease{added}, proto.Size(added)
	for _, release := range history.GetReleases() {
		if release.GetName() == added.GetName() && release.GetCollection().GetId() == added.GetCollection().GetId() {
			continue
		}
		if sizeBytes += proto.Size(release); sizeBytes > maxNameHistoryBytes {
			break
		}
		releases = append(releases, release)
	}
	history.Releases = releases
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
