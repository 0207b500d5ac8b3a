package compaction

import (
	"encoding/json"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// requestKey is the attribute of a collection that holds its request in JSON. It is stored: never change it.
const requestKey = "segue.compaction_request"

// request is the goal of the clients' compact calls. It is stored so that it survives a change of leader.
type request struct {
	// CollectionID differs from the record's if the attribute was copied from a snapshot.
	CollectionID uint64 `json:"collection_id"`
	// Sequences is indexed by log. No segment may keep a row that a chunk below the sequence deleted or replaced.
	Sequences map[uint32]uint64 `json:"sequences"`
	// No segment may keep a row that this revision of the collection's row removal removes.
	RemovalRevision uint64 `json:"removal_revision,omitempty"`
}

// getRequest returns the zero value if the collection has no request.
func getRequest(collection *seguepb.CollectionRecord) (stored request) {
	encoded := collection.GetAttributes()[requestKey]
	if encoded == nil || json.Unmarshal(encoded, &stored) != nil || stored.CollectionID != collection.GetId() {
		return request{}
	}
	return stored
}

// CommitRequest raises the collection's request to sequences, which is indexed by log.
func CommitRequest(collection *seguepb.CollectionRecord, sequences map[uint32]uint64) (err error) {
	previous := getRequest(collection).Sequences
	raised := request{CollectionID: collection.GetId(), Sequences: map[uint32]uint64{}}
	raised.RemovalRevision = collection.GetRowRemoval().GetRevision()
	for log, sequence := range sequences {
		raised.Sequences[log] = max(sequence, previous[log])
	}
	if collection.Attributes == nil {
		collection.Attributes = map[string][]byte{}
	}
	collection.Attributes[requestKey], err = json.Marshal(raised)
	return err
}

// ListRequestedSegments returns the segments that can still hold a row which the collection's request must remove.
func (s Shard) ListRequestedSegments() (segments []*seguepb.Segment) {
	stored := getRequest(s.Collection)
	requestedSequence := stored.Sequences[s.Shard.GetLog()]
	for _, segment := range s.listSegments() {
		if segment.GetRemovalRevision() < stored.RemovalRevision {
			segments = append(segments, segment)
			continue
		}
		appliedSequence := segment.GetDeletesAppliedSequence()
		if appliedSequence >= requestedSequence {
			continue
		}
		isCovering := func(file *seguepb.TombstoneFile) bool { return file.GetEndSequence() > appliedSequence }
		// Another shard has the tombstones of the rows that are out of range.
		if s.isOutOfRange(segment) || slices.ContainsFunc(s.Manifest.GetContents().GetTombstoneFiles(), isCovering) {
			segments = append(segments, segment)
		}
	}
	return segments
}
