// Package nodeindex derives the structures that make reads fast from the replicas of one collection on one node:
// merged vector indexes and scalar indexes.
//
// They only locate rows. A view decides which rows are live, so an outdated structure costs time and never changes
// an answer. docs/internals/replicas.md describes them.
package nodeindex

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// Index maintains the structures of one collection. Its methods are safe for concurrent use.
type Index struct {
	uses       *useList
	candidates candidateMeter
	// updateMutex serializes the updates. It is taken before bindMutex.
	updateMutex sync.Mutex
	// bindMutex is held while the segments or the Binding of a loaded replica change.
	bindMutex sync.Mutex
	// urgentCount is the number of unfinished updates for new uses.
	urgentCount atomic.Int32

	// mutex guards replicas and their groupID. No other lock is taken while it is held.
	mutex    sync.Mutex
	replicas []*indexedReplica
}

// New returns the index of a collection without replicas.
func New(collection *seguepb.Schema) *Index { return &Index{uses: newUseList(collection)} }

// indexedReplica is the shard.Indexer of one replica.
type indexedReplica struct {
	index   *Index
	replica *shard.Replica
	// The replicas with one groupID other than 0 share their merged indexes.
	groupID uint64
	// ctx is the context of the background work.
	ctx                                    context.Context
	isUpdateScheduled, isIndexingUnflushed atomic.Bool
	// pool is shard.Config.Pool. isStarting is set from the first view until the end of its load, or with
	// defersOptionalWork until Update.
	pool               *preempt.Pool
	defersOptionalWork bool
	isStarting         atomic.Bool
	// idleTimer calls rebuildIdleGroup.
	idleTimer atomic.Pointer[time.Timer]
}

// NewReplica is shard.NewReplica for a replica of the index. Its background work runs under ctx.
func (x *Index) NewReplica(ctx context.Context, config shard.Config) (*shard.Replica, error) {
	if config.Pool == nil {
		config.Pool = preempt.NewPool(func() int { return runtime.GOMAXPROCS(0) / 2 })
	}
	r := &indexedReplica{index: x, ctx: ctx, pool: config.Pool, defersOptionalWork: config.DefersOptionalWork}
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

// SetGroup makes replica share its merged indexes with the others of groupID, or with none if that is 0. A search
// that reads only a part of a group is right, but scans the codes of all of it.
func (x *Index) SetGroup(replica *shard.Replica, groupID uint64) {
	isChanged := false
	x.mutex.Lock()
	for _, r := range x.replicas {
		if r.replica == replica && r.groupID != groupID {
			r.groupID, isChanged = groupID, true
		}
	}
	x.mutex.Unlock()
	if isChanged {
		x.ScheduleUpdates()
	}
}

func (x *Index) listReplicas() []*indexedReplica {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.replicas)
}

// IndexTable implements shard.Indexer.
func (r *indexedReplica) IndexTable(ctx context.Context, table *filter.Table) error {
	return ignoreExhaustion(buildScalarIndexes(ctx, table, r.index.uses.getNeeds()))
}

// InstallView implements shard.Indexer.
func (r *indexedReplica) InstallView(ctx context.Context, next *shard.View, install func(attachment any) error) error {
	defer r.scheduleIdleRebuild()
	if r.replica.GetEndSequence() > 0 {
		err := r.replaceView(r.index.wrapContext(ctx), next, install)
		r.scheduleUpdate()
		return err
	}
	r.isStarting.Store(true)
	if !r.defersOptionalWork {
		defer r.isStarting.Store(false)
	}
	if err := install(&Binding{index: r.index}); err != nil {
		return err
	}
	// Without merged and scalar indexes, a search costs many times more.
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

// DropStructures releases the memory of all structures, except for views that are in use. An update builds them again.
func (x *Index) DropStructures() {
	x.bindMutex.Lock()
	defer x.bindMutex.Unlock()
	for _, r := range x.listReplicas() {
		if view, isLoaded := r.replica.AcquireView(); isLoaded {
			for index := range view.Parts {
				view.Parts[index].Table.Indexes.Retain(nil)
			}
			r.replica.Attach(x.newBinding(nil, view))
			view.Release()
		}
	}
}

// ObserveClose implements shard.Indexer.
func (r *indexedReplica) ObserveClose() {
	r.index.mutex.Lock()
	r.index.replicas = slices.DeleteFunc(r.index.replicas, func(other *indexedReplica) bool { return other == r })
	r.index.mutex.Unlock()
	r.index.ScheduleUpdates()
}

// group is one acquired view of each loaded replica that shares merged indexes.
type group struct {
	replicas []*indexedReplica
	views    []*shard.View
}

func (r *indexedReplica) listGroup() []*indexedReplica {
	r.index.mutex.Lock()
	defer r.index.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.index.replicas), func(other *indexedReplica) bool {
		return other != r && (r.groupID == 0 || other.groupID != r.groupID)
	})
}

// acquireGroup omits the other replicas that are damaged, so that they fail no load of r.
func (r *indexedReplica) acquireGroup() (g group) {
	for _, member := range r.listGroup() {
		view, isLoaded := member.replica.AcquireView()
		switch {
		case !isLoaded:
		case member != r && view.GetFiles().GetDamage() != nil:
			view.Release()
		default:
			g.replicas, g.views = append(g.replicas, member), append(g.views, view)
		}
	}
	return g
}

func (g group) release() {
	for _, view := range g.views {
		view.Release()
	}
}

// listMerged returns the merged indexes of the group. If its replicas have different ones, those with the most rows.
func (g group) listMerged() (largest []*Merged) {
	maxRowCount := 0
	for _, view := range g.views {
		list, rowCount := GetBinding(view).list, 0
		for _, merged := range list {
			rowCount += merged.Source.RowCount
		}
		if rowCount > maxRowCount {
			largest, maxRowCount = list, rowCount
		}
	}
	return largest
}

func (g group) hasList(list []*Merged) bool {
	return !slices.ContainsFunc(g.views, func(view *shard.View) bool {
		return !slices.Equal(GetBinding(view).list, list)
	})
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
