package query

import (
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// indexRetryDelay is the time after which the indexes that did not fit into memory are tried again.
const indexRetryDelay = 30 * time.Second

// observeRefusal implements memory.Budget.ObserveRefusal. A load takes precedence over the node indexes, so they are
// dropped for its next attempt. It also takes precedence over the retained views.
func (c *component) observeRefusal(priority memory.Priority, err error) {
	if priority != memory.Optional {
		c.views.ReportShortage()
	}
	if priority != memory.Optional && !c.isDroppingIndexes.Swap(true) {
		go func() {
			defer c.isDroppingIndexes.Store(false)
			for _, index := range c.listIndexes() {
				index.DropStructures()
			}
		}()
	}
	if !c.isIndexRetryScheduled.Swap(true) {
		c.env.Logger.Warn("reads are slower, because indexes do not fit into memory", "error", err)
		go func() {
			if syncutil.Sleep(c.ctx, indexRetryDelay) {
				c.isIndexRetryScheduled.Store(false)
				for _, index := range c.listIndexes() {
					index.ScheduleUpdates()
				}
			}
		}()
	}
}

func (c *component) listIndexes() []*collectionIndex {
	c.directiveMutex.Lock()
	defer c.directiveMutex.Unlock()
	return slices.Collect(maps.Values(c.indexes))
}
