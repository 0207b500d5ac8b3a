package schema

import (
	"cmp"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// RemovalRule selects the rows that a RowRemoval removes by the value of one hidden field.
type RemovalRule struct {
	FieldID   uint32
	IsRemoved func(value int64) bool
}

// ListRemovalRules returns the rules of record that can remove a row which those of previous keep. previous may be nil.
func ListRemovalRules(record, previous *seguepb.CollectionRecord) (rules []RemovalRule) {
	schema := record.GetSchema()
	if countDroppedPartitions(schema) > countDroppedPartitions(previous.GetSchema()) {
		compareID := func(partition *seguepb.Partition, id int64) int { return cmp.Compare(int64(partition.GetId()), id) }
		rules = append(rules, RemovalRule{FindHiddenField(schema, PartitionField).GetId(), func(id int64) bool {
			// A higher ID is of a partition that a later record has.
			if id == 0 || id > int64(schema.GetLastPartitionId()) {
				return false
			}
			_, isLive := slices.BinarySearchFunc(schema.GetPartitions(), id, compareID)
			return !isLive
		}})
	}
	if cutoff := record.GetRowRemoval().GetCutoffUnixMs(); cutoff > previous.GetRowRemoval().GetCutoffUnixMs() {
		isExpired := func(writeTime int64) bool { return writeTime < cutoff }
		rules = append(rules, RemovalRule{FindHiddenField(schema, WriteTimeField).GetId(), isExpired})
	}
	return rules
}

func countDroppedPartitions(schema *seguepb.Schema) int {
	return int(schema.GetLastPartitionId()) - len(schema.GetPartitions())
}
