package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// A dropped collection stays in Directory.Collections under a reserved name until it is purged, so that
// every coordinator flushes and converts it. No client can create a name with this prefix.
const reservedNamePrefix = "~dropped/"

// The attributes of a collection's record that concern its drop. At most one of them is present.
const (
	dropTimeAttribute   = "catalog.dropped_unix_ms"
	undropMarkAttribute = "catalog.undropped"
)

// DroppedCollection is a directory entry with a reserved name.
type DroppedCollection struct {
	ID uint64
	// Name is the name before the drop, or empty for a collection that the directory had lost.
	Name string
}

// FormatReservedName returns the directory's name for a dropped collection. name is empty if it is unknown.
func FormatReservedName(collectionID uint64, name string) string {
	return reservedNamePrefix + strconv.FormatUint(collectionID, 10) + "/" + name
}

// IsReservedName reports whether name belongs to a dropped collection.
func IsReservedName(name string) bool { return strings.HasPrefix(name, reservedNamePrefix) }

// ListDroppedCollections returns the collections that have a reserved name, in ID order.
func ListDroppedCollections(directory *seguepb.Directory) []DroppedCollection {
	var dropped []DroppedCollection
	for reservedName, collectionID := range directory.GetCollections() {
		if suffix, isReserved := strings.CutPrefix(reservedName, reservedNamePrefix); isReserved {
			_, name, _ := strings.Cut(suffix, "/")
			dropped = append(dropped, DroppedCollection{ID: collectionID, Name: name})
		}
	}
	slices.SortFunc(dropped, func(left, right DroppedCollection) int { return cmp.Compare(left.ID, right.ID) })
	return dropped
}

// GetDropTime returns the time of a collection's drop, or the zero time if its record has none.
func GetDropTime(record *seguepb.CollectionRecord) time.Time {
	unixMs, err := strconv.ParseInt(string(record.GetAttributes()[dropTimeAttribute]), 10, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(unixMs)
}

// SetDropTime stores the time of a drop in record, and removes its undrop mark.
func SetDropTime(record *seguepb.CollectionRecord, dropTime time.Time) {
	setDropAttribute(record, dropTimeAttribute, strconv.FormatInt(dropTime.UnixMilli(), 10))
}

// HasUndropMark reports whether an undrop has followed the collection's last drop. Such a collection must not
// be deleted, even if Directory.DroppedCollectionIds lists it: that directory may be an old copy.
func HasUndropMark(record *seguepb.CollectionRecord) bool {
	return len(record.GetAttributes()[undropMarkAttribute]) > 0
}

// SetUndropMark marks record as undropped, and removes its drop time.
func SetUndropMark(record *seguepb.CollectionRecord) {
	setDropAttribute(record, undropMarkAttribute, "true")
}

// ClearDropAttributes removes the drop time and the undrop mark from record.
func ClearDropAttributes(record *seguepb.CollectionRecord) {
	delete(record.Attributes, dropTimeAttribute)
	delete(record.Attributes, undropMarkAttribute)
}

func setDropAttribute(record *seguepb.CollectionRecord, name, value string) {
	ClearDropAttributes(record)
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[name] = []byte(value)
}
