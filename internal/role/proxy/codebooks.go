package proxy

import (
	"context"
	"log/slog"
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
)

// codebookEntry is an active codebook. Until it is loaded, the query nodes rank its centroids.
type codebookEntry struct {
	reference *seguepb.CodebookReference
	loaded    atomic.Pointer[ivf.Codebook]
	cancel    context.CancelFunc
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

// retainActive starts to load the active codebooks of routing and drops all others.
func (c *codebookCache) retainActive(routing *seguepb.Routing) {
	retained := map[string]*codebookEntry{}
	for _, collection := range routing.GetCollections() {
		for _, reference := range collection.GetCollection().GetCodebooks() {
			key := reference.GetFile().GetKey()
			if !reference.GetActive() || retained[key] != nil {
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

// listActive returns the entries of a collection in the routing of the last retainActive.
func (c *codebookCache) listActive(collection *seguepb.CollectionRecord) []*codebookEntry {
	var entries []*codebookEntry
	for _, reference := range collection.GetCodebooks() {
		if reference.GetActive() {
			entries = append(entries, c.entries[reference.GetFile().GetKey()])
		}
	}
	return entries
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
