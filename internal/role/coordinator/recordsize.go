package coordinator

import (
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A directive for a node of an earlier release repeats a collection's record for each shard, and that node refuses a
// message above 1 GiB. These limits bound that product, summed over the live collections, so that a rollback works.
// The remainder is for splits, manifests and filter uses.
const (
	maxAssignedRecordBytes = 128 << 20
	// maxAlteredRecordBytes is higher, so that collections at the first limit can still be indexed and loaded.
	maxAlteredRecordBytes = 2 * maxAssignedRecordBytes
)

func measureAssignedRecords(record *seguepb.CollectionRecord) int {
	return proto.Size(record) * len(record.GetShards())
}

// checkAddedRecordSize must precede the creation, restore or undrop of the collection with record.
func checkAddedRecordSize(mirror *catalog.Mirror, record *seguepb.CollectionRecord) error {
	return checkAssignedRecordBytes(mirror, measureAssignedRecords(record), maxAssignedRecordBytes)
}

// checkAlteredRecordSize must precede the swap of a live collection's record for record.
func checkAlteredRecordSize(mirror *catalog.Mirror, record *seguepb.CollectionRecord) error {
	addedBytes := measureAssignedRecords(record) - measureAssignedRecords(mirror.GetCollection(record.GetId()))
	return checkAssignedRecordBytes(mirror, addedBytes, maxAlteredRecordBytes)
}

func checkAssignedRecordBytes(mirror *catalog.Mirror, addedBytes, maxBytes int) error {
	if addedBytes <= 0 {
		return nil
	}
	usedBytes := 0
	for name, id := range mirror.GetDirectory().GetCollections() {
		if !catalog.IsReservedName(name) {
			usedBytes += measureAssignedRecords(mirror.GetCollection(id))
		}
	}
	if usedBytes+addedBytes > maxBytes {
		return newInvalidError("the request adds %d bytes of collection metadata (schema and properties, "+
			"once per shard) to the cluster's %d, expected a sum of at most %d; "+
			"use fewer shards, shorten defaults and descriptions, or drop collections", addedBytes, usedBytes, maxBytes)
	}
	return nil
}
