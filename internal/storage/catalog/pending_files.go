package catalog

import (
	"maps"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
)

// pendingFiles has, by record, the files that the swaps with an unknown outcome reference.
type pendingFiles struct {
	mutex    sync.Mutex
	byRecord map[pendingRecordID]pendingReferences
}

// pendingRecordID has the epoch, because the mirrors of several terms can share a Catalog.
type pendingRecordID struct {
	at    location
	epoch uint64
}

// pendingReferences is obsolete once the mirror has a version with another ETag than the one that the swaps replace.
type pendingReferences struct {
	etag       string
	references map[string]Reference
}

func (p *pendingFiles) addSwap(id pendingRecordID, etag string, next Record) {
	var records CollectionRecords
	switch record := next.(type) {
	case *seguepb.Manifest:
		records.Manifests = map[uint32]*seguepb.Manifest{id.at.shardID: record}
	case *seguepb.CollectionRecord:
		records.Collection = record
	default:
		// The directory takes its references from the collection records.
		return
	}
	references := records.IndexReferences()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byRecord == nil {
		p.byRecord = map[pendingRecordID]pendingReferences{}
	}
	if earlier := p.byRecord[id]; earlier.etag == etag {
		maps.Copy(references, earlier.references)
	}
	p.byRecord[id] = pendingReferences{etag, references}
}

// IndexPendingReferences returns, by key, the files that a collection's records reference if their unresolved swaps are
// applied. A later GetCollectionRecords has the result of every other swap that has returned. It sends no request.
func (m *Mirror) IndexPendingReferences(collectionID uint64) map[string]Reference {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	files := &m.catalog.pendingFiles
	files.mutex.Lock()
	defer files.mutex.Unlock()
	references := map[string]Reference{}
	for at, entry := range m.entries[collectionID] {
		stored, pending := entry.stored.Load(), files.byRecord[pendingRecordID{at, m.epoch}]
		if stored == nil || stored.etag == pending.etag {
			maps.Copy(references, pending.references)
		}
	}
	return references
}
