package node

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
)

// ShareCollectionRecords makes a result of EncodeDirective, in place, hold each collection record once instead of
// once for each shard.
func ShareCollectionRecords(encoded *seguepb.NodeDirective) {
	sourceIndexes := map[*seguepb.CollectionRecord]uint32{}
	for index, assignment := range encoded.GetReplicas() {
		record := assignment.GetCollection()
		if sourceIndex, isSent := sourceIndexes[record]; isSent {
			// The assignment can belong to the directives of other nodes.
			encoded.Replicas[index] = &seguepb.ReplicaAssignment{
				CollectionSourceIndex: &sourceIndex,
				ShardId:               assignment.GetShardId(),
				Manifest:              assignment.GetManifest(),
				BaseCollectionId:      assignment.GetBaseCollectionId(),
				FilterUses:            assignment.GetFilterUses(),
				GroupId:               assignment.GetGroupId(),
				IsUnserved:            assignment.GetIsUnserved(),
				IsOverloaded:          assignment.GetIsOverloaded(),
			}
		} else if record != nil {
			sourceIndexes[record] = uint32(index)
		}
	}
}

// restoreCollectionRecords reverses ShareCollectionRecords in place.
func restoreCollectionRecords(assignments []*seguepb.ReplicaAssignment) error {
	for index, assignment := range assignments {
		if assignment.CollectionSourceIndex == nil {
			continue
		}
		sourceIndex := assignment.GetCollectionSourceIndex()
		if int(sourceIndex) >= index || assignments[sourceIndex].GetCollection() == nil {
			return fmt.Errorf("collection_source_index of replica %d is %d, expected an earlier replica with a record",
				index, sourceIndex)
		}
		assignment.Collection, assignment.CollectionSourceIndex = assignments[sourceIndex].GetCollection(), nil
	}
	return nil
}
