package catalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// The SDKs cache a schema by name. When a name or alias passes to a collection, these attributes of its record list,
// between spaces, the fields that such a cache has wrong. Each prefix precedes that name.
const (
	previousKeysPrefix = "catalog.previous_keys."
	addedFieldsPrefix  = "catalog.added_fields."
	// earlyFieldsPrefix is that of the fields that were added before the collection took the name. No cache lacks them.
	earlyFieldsPrefix = "catalog.early_fields."
	// nameVersionPrefix is that of a counter, which a name has only with added fields.
	nameVersionPrefix = "catalog.name_version."
	// maxListedFieldCount bounds each list, which a successor inherits.
	maxListedFieldCount = 64
)

// ListPreviousKeys returns the other names that the primary key had in the earlier collections of name.
func ListPreviousKeys(record *seguepb.CollectionRecord, name string) []string {
	return strings.Fields(string(record.GetAttributes()[previousKeysPrefix+name]))
}

// ListAddedFields returns the fields that a write may omit, and that an earlier collection of name lacked.
func ListAddedFields(record *seguepb.CollectionRecord, name string) []string {
	return strings.Fields(string(record.GetAttributes()[addedFieldsPrefix+name]))
}

// getNameVersion returns a number that increases whenever name passes to the collection of record with added fields.
func getNameVersion(record *seguepb.CollectionRecord, name string) uint64 {
	version, _ := strconv.ParseUint(string(record.GetAttributes()[nameVersionPrefix+name]), 10, 64)
	return version
}

// IsAttributeOfOtherName reports whether attribute describes the earlier collections of a name other than name.
func IsAttributeOfOtherName(attribute, name string) bool {
	for _, prefix := range []string{
		previousKeysPrefix, addedFieldsPrefix, earlyFieldsPrefix, nameVersionPrefix, formerTargetsPrefix,
		schemaRevisionPrefix,
	} {
		if describedName, hasPrefix := strings.CutPrefix(attribute, prefix); hasPrefix {
			return describedName != name
		}
	}
	return false
}

// AddPredecessors stores in record that it takes name after predecessors. It returns ErrUnchanged if that adds nothing.
func AddPredecessors(record *seguepb.CollectionRecord, name string, predecessors []*seguepb.CollectionRecord) error {
	var keyNames, addedNames []string
	for _, previous := range predecessors {
		keyNames = append(keyNames, schema.FindPrimaryKey(previous.GetSchema()).GetName())
		keyNames = append(keyNames, ListPreviousKeys(previous, name)...)
		inheritedNames := ListAddedFields(previous, name)
		discardableNames := listDiscardableFields(previous)
		earlyNames := strings.Fields(string(previous.GetAttributes()[earlyFieldsPrefix+name]))
		for _, field := range record.GetSchema().GetFields() {
			// RecordAddedField has listed a field only for the names that previous had at that time.
			previousField := schema.FindFieldByName(previous.GetSchema(), field.GetName())
			isAdded := previousField == nil || slices.Contains(inheritedNames, field.GetName()) ||
				slices.Contains(discardableNames, field.GetName()) &&
					!slices.Contains(earlyNames, field.GetName())
			if isAdded && !schema.IsHidden(field) &&
				(field.GetNullable() || field.DefaultValue != nil || field.GetDynamic()) {
				addedNames = append(addedNames, field.GetName())
			}
		}
	}
	keyName := schema.FindPrimaryKey(record.GetSchema()).GetName()
	keyNames = slices.DeleteFunc(keyNames, func(previousName string) bool { return previousName == keyName })
	hasNewKey := extendFieldList(record, previousKeysPrefix+name, keyNames)
	extendFieldList(record, addedFieldsPrefix+name, addedNames)
	hasAddedFields := len(ListAddedFields(record, name)) > 0
	if hasAddedFields {
		record.Attributes[nameVersionPrefix+name] = strconv.AppendUint(nil, getNameVersion(record, name)+1, 10)
	}
	hasNewTarget := setFormerTargets(record, name, predecessors)
	hasNewEarlyField := extendFieldList(record, earlyFieldsPrefix+name, listDiscardableFields(record))
	if !hasNewKey && !hasAddedFields && !hasNewTarget && !hasNewEarlyField {
		return ErrUnchanged
	}
	return nil
}

// listDiscardableFields returns the added fields, whose values an SDK with an earlier schema discards. With a dynamic
// field it discards none.
func listDiscardableFields(record *seguepb.CollectionRecord) (names []string) {
	if schema.FindDynamicField(record.GetSchema()) != nil {
		return nil
	}
	for _, field := range record.GetSchema().GetFields() {
		if schema.IsAdded(field) && !schema.IsHidden(field) {
			names = append(names, field.GetName())
		}
	}
	return names
}

// RecordAddedField stores that a cached schema of each of names can lack an added field. With a dynamic field, an SDK
// sends the values of unknown fields as keys, so they are never discarded.
func RecordAddedField(record *seguepb.CollectionRecord, names []string, fieldName string) {
	if schema.FindDynamicField(record.GetSchema()) != nil {
		return
	}
	for _, name := range names {
		extendFieldList(record, addedFieldsPrefix+name, []string{fieldName})
		record.Attributes[nameVersionPrefix+name] = strconv.AppendUint(nil, getNameVersion(record, name)+1, 10)
	}
}

func extendFieldList(record *seguepb.CollectionRecord, attribute string, fieldNames []string) (isChanged bool) {
	stored := string(record.GetAttributes()[attribute])
	fieldNames = slices.Compact(slices.Sorted(slices.Values(append(fieldNames, strings.Fields(stored)...))))
	extended := strings.Join(fieldNames[:min(len(fieldNames), maxListedFieldCount)], " ")
	if extended == stored {
		return false
	}
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[attribute] = []byte(extended)
	return true
}
