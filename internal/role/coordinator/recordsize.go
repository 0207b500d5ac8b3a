package coordinator

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// defaultMaxRecordBytes bounds the sum of the live collections' records. A proxy's first directive has all of them, and
// a node refuses a message above 1 GiB. An alteration may reach twice the limit, so that collections at the limit can
// still be indexed and loaded.
const defaultMaxRecordBytes = 128 << 20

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
	added := &runningRestore{name, proto.Size(record)}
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
	return checkRecordBytes(e.mirror, restoringBytes, proto.Size(record), e.scheduler.config.maxRecordBytes)
}

// checkAlteredRecordSize must precede the swap of a live collection's record for record.
func (e *catalogEditor) checkAlteredRecordSize(record *seguepb.CollectionRecord) error {
	addedBytes := proto.Size(record) - proto.Size(e.mirror.GetCollection(record.GetId()))
	return checkRecordBytes(e.mirror, e.restores.sumBytes(""), addedBytes, 2*e.scheduler.config.maxRecordBytes)
}

// checkRecordBytes reads the directory after its caller has read restoringBytes, so it misses no restore that
// ends meanwhile.
func checkRecordBytes(mirror *catalog.Mirror, restoringBytes, addedBytes, maxBytes int) error {
	if addedBytes <= 0 {
		return nil
	}
	usedBytes := restoringBytes
	for name, id := range mirror.GetDirectory().GetCollections() {
		if !catalog.IsReservedName(name) {
			usedBytes += proto.Size(mirror.GetCollection(id))
		}
	}
	if usedBytes+addedBytes > maxBytes {
		return newInvalidError("the request adds %d bytes of collection metadata (schema and properties) "+
			"to the cluster's %d, expected a sum of at most %d; "+
			"shorten defaults and descriptions, or drop collections", addedBytes, usedBytes, maxBytes)
	}
	return nil
}
