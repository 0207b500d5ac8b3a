package catalog

import (
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// The schema revision of a name is a revision of the directory since which each collection of that name has had the
// current one's added fields. Its attribute also has the collection's ID and the name's version. So a copy of the
// record or another move of the name invalidates it, also under a leader that does not know the attribute.
const (
	schemaRevisionPrefix = "catalog.schema_revision."
	schemaRevisionFormat = "%d %d %d"
)

// FindSchemaRevision returns the schema revision of name, which the collection of record has.
func FindSchemaRevision(record *seguepb.CollectionRecord, name string) (revision uint64, isFound bool) {
	var collectionID, nameVersion uint64
	text := string(record.GetAttributes()[schemaRevisionPrefix+name])
	_, err := fmt.Sscanf(text, schemaRevisionFormat, &collectionID, &nameVersion, &revision)
	return revision, err == nil && collectionID == record.GetId() && nameVersion == getNameVersion(record, name)
}

// SetSchemaRevision stores the schema revision of name in a record with added fields.
func SetSchemaRevision(record *seguepb.CollectionRecord, name string, revision uint64) {
	record.Attributes[schemaRevisionPrefix+name] = fmt.Appendf(
		nil, schemaRevisionFormat, record.GetId(), getNameVersion(record, name), revision)
}

// FindLastPredecessor returns the record of the collection that has name or has had it last, or nil if that is unknown.
// predecessors is the result of ListPredecessors, which has the purged ones.
func (m *Mirror) FindLastPredecessor(name string, predecessors []*seguepb.CollectionRecord) *seguepb.CollectionRecord {
	collectionID := m.findLastHolder(name)
	for _, predecessor := range predecessors {
		if predecessor.GetId() == collectionID {
			return predecessor
		}
	}
	return m.GetCollection(collectionID)
}

// InheritSchemaRevision follows AddPredecessors, with the result of FindLastPredecessor. record must have its ID. It
// keeps the schema revision if the move adds no further field.
func InheritSchemaRevision(record, previous *seguepb.CollectionRecord, name string) {
	addedNames, previousNames := ListAddedFields(record, name), ListAddedFields(previous, name)
	isNew := func(fieldName string) bool { return !slices.Contains(previousNames, fieldName) }
	revision, isFound := FindSchemaRevision(previous, name)
	if isFound && len(addedNames) > 0 && !slices.ContainsFunc(addedNames, isNew) {
		SetSchemaRevision(record, name, revision)
	}
}
