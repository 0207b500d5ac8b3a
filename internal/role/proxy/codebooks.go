package proxy

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
)

const (
	maxConcurrentCodebookLoads = 4
	codebookRetryDelay         = time.Second
	// codebookStartTimeout bounds the wait of a starting proxy, so that it also starts with the bucket down.
	codebookStartTimeout = time.Second
	// Searches rank an inactive codebook for inactiveUseTimeout after a node has reported that rows still use it.
	inactiveUseTimeout = time.Second
)

// codebookEntry is a codebook that is or was active. Until it is loaded, the query nodes rank its centroids.
type codebookEntry struct {
	reference *seguepb.CodebookReference
	loaded    atomic.Pointer[ivf.Codebook]
	cancel    context.CancelFunc
	// useEndTime is the time of readClock until which searches rank the codebook although it is not active.
	useEndTime atomic.Int64
}

// codebookCache loads the active codebooks in the background. The router's mutex guards it.
type codebookCache struct {
	files     *filecache.Cache
	logger    *slog.Logger
	loadSlots chan struct{}
	// entries is keyed by object key.
	entries map[string]*codebookEntry
}

func newCodebookCache(files *filecache.Cache, logger *slog.Logger) *codebookCache {
	return &codebookCache{files: files, logger: logger, loadSlots: make(chan struct{}, maxConcurrentCodebookLoads)}
}

// retainActive starts to load the active codebooks of routing, and drops those that routing lacks.
func (c *codebookCache) retainActive(routing *seguepb.Routing) {
	retained := map[string]*codebookEntry{}
	for _, collection := range routing.GetCollections() {
		for _, reference := range collection.GetCollection().GetCodebooks() {
			key := reference.GetFile().GetKey()
			if !reference.GetActive() && c.entries[key] == nil || retained[key] != nil {
				continue
			}
			if retained[key] = c.entries[key]; retained[key] == nil {
				ctx, cancel := context.WithCancel(context.Background())
				retained[key] = &codebookEntry{reference: reference, cancel: cancel}
				go c.loadWithRetries(ctx, retained[key])
			}
		}
	}
	for key, entry := range c.entries {
		if retained[key] == nil {
			entry.cancel()
		}
	}
	c.entries = retained
}

// waitForCodebooks delays the start of a proxy, because every query node would rank the centroids of
// each of its searches until the codebooks are loaded.
func (r *router) waitForCodebooks(ctx context.Context) {
	r.mutex.Lock()
	entries := r.codebooks.entries
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, codebookStartTimeout)
	defer cancel()
	for _, entry := range entries {
		for entry.loaded.Load() == nil && syncutil.Sleep(ctx, 5*time.Millisecond) {
		}
	}
}

// listEntries returns the active or the inactive entries of a collection in the routing of the last retainActive.
func (c *codebookCache) listEntries(collection *seguepb.CollectionRecord, isActive bool) []*codebookEntry {
	var entries []*codebookEntry
	for _, reference := range collection.GetCodebooks() {
		if entry := c.entries[reference.GetFile().GetKey()]; entry != nil && reference.GetActive() == isActive {
			entries = append(entries, entry)
		}
	}
	return entries
}

// findRankable returns the loaded codebook if it can rank the vectors of search, or nil.
func (e *codebookEntry) findRankable(search *seguepb.Search, dimension int) *ivf.Codebook {
	loaded := e.loaded.Load()
	if loaded == nil || e.reference.GetFieldId() != search.FieldId || loaded.Metric() != search.Metric ||
		loaded.Dimension() != dimension {
		return nil
	}
	return loaded
}

// listUsedInactive returns the inactive codebooks that the nodes need for search, during a reassignment.
func (r *route) listUsedInactive(search *seguepb.Search, dimension int) (used []*ivf.Codebook) {
	for _, entry := range r.inactiveCodebooks {
		if loaded := entry.findRankable(
			search,
			dimension,
		); loaded != nil &&
			int64(readClock()) < entry.useEndTime.Load() {
			used = append(used, loaded)
		}
	}
	return used
}

// recordCodebookUses reads every answer, since the shards finish a reassignment at different times.
func (r *route) recordCodebookUses(calls []*call) {
	for _, entry := range r.inactiveCodebooks {
		loaded := entry.loaded.Load()
		if loaded != nil && slices.ContainsFunc(calls, func(c *call) bool {
			return c.state == callAccepted && c.getResponse().GetOtherCodebookFingerprint() == loaded.Fingerprint()
		}) {
			entry.useEndTime.Store(int64(readClock() + inactiveUseTimeout))
		}
	}
}

func (c *codebookCache) loadWithRetries(ctx context.Context, entry *codebookEntry) {
	for delay := codebookRetryDelay; ; delay = min(2*delay, time.Minute) {
		err := c.loadEntry(ctx, entry)
		if err == nil || ctx.Err() != nil {
			return
		}
		c.logger.Warn("cannot load a codebook", "key", entry.reference.GetFile().GetKey(), "error", err)
		if !syncutil.Sleep(ctx, delay) {
			return
		}
	}
}

func (c *codebookCache) loadEntry(ctx context.Context, entry *codebookEntry) error {
	select {
	case c.loadSlots <- struct{}{}:
		defer func() { <-c.loadSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	files := filecache.NewGroup(c.files, nil)
	file, err := files.Open(ctx, entry.reference.GetFile(), nil)
	if err != nil {
		return err
	}
	defer file.Close()
	var decoded *rabitq.Codebook
	err = filecache.RunGuarded(func() (err error) {
		decoded, err = codebook.Decode(file.Data)
		return err
	}, files)
	if err == nil {
		entry.loaded.Store(ivf.NewCodebook(decoded))
	}
	return err
}
