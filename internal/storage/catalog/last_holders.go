package catalog

import (
	"cmp"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
)

// maxLastHolderCount bounds lastHolders. A missing entry only causes a new schema revision.
const maxLastHolderCount = 1 << 14

// lastHolders has the collection that last had each name or alias which was removed in this term. The name history
// cannot tell, since a purge adds a collection long after its drop.
type lastHolders struct {
	mutex sync.Mutex
	// revision is that of the last observed directory.
	revision      uint64
	collectionIDs map[string]uint64
}

func findHolder(directory *seguepb.Directory, name string) uint64 {
	return cmp.Or(directory.GetAliases()[name], directory.GetCollections()[name])
}

// observeSwap forgets every holder if it has missed a revision.
func (h *lastHolders) observeSwap(previous, next *seguepb.Directory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previousRevision, nextRevision := previous.GetHeader().GetRevision(), next.GetHeader().GetRevision()
	if h.collectionIDs == nil || h.revision != previousRevision || len(h.collectionIDs) > maxLastHolderCount {
		h.collectionIDs = map[string]uint64{}
	}
	if h.revision = nextRevision; nextRevision != previousRevision+1 {
		clear(h.collectionIDs)
		return
	}
	for _, collectionIDs := range []map[string]uint64{previous.GetCollections(), previous.GetAliases()} {
		for name, collectionID := range collectionIDs {
			if findHolder(next, name) == 0 {
				h.collectionIDs[name] = collectionID
			}
		}
	}
}

// findLastHolder returns the ID of the collection that has name or has had it last, or 0 if that is unknown.
func (m *Mirror) findLastHolder(name string) uint64 {
	collectionID := findHolder(m.GetDirectory(), name)
	m.lastHolders.mutex.Lock()
	defer m.lastHolders.mutex.Unlock()
	return cmp.Or(collectionID, m.lastHolders.collectionIDs[name])
}
