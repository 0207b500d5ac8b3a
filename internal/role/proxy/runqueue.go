package proxy

import (
	"runtime"
	"sync"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// searchesPerRunner is the work that is worth the wakeup of a thread.
const searchesPerRunner = 16

// runQueue continues the inline searches whose turn or timer has come, in that order. One goroutine continues many, so a
// saturated proxy needs no goroutine, context or timer for each (journal/search/request-cost.md).
type runQueue struct {
	mutex       sync.Mutex
	searches    []*read
	runnerCount int
}

// addSearch does not block, and passes the ownership of r.
func (q *runQueue) addSearch(r *read) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.searches = append(q.searches, r)
	if len(q.searches) > q.runnerCount*searchesPerRunner && q.runnerCount < runtime.GOMAXPROCS(0) {
		q.runnerCount++
		go q.runSearches()
	}
}

func (q *runQueue) runSearches() {
	syncutil.GrowStack()
	var storage [searchesPerRunner]*read
	for count := q.takeSearches(storage[:]); count > 0; count = q.takeSearches(storage[:]) {
		continueSearches(storage[:count])
	}
}

// takeSearches fills a prefix of searches, and returns its length. The runner must end if that is 0.
func (q *runQueue) takeSearches(searches []*read) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(searches, q.searches)
	clear(q.searches[:count])
	if q.searches = q.searches[count:]; count == 0 {
		q.runnerCount--
	}
	return count
}

// continueSearches does not block. The answers for one client connection share a packet.
func continueSearches(searches []*read) {
	var storage [maxHeldReads]milvusapi.SearchCaller
	callers := storage[:0]
	for _, search := range searches {
		if caller := search.continueInline(); caller != nil {
			callers = append(callers, caller)
		}
	}
	for _, caller := range callers {
		caller.Flush()
	}
}
