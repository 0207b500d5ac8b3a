// Package nodeindex derives the structures that make reads fast from the replicas of one collection on one node:
// merged vector indexes and scalar indexes.
//
// They only locate rows. A view decides which rows are live, so an outdated structure costs time and never changes
// an answer. docs/replicas.md describes them.
package nodeindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// Index maintains the structures of one collection. Its methods are safe for concurrent use.
type Index struct {
	uses *useList
	// updateMutex serializes the updates. It is taken before bindMutex.
	updateMutex sync.Mutex
	// bindMutex is held while the segments or the Binding of a loaded replica change.
	bindMutex sync.Mutex

	// mutex guards replicas. No other lock is taken while it is held.
	mutex    sync.Mutex
	replicas []*indexedReplica
}

// New returns the index of a collection without replicas.
func New(collection *seguepb.Schema) *Index { return &Index{uses: newUseList(collection)} }

// indexedReplica is the shard.Indexer of one replica.
type indexedReplica struct {
	index   *Index
	replica *shard.Replica
	// ctx is the context of the background work.
	ctx                                    context.Context
	isUpdateScheduled, isIndexingUnflushed atomic.Bool
}

// NewReplica is shard.NewReplica for a replica of the index. Its background work runs under ctx.
func (x *Index) NewReplica(ctx context.Context, config shard.Config) (*shard.Replica, error) {
	r := &indexedReplica{index: x, ctx: ctx}
	config.Indexer = r
	var err error
	r.replica, err = shard.NewReplica(config)
	if err != nil {
		return nil, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.replicas = append(x.replicas, r)
	return r.replica, nil
}

func (x *Index) listReplicas() []*indexedReplica {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.replicas)
}

// IndexTable implements shard.Indexer.
func (r *indexedReplica) IndexTable(ctx context.Context, table *filter.Table) error {
	return buildScalarIndexes(ctx, table, r.index.uses.getNeeds())
}

// InstallView implements shard.Indexer.
func (r *indexedReplica) InstallView(ctx context.Context, next *shard.View, install func(attachment any) error) error {
	if r.replica.GetEndSequence() > 0 {
		err := r.replaceView(ctx, next, install)
		r.scheduleUpdate()
		return err
	}
	if err := install(&Binding{index: r.index}); err != nil {
		return err
	}
	// A restarted replica takes its full share of the searches as soon as it serves.
	return r.updateGroup(ctx)
}

// replaceView covers the new segments first, so that no search reads them one by one.
func (r *indexedReplica) replaceView(ctx context.Context, next *shard.View, install func(attachment any) error) error {
	r.index.bindMutex.Lock()
	defer r.index.bindMutex.Unlock()
	current := r.acquireGroup()
	defer current.release()
	position := slices.Index(current.replicas, r)
	if position < 0 {
		return shard.ErrNotLoaded
	}
	nextViews := slices.Clone(current.views)
	nextViews[position] = next
	list, err := adaptList(ctx, current.listMerged(), current.views, nextViews, r.index.uses.getNeeds())
	if err != nil {
		return err
	}
	if err := install(r.index.newBinding(list, next)); err != nil {
		return err
	}
	current.attachList(list, r)
	return nil
}

// ObserveClose implements shard.Indexer.
func (r *indexedReplica) ObserveClose() {
	r.index.mutex.Lock()
	defer r.index.mutex.Unlock()
	r.index.replicas = slices.DeleteFunc(r.index.replicas, func(other *indexedReplica) bool { return other == r })
}

// group is one acquired view of each loaded replica that shares merged indexes.
type group struct {
	replicas []*indexedReplica
	views    []*shard.View
}

func (r *indexedReplica) acquireGroup() (g group) {
	if view, isLoaded := r.replica.AcquireView(); isLoaded {
		g.replicas, g.views = append(g.replicas, r), append(g.views, view)
	}
	return g
}

func (g group) release() {
	for _, view := range g.views {
		view.Release()
	}
}

// listMerged returns a copy of the group's list of merged indexes.
func (g group) listMerged() []*Merged {
	for _, view := range g.views {
		if list := GetBinding(view).list; len(list) > 0 {
			return slices.Clone(list)
		}
	}
	return nil
}

func (g group) hasList(list []*Merged) bool {
	return !slices.ContainsFunc(g.views, func(view *shard.View) bool { return !slices.Equal(GetBinding(view).list, list) })
}

// attachList binds list to the replicas other than skipped. The caller has held bindMutex since acquireGroup.
func (g group) attachList(list []*Merged, skipped *indexedReplica) {
	for index, r := range g.replicas {
		if r != skipped {
			r.replica.Attach(r.index.newBinding(list, g.views[index]))
		}
	}
}

// runGuarded must enclose each access to the files of views.
func runGuarded(views []*shard.View, job func() error) error {
	var files []*filecache.Group
	for _, view := range views {
		files = append(files, view.GetFiles())
	}
	return filecache.RunGuarded(job, files...)
}
