// Package shard holds the rows of one shard on a query node.
//
// A Replica combines a manifest with the log records after its flush sequence. One goroutine calls
// Apply, another calls LoadManifest, and any number read immutable Views without locks.
// docs/internals/replicas.md describes the structures.
package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/wal"
)

// ErrNotLoaded reports that a replica is closed, or has not loaded a manifest yet.
var ErrNotLoaded = errors.New("replica is not loaded")

// Config describes a replica.
type Config struct {
	CollectionID uint64
	// Schema is the initial one.
	Schema *seguepb.Schema
	Shard  *seguepb.Shard
	Codecs codec.Set
	Files  filecache.Opener
	// SpillCache holds the unflushed rows that the heap cannot. If it is nil, they wait for a flush.
	SpillCache *filecache.Cache
	// OnDamage, which may be nil, runs once if a file changes while the replica has it open. The replica then
	// answers no read, and must be replaced.
	OnDamage func(error)
	// Codebooks is shared by the replicas of a node, so that each codebook is decoded once and a
	// search ranks it once.
	Codebooks *CodebookCache
	Indexer   Indexer
	// Views is shared by the replicas of a node. If it is nil, the replica has its own.
	Views *ViewCache
	// Pool has the goroutines of the first loads of a node's replicas. If it is nil, a first load has one goroutine.
	Pool *preempt.Pool
	// If DefersOptionalWork is set, the first load omits what only makes reads cheaper. The caller then calls
	// PrepareSegments, and updates the Indexer.
	DefersOptionalWork bool
}

// Indexer derives search structures from the rows of a replica.
type Indexer interface {
	// IndexTable prepares a table that no view has yet.
	IndexTable(ctx context.Context, table *filter.Table) error
	// InstallView ends a load. next has the new segments, and is valid during the call. Unless it fails before,
	// InstallView calls install once, which makes those segments current. Each later view has the deletes of next.
	InstallView(ctx context.Context, next *View, install func(attachment any) error) error
	// ObserveAppend receives each view that follows a log record. It must not block or read files.
	ObserveAppend(view *View)
	// ObserveClose follows the replica's last view.
	ObserveClose()
}

// Replica is one shard's rows. Its methods are safe for concurrent use.
type Replica struct {
	config Config
	files  *filecache.Group
	// view is nil before the first load and after Close.
	view atomic.Pointer[View]
	// firstView is closed when view is first set.
	firstView chan struct{}

	sharedUses atomic.Pointer[seguepb.FilterUses]

	// loadMutex serializes LoadManifest. It is taken before mutex.
	loadMutex sync.Mutex
	// mutex guards the fields below and the stores to view.
	mutex    sync.Mutex
	state    *state
	isClosed bool
	// latestDefinition is also that of state, unless state is nil.
	latestDefinition *seguepb.CollectionRecord

	// These are last, so that their stores do not invalidate the cache line of view.
	probedLists, scannedCodes, candidates, refinedRows, exactRows atomic.Int64
}

// NewReplica returns a replica without rows. It serves after the first LoadManifest.
func NewReplica(config Config) (*Replica, error) {
	switch hashRange := config.Shard.GetRange(); {
	case schema.FindPrimaryKey(config.Schema) == nil:
		return nil, errors.New("replica config: Schema has no primary key")
	case hashRange.GetStart() >= hashRange.GetEnd():
		return nil, fmt.Errorf("replica config: hash range [%d, %d) is empty", hashRange.GetStart(), hashRange.GetEnd())
	case config.Files == nil || config.Codebooks == nil || config.Indexer == nil:
		return nil, errors.New("replica config: Files, Codebooks and Indexer must be set")
	case len(config.Codecs.Segments) == 0 || len(config.Codecs.Records) == 0 || len(config.Codecs.Indexes) == 0 || len(config.Codecs.Tombstones) == 0:
		return nil, errors.New("replica config: Codecs must have a codec of each kind")
	}
	if config.Views == nil {
		config.Views = NewViewCache(func() int { return minRetainedBytes })
	}
	r := &Replica{
		config: config, files: filecache.NewGroup(config.Files, config.OnDamage), firstView: make(chan struct{}),
		latestDefinition: &seguepb.CollectionRecord{Schema: config.Schema},
	}
	config.Views.addReplica(r)
	return r, nil
}

// runGuarded must enclose every goroutine's access to the replica's files, since any of them can be unreadable.
func (r *Replica) runGuarded(job func() error) error { return filecache.RunGuarded(job, r.files) }

// Apply makes a batch of log records visible, all at once. It skips the records below
// GetEndSequence, which a manifest or an earlier batch has supplied. The caller must leave no gap
// between that sequence and the batch. After an error the replica is unchanged, or damaged.
func (r *Replica) Apply(batch wal.Batch) error {
	return r.runGuarded(func() error { return r.applyBatch(batch) })
}

func (r *Replica) applyBatch(batch wal.Batch) error {
	view := r.view.Load()
	if view == nil {
		return ErrNotLoaded
	}
	mutations := make([]record.Mutation, len(batch.Entries))
	for index, entry := range batch.Entries {
		if entry.Position.Sequence() < r.GetEndSequence() {
			continue
		}
		var err error
		if mutations[index], err = r.decodeEntry(view.GetSchema(), entry, batch.EndSequence); err != nil {
			return fmt.Errorf(
				"shard %d: log record at sequence %d: %w",
				r.config.Shard.GetId(),
				entry.Position.Sequence(),
				err,
			)
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.state
	if current == nil {
		return ErrNotLoaded
	}
	if batch.EndSequence <= current.endSequence {
		return nil
	}
	padMutations(current.definition.GetSchema(), mutations)
	if err := current.tail.checkCapacity(mutations); err != nil {
		return fmt.Errorf("shard %d: %w", r.config.Shard.GetId(), err)
	}
	if err := current.tail.reserveMutations(mutations); err != nil {
		return fmt.Errorf("shard %d: %w", r.config.Shard.GetId(), err)
	}
	segmentKeys := current.getSegmentKeys(func(keys *column.Column) { appendMutationKeys(keys, mutations) })
	target := mutationTarget{r.config.Shard.GetRange(), current.segments, segmentKeys, current.tail}
	for index, entry := range batch.Entries {
		if sequence := entry.Position.Sequence(); sequence >= current.endSequence {
			target.applyMutation(sequence, mutations[index])
		}
	}
	current.endSequence = batch.EndSequence
	r.publishLocked()
	r.config.Indexer.ObserveAppend(r.view.Load())
	return nil
}

func (r *Replica) decodeEntry(
	collectionSchema *seguepb.Schema, entry wal.Entry, endSequence uint64,
) (record.Mutation, error) {
	recordCodec, err := r.config.Codecs.Records.Find(entry.Version)
	if err != nil {
		return record.Mutation{}, err
	}
	mutation, err := recordCodec.Decode(collectionSchema, entry.Data)
	if err == nil && (mutation.Rows.Len() != entry.RowCount || entry.Position.Sequence() >= endSequence) {
		err = format.NewCorruptError(
			format.KindRecord,
			"%d rows in an entry of %d rows, in a batch that ends at sequence %d",
			mutation.Rows.Len(),
			entry.RowCount,
			endSequence,
		)
	}
	return mutation, err
}

// publishLocked replaces the view with a snapshot of r.state.
func (r *Replica) publishLocked() {
	view := r.state.takeSnapshot(r)
	if previous := r.view.Swap(view); previous != nil {
		close(previous.replaced)
	} else {
		close(r.firstView)
	}
}

// GetFirstViewSignal returns a channel that is closed once Apply may be called. The first load then still builds indexes.
func (r *Replica) GetFirstViewSignal() <-chan struct{} { return r.firstView }

// Attach replaces the attachment of the later views. The Indexer must not let it overlap the installation of a view.
func (r *Replica) Attach(attachment any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state != nil {
		r.state.attachment = attachment
		r.publishLocked()
	}
}

// AcquireView returns the current view, which the caller must release. It returns false before the
// first load and after Close.
func (r *Replica) AcquireView() (*View, bool) {
	for {
		view := r.view.Load()
		if view == nil {
			return nil, false
		}
		// A file set loses its last reference only after its view has been replaced.
		if view.files.tryAcquire() {
			return view, true
		}
	}
}

// GetEndSequence returns the first log sequence that the current view does not reflect, or 0 if
// there is no view. It never decreases before Close.
func (r *Replica) GetEndSequence() uint64 {
	if view := r.view.Load(); view != nil {
		return view.endSequence
	}
	return 0
}

// WaitForSequence returns when GetEndSequence is at least endSequence. Its error is ErrNotLoaded or
// the context's.
func (r *Replica) WaitForSequence(ctx context.Context, endSequence uint64) error {
	for {
		view := r.view.Load()
		if view == nil {
			return ErrNotLoaded
		}
		if view.endSequence >= endSequence {
			return nil
		}
		select {
		case <-view.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetSearchStatistics returns the work of all searches so far. A search of several shards counts
// towards its first.
func (r *Replica) GetSearchStatistics() ivf.Statistics {
	return ivf.Statistics{
		ProbedLists: int(r.probedLists.Load()), ScannedCodes: int(r.scannedCodes.Load()),
		Candidates:  int(r.candidates.Load()),
		RefinedRows: int(r.refinedRows.Load()), ExactRows: int(r.exactRows.Load()),
	}
}

// AddSearchStatistics adds the work of a search to the view's replica.
func (v *View) AddSearchStatistics(work ivf.Statistics) {
	r := v.replica
	r.probedLists.Add(int64(work.ProbedLists))
	r.scannedCodes.Add(int64(work.ScannedCodes))
	r.candidates.Add(int64(work.Candidates))
	r.refinedRows.Add(int64(work.RefinedRows))
	r.exactRows.Add(int64(work.ExactRows))
}

// FillReport sets the shard ID, the serving revision and the row counts of report.
func (r *Replica) FillReport(report *seguepb.ReplicaReport) {
	report.ShardId = r.config.Shard.GetId()
	view := r.view.Load()
	if view == nil {
		return
	}
	report.ServingRevision = view.GetRevision()
	report.LiveRowCount = uint64(view.CountLiveRows())
	report.DeadRowCounts = map[string]uint64{}
	for index, segment := range view.manifest.GetContents().GetSegments() {
		report.DeadRowCounts[segment.GetId()] = uint64(view.Parts[index].deletes.count)
	}
}

// Close drops the rows. The files are unmapped after the last acquired view is released.
func (r *Replica) Close() {
	defer r.config.Indexer.ObserveClose()
	r.config.Views.removeReplica(r)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed, r.state = true, nil
	if view := r.view.Swap(nil); view != nil {
		close(view.replaced)
		view.Release()
	}
}
