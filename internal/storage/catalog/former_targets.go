package catalog

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// formerTargetsPrefix precedes a name in the attribute that has the IDs of its earlier collections, latest first.
	formerTargetsPrefix  = "catalog.former_targets."
	maxFormerTargetCount = 8
	// maxFormerTargetNameCount bounds these attributes of one record, since a dropped alias leaves its own behind.
	maxFormerTargetNameCount = 128
)

// ListFormerTargets returns the last collections that had name before that of record.
func ListFormerTargets(record *seguepb.CollectionRecord, name string) (collectionIDs []uint64) {
	for text := range strings.FieldsSeq(string(record.GetAttributes()[formerTargetsPrefix+name])) {
		if collectionID, err := strconv.ParseUint(text, 10, 64); err == nil {
			collectionIDs = append(collectionIDs, collectionID)
		}
	}
	return collectionIDs
}

// setFormerTargets stores the predecessors that are not dropped and the former targets of all, and then the
// predecessors that were dropped last. Each group has at most maxFormerTargetCount.
func setFormerTargets(
	record *seguepb.CollectionRecord, name string, predecessors []*seguepb.CollectionRecord,
) (isChanged bool) {
	var texts []string
	for _, previous := range predecessors {
		collectionIDs := ListFormerTargets(previous, name)
		if GetDropTime(previous).IsZero() {
			collectionIDs = slices.Insert(collectionIDs, 0, previous.GetId())
		}
		for _, collectionID := range collectionIDs {
			if text := strconv.FormatUint(
				collectionID,
				10,
			); collectionID != record.GetId() &&
				!slices.Contains(texts, text) {
				texts = append(texts, text)
			}
		}
	}
	texts = texts[:min(len(texts), maxFormerTargetCount)]
	byDropTime := slices.SortedStableFunc(slices.Values(predecessors), func(left, right *seguepb.CollectionRecord) int {
		return GetDropTime(right).Compare(GetDropTime(left))
	})
	for _, previous := range byDropTime[:min(len(byDropTime), maxFormerTargetCount)] {
		text := strconv.FormatUint(previous.GetId(), 10)
		if !GetDropTime(previous).IsZero() && previous.GetId() != record.GetId() && !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	value := strings.Join(texts, " ")
	if value == "" || value == string(record.GetAttributes()[formerTargetsPrefix+name]) {
		return false
	}
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[formerTargetsPrefix+name] = []byte(value)
	otherAttributes := slices.DeleteFunc(slices.Sorted(maps.Keys(record.Attributes)), func(attribute string) bool {
		return !strings.HasPrefix(attribute, formerTargetsPrefix) || attribute == formerTargetsPrefix+name
	})
	if len(otherAttributes) >= maxFormerTargetNameCount {
		delete(record.Attributes, otherAttributes[0])
	}
	return true
}
