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
}

// getRequestedSequences returns the sequences of the collection's request by log, or nil without a request.
func getRequestedSequences(collection *seguepb.CollectionRecord) map[uint32]uint64 {
	var stored request
	encoded := collection.GetAttributes()[requestKey]
	if encoded == nil || json.Unmarshal(encoded, &stored) != nil || stored.CollectionID != collection.GetId() {
		return nil
	}
	return stored.Sequences
}

// CommitRequest raises the collection's request to sequences, which is indexed by log.
func CommitRequest(collection *seguepb.CollectionRecord, sequences map[uint32]uint64) (err error) {
	previous := getRequestedSequences(collection)
	raised := request{CollectionID: collection.GetId(), Sequences: map[uint32]uint64{}}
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
	requestedSequence := getRequestedSequences(s.Collection)[s.Shard.GetLog()]
	for _, segment := range s.listSegments() {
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
