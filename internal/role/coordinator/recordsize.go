package coordinator

import (
	"slices"
	"sync"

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

// runningRestores has the restores that have passed checkAddedRecordSize. They commit without the editor's slot.
type runningRestores struct {
	mutex    sync.Mutex
	restores []*runningRestore
}

type runningRestore struct {
	name      string
	sizeBytes int
}

// addRestore counts record under name until removeRestore is called.
func (r *runningRestores) addRestore(name string, record *seguepb.CollectionRecord) (removeRestore func()) {
	added := &runningRestore{name, measureAssignedRecords(record)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.restores = append(r.restores, added)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.restores = slices.DeleteFunc(r.restores, func(other *runningRestore) bool { return other == added })
	}
}

// sumBytes counts each name once and omits excludedName, because only one collection can get a name.
func (r *runningRestores) sumBytes(excludedName string) (totalBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bytesByName := map[string]int{}
	for _, restore := range r.restores {
		bytesByName[restore.name] = max(bytesByName[restore.name], restore.sizeBytes)
	}
	delete(bytesByName, excludedName)
	for _, sizeBytes := range bytesByName {
		totalBytes += sizeBytes
	}
	return totalBytes
}

// checkAddedRecordSize must precede the creation, restore or undrop of the collection with name and record.
func (e *catalogEditor) checkAddedRecordSize(name string, record *seguepb.CollectionRecord) error {
	restoringBytes := e.restores.sumBytes(name)
	return checkAssignedRecordBytes(e.mirror, restoringBytes, measureAssignedRecords(record), maxAssignedRecordBytes)
}

// checkAlteredRecordSize must precede the swap of a live collection's record for record.
func (e *catalogEditor) checkAlteredRecordSize(record *seguepb.CollectionRecord) error {
	addedBytes := measureAssignedRecords(record) - measureAssignedRecords(e.mirror.GetCollection(record.GetId()))
	return checkAssignedRecordBytes(e.mirror, e.restores.sumBytes(""), addedBytes, maxAlteredRecordBytes)
}

// checkAssignedRecordBytes reads the directory after its caller has read restoringBytes, so it misses no restore that
// ends meanwhile.
func checkAssignedRecordBytes(mirror *catalog.Mirror, restoringBytes, addedBytes, maxBytes int) error {
	if addedBytes <= 0 {
		return nil
	}
	usedBytes := restoringBytes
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
