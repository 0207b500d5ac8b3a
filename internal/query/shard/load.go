package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// maxReplayRounds bounds the replays that run without the replica's mutex. A load needs more only
// if Apply is never idle, and then the last replay blocks Apply.
const maxReplayRounds = 8

// maxUnspilledReplayBytes bounds the spilled rows that a load returns to the heap.
const maxUnspilledReplayBytes = 16 << 20

// segmentRowBytes is the memory of a segment's row in its deletes and its vector indexes.
const segmentRowBytes = 5

// EstimateLoadBytes returns the heap that a first load of the current rows retains. It omits the build of a term
// index, which further rows do not enlarge.
func (r *Replica) EstimateLoadBytes() (retainedBytes int64) {
	const lengthSumBytes = 8
	view := r.view.Load()
	if view == nil {
		return 0
	}
	rowBytes := int64(segmentRowBytes + keyindex.SetRowBytes)
	for _, terms := range view.GetUnflushedPart().Terms {
		if terms != nil {
			rowBytes += lengthSumBytes
		}
	}
	for index := range view.Parts {
		retainedBytes += int64(view.Parts[index].RowCount) * rowBytes
	}
	return retainedBytes
}

// LoadManifest replaces the replica's segments with those of manifest, and indexes the unflushed
// rows with the active codebooks of collection. Call it when either record changes; a record older
// than the loaded one is ignored. Neither may be modified afterwards.
//
// Reads and Apply continue during the load. If the flush sequence is above GetEndSequence, the end
// sequence advances to it. After an error the replica is unchanged, or has all of manifest. A file that this binary cannot
// read gives format.ErrUnsupportedVersion or format.ErrCorrupt, and a load beyond the budget of ctx memory.ErrExhausted.
func (r *Replica) LoadManifest(
	ctx context.Context,
	collection *seguepb.CollectionRecord,
	manifest *seguepb.Manifest,
) error {
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	if err := r.ApplyDefinition(collection); err != nil {
		return fmt.Errorf("shard %d: %w", r.config.Shard.GetId(), err)
	}
	l := &loader{Replica: r, next: &state{version: version{collection: collection, manifest: manifest}}}
	l.next.residentColumns = new(atomic.Pointer[residentColumns])
	r.mutex.Lock()
	l.previous, l.next.definition = r.state, r.latestDefinition
	l.start, _ = r.AcquireView()
	r.mutex.Unlock()
	if l.start != nil {
		defer l.start.Release()
		if collection.GetHeader().GetRevision() < l.start.collection.GetHeader().GetRevision() {
			l.next.collection = l.start.collection
		}
		if manifest.GetHeader().GetRevision() < l.start.GetRevision() {
			l.next.manifest = l.start.manifest
		}
	}
	err := r.runGuarded(func() error { return l.load(ctx) })
	if err == nil {
		return nil
	}
	if l.next.files != nil && !l.isSwapped {
		l.next.files.release()
	}
	return fmt.Errorf(
		"shard %d: load manifest revision %d: %w",
		r.config.Shard.GetId(),
		l.next.manifest.GetHeader().GetRevision(),
		err,
	)
}

// loader builds the next state beside the current one.
type loader struct {
	*Replica
	// previous and start are nil in the first load. Apply keeps changing previous; start is its
	// snapshot from the beginning of the load.
	previous *state
	start    *View
	next     *state

	codebooks map[uint64]*ivf.Codebook
	// privateSegments and privateTail are the parts of next that previous does not share. Apply does
	// not reach them until the swap, so the loader replays the log on them. privateSegments is parallel to
	// next.segments, and has zero entries for the shared ones.
	privateSegments []liveSegment
	privateTail     *tail
	// replayedCount is the number of history steps of previous that have been replayed or skipped.
	replayedCount int
	isSwapped     bool
}

func (l *loader) getSchema() *seguepb.Schema { return l.next.definition.GetSchema() }

func (l *loader) getFlushSequence() uint64 { return l.next.manifest.GetContents().GetFlushSequence() }

// wrapContext leaves most processors to searches, unless this is the first load. While every processor is busy, the Go
// runtime polls the network only each 10 ms, and all replicas of a shard load a later manifest at the same time.
func (l *loader) wrapContext(ctx context.Context) context.Context {
	if l.previous == nil {
		return preempt.WithPool(ctx, l.config.Pool)
	}
	return preempt.WithConcurrency(ctx, runtime.GOMAXPROCS(0)/4)
}

// countOpenSlots returns how many files are opened at a time. Half of them may wait for the disk or the store.
func (l *loader) countOpenSlots(ctx context.Context) int {
	if pool := preempt.GetPool(l.wrapContext(ctx)); pool != nil {
		return 2 * max(pool.GetLimit(), 1)
	}
	return 2
}

func (l *loader) load(ctx context.Context) error {
	var previousFiles *fileSet
	if l.start == nil {
		ctx = l.wrapContext(ctx)
	} else {
		previousFiles = l.start.files
		if loaded := l.start.manifest.GetContents().GetFlushSequence(); l.getFlushSequence() < loaded {
			return format.NewCorruptError(
				format.KindManifest,
				"the flush sequence decreased from %d to %d",
				loaded,
				l.getFlushSequence(),
			)
		}
	}
	codebooks, err := l.listCodebooks()
	if err != nil {
		return err
	}
	references, err := l.listFiles(codebooks)
	if err != nil {
		return err
	}
	openContext := filecache.AllowDeferredVerification(ctx)
	l.next.files, err = openFileSet(openContext, l.files, references, previousFiles, l.countOpenSlots(ctx))
	if err != nil {
		return err
	}
	if err := l.decodeCodebooks(codebooks); err != nil {
		return err
	}
	if err := l.loadSegments(ctx); err != nil {
		return err
	}
	if err := l.indexKeys(ctx); err != nil {
		return err
	}
	l.prepareTail()
	l.next.files.retainTail(l.next.tail)
	if err := l.replayLog(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	next := l.next.takeSnapshot(l.Replica)
	l.mutex.Unlock()
	return l.config.Indexer.InstallView(ctx, next, func(attachment any) error {
		l.next.attachment = attachment
		return l.replayAndSwap(ctx)
	})
}

// listCodebooks returns the active codebooks and those that the segments use.
func (l *loader) listCodebooks() (map[uint64]*seguepb.CodebookReference, error) {
	known, needed := map[uint64]*seguepb.CodebookReference{}, map[uint64]*seguepb.CodebookReference{}
	if l.previous != nil {
		// The collection record can drop a codebook before the manifest that retires it arrives here.
		maps.Copy(known, l.previous.codebookReferences)
	}
	for _, reference := range l.next.collection.GetCodebooks() {
		if known[reference.GetId()] = reference; reference.GetActive() {
			needed[reference.GetId()] = reference
		}
	}
	for _, segment := range l.next.manifest.GetContents().GetSegments() {
		for _, index := range segment.GetIndexes() {
			reference := known[index.GetCodebookId()]
			if reference == nil || reference.GetFieldId() != index.GetFieldId() {
				return nil, fmt.Errorf(
					"segment %s: collection revision %d has no codebook %d for field %d",
					segment.GetId(),
					l.next.collection.GetHeader().GetRevision(),
					index.GetCodebookId(),
					index.GetFieldId(),
				)
			}
			needed[reference.GetId()] = reference
		}
	}
	l.next.codebookReferences = needed
	return needed, nil
}

// listFiles returns every file of the next state, after checking that this binary reads its version.
// It includes the tombstone files whose deletes the log has already supplied, because an open file
// stays in the cache for a restart.
func (l *loader) listFiles(
	codebooks map[uint64]*seguepb.CodebookReference,
) (references []*seguepb.FileReference, err error) {
	addFile := func(reference *seguepb.FileReference, kind format.Kind, versions format.Range) {
		references = append(references, reference)
		problem := versions.Check(kind, reference.GetVersion())
		if format.Kind(reference.GetKind()) != kind {
			problem = format.NewCorruptError(
				format.KindManifest,
				"the reference has kind %d, expected %s",
				reference.GetKind(),
				kind,
			)
		}
		if problem != nil && err == nil {
			err = fmt.Errorf("file %s: %w", reference.GetKey(), problem)
		}
	}
	codecs, contents := l.config.Codecs, l.next.manifest.GetContents()
	segmentIDs := map[string]bool{}
	for _, segment := range contents.GetSegments() {
		if len(segment.GetFiles()) == 0 || segmentIDs[segment.GetId()] {
			return nil, format.NewCorruptError(
				format.KindManifest,
				"segment %s has no files or is listed twice",
				segment.GetId(),
			)
		}
		segmentIDs[segment.GetId()] = true
		for _, file := range segment.GetFiles() {
			addFile(file, format.KindSegment, codecs.Segments.Range())
			if first := segment.GetFiles()[0]; file.GetVersion() != first.GetVersion() && err == nil {
				err = format.NewCorruptError(
					format.KindManifest,
					"segment %s has files of versions %d and %d",
					segment.GetId(),
					first.GetVersion(),
					file.GetVersion(),
				)
			}
		}
		for _, index := range segment.GetIndexes() {
			addFile(index.GetFile(), format.KindIndex, codecs.Indexes.Range())
		}
	}
	for _, file := range contents.GetTombstoneFiles() {
		addFile(file.GetFile(), format.KindTombstone, codecs.Tombstones.Range())
	}
	for _, reference := range codebooks {
		addFile(reference.GetFile(), format.KindCodebook, format.Range{Min: codebook.Version, Max: codebook.Version})
	}
	return references, err
}

func (l *loader) decodeCodebooks(references map[uint64]*seguepb.CodebookReference) error {
	l.codebooks = map[uint64]*ivf.Codebook{}
	for id, reference := range references {
		decoded, err := l.config.Codebooks.decode(
			reference.GetFile().GetKey(),
			l.next.files.getData(reference.GetFile()),
		)
		if err != nil {
			return fmt.Errorf("codebook %d: %w", id, err)
		}
		if field := schema.FindField(
			l.getSchema(),
			reference.GetFieldId(),
		); !schema.IsVector(field) ||
			decoded.Dimension() != int(field.GetDimension()) {
			return format.NewCorruptError(
				format.KindCodebook,
				"codebook %d has dimension %d, field %d has dimension %d",
				id,
				decoded.Dimension(),
				reference.GetFieldId(),
				field.GetDimension(),
			)
		}
		l.codebooks[id] = decoded
	}
	return nil
}

// loadSegments fills next.segments, with every tombstone below the flush sequence applied.
func (l *loader) loadSegments(ctx context.Context) error {
	contents := l.next.manifest.GetContents()
	reusable := map[string]liveSegment{}
	if l.start != nil {
		for _, segment := range l.start.segments {
			reusable[segment.metadata.GetId()] = segment
		}
	}
	segments := make([]liveSegment, len(contents.GetSegments()))
	// Segment i reflects the tombstones below appliedSequences[i].
	appliedSequences := make([]uint64, len(segments))
	for index, metadata := range contents.GetSegments() {
		appliedSequences[index] = metadata.GetDeletesAppliedSequence()
		if loaded, found := reusable[metadata.GetId()]; found && loaded.hasSameFiles(metadata) {
			segments[index], appliedSequences[index] = loaded, l.start.endSequence
		}
	}
	err := l.forEachSegment(ctx, func(ctx context.Context, index int) (err error) {
		if segments[index].openSegment == nil {
			segments[index], err = l.loadSegment(ctx, contents.GetSegments()[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := l.applyTombstones(ctx, segments, appliedSequences); err != nil {
		return err
	}
	l.next.segments = segments
	l.privateSegments = make([]liveSegment, len(segments))
	for index, segment := range segments {
		if segment.deletes != reusable[segment.metadata.GetId()].deletes {
			l.privateSegments[index] = segment
		}
	}
	return nil
}

// forEachSegment runs job concurrently for the index of each segment of the next manifest.
func (l *loader) forEachSegment(ctx context.Context, job func(ctx context.Context, index int) error) error {
	checkpoint, segments := preempt.NewCheckpoint(l.wrapContext(ctx)), l.next.manifest.GetContents().GetSegments()
	return checkpoint.RunJobs(len(segments), func(index int, _ *preempt.Checkpoint) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := l.runGuarded(func() error { return job(ctx, index) }); err != nil {
			return fmt.Errorf("segment %s: %w", segments[index].GetId(), err)
		}
		return nil
	})
}

// loadSegment opens a segment, without the deletes of its tombstones.
func (l *loader) loadSegment(ctx context.Context, metadata *seguepb.Segment) (result liveSegment, err error) {
	demandBytes := int(min(metadata.GetRowCount(), math.MaxInt32)) * segmentRowBytes
	err = memory.RunAllocation(ctx, memory.Essential, demandBytes, func() (err error) {
		if result.openSegment, err = l.decodeSegment(metadata); err == nil {
			result.deletes = newDeleteSet(result.reader.RowCount())
		}
		return err
	})
	if err != nil {
		return result, err
	}
	if err := l.indexTerms(ctx, result.openSegment); err != nil {
		return result, err
	}
	if l.start != nil {
		l.copySearchedRanges(ctx, result.openSegment, l.start)
	}
	if err := l.config.Indexer.IndexTable(ctx, &result.Table); err != nil {
		return result, err
	}
	if l.start != nil || !l.config.DefersOptionalWork {
		l.advisePaging(ctx, result, &l.next.version)
		requestHugeHeapPages(result, &l.next.version)
	}
	result.deleteRowsOutside(l.config.Shard.GetRange())
	result.deleteRemovedRows(result.deletes, schema.ListRemovalRules(l.next.definition, nil), 0)
	return result, nil
}

// indexKeys fills next.segmentKeys. If the current view lacks the key index, the next one may lack it too: the swap
// releases the memory that the index needs.
func (l *loader) indexKeys(ctx context.Context) (err error) {
	var members []keyindex.Member
	for _, segment := range l.next.segments {
		liveRowCount := segment.reader.RowCount() - segment.deletes.countMarked()
		members = append(members, keyindex.Member{
			Keys: segment.GetKeys(), IsDeleted: segment.deletes.isMarked, LiveRowCount: liveRowCount,
		})
	}
	if l.start != nil {
		l.next.segmentKeys = l.start.segmentKeys
	}
	checkpoint := preempt.NewCheckpoint(ctx)
	demandBytes := l.next.segmentKeys.EstimateGrowthBytes(members)
	err = memory.RunAllocation(ctx, memory.Essential, demandBytes, func() (err error) {
		l.next.segmentKeys, err = l.next.segmentKeys.ReplaceMembers(members, &checkpoint)
		return err
	})
	if errors.Is(err, memory.ErrExhausted) && l.start != nil && l.start.lacksKeyIndex {
		l.next.lacksKeyIndex, err = true, nil
	}
	// The tombstones and the key index have used the keys, also of the segments that were already open.
	checkpoint.RunRanges(len(l.next.segments), func(start, end int, checkpoint *preempt.Checkpoint) {
		for _, segment := range l.next.segments[start:end] {
			segment.VerifyColumn(0, checkpoint)
		}
	})
	if errors.Is(err, keyindex.ErrDuplicateKey) {
		return format.NewCorruptError(format.KindSegment, "%v", err)
	}
	return cmp.Or(err, checkpoint.Err())
}

// openTombstones returns the tombstone files of source that end above appliedSequence.
func (r *Replica) openTombstones(source *version, appliedSequence uint64) ([]tombstone.Stream, error) {
	keyWidth := schema.NewColumn(schema.FindPrimaryKey(r.config.Schema)).Width
	var streams []tombstone.Stream
	for _, file := range source.manifest.GetContents().GetTombstoneFiles() {
		if file.GetEndSequence() <= appliedSequence {
			continue
		}
		tombstoneCodec, err := r.config.Codecs.Tombstones.Find(file.GetFile().GetVersion())
		if err != nil {
			return nil, err
		}
		opened := source.files.byKey[file.GetFile().GetKey()].File
		if err := r.files.NewBlockVerifier(opened).VerifyBytes(opened.Data); err != nil {
			return nil, err
		}
		stream, err := tombstoneCodec.Open(opened.Data)
		count, width := stream.Count, stream.Layout.Width
		if err == nil && (uint64(count) != file.GetTombstoneCount() || count > 0 && width != keyWidth) {
			err = format.NewCorruptError(
				format.KindTombstone,
				"%d keys of width %d, expected %d of width %d",
				count,
				width,
				file.GetTombstoneCount(),
				keyWidth,
			)
		}
		if err != nil {
			return nil, fmt.Errorf("file %s: %w", file.GetFile().GetKey(), err)
		}
		streams = append(streams, stream)
	}
	return streams, nil
}

// prepareTail shares the current tail if the load changes nothing in it, and otherwise starts a new one.
func (l *loader) prepareTail() {
	codebooks := make([]*ivf.Codebook, len(l.getSchema().GetFields()))
	for _, field := range l.getSchema().GetFields() {
		codebooks[filter.GetColumnIndex(l.getSchema(), field.GetId())] = l.codebooks[schema.FindActiveCodebook(l.next.collection, field.GetId()).GetId()]
	}
	if l.start != nil && l.start.endSequence >= l.getFlushSequence() {
		steps := l.start.history.steps
		hasCodebooks := slices.EqualFunc(
			l.start.GetUnflushedPart().Vectors,
			codebooks,
			func(source ivf.Source, active *ivf.Codebook) bool {
				return source.Buffer == nil && active == nil ||
					source.Buffer != nil && source.Buffer.Codebook() == active
			},
		)
		if hasCodebooks && (len(steps) == 0 || steps[0].sequence >= l.getFlushSequence()) {
			l.next.tail = l.previous.tail
			return
		}
	}
	l.privateTail = newTail(l.next.definition, codebooks)
	l.next.tail = l.privateTail
}

// listPendingSteps returns the steps of view that are neither replayed nor flushed.
func (l *loader) listPendingSteps(view *View) []historyStep {
	steps := view.history.steps[l.replayedCount:]
	return steps[sort.Search(len(steps), func(index int) bool { return steps[index].sequence >= l.getFlushSequence() }):]
}

// replay applies the steps of view that are new since the last call to the private parts.
func (l *loader) replay(view *View) error {
	if view == nil {
		return nil
	}
	steps := l.listPendingSteps(view)
	if l.privateTail != nil {
		if err := l.privateTail.reserveColumns(
			func(index int) int { return view.countPutBytes(steps, index) },
		); err != nil {
			return err
		}
	}
	l.replayedCount = len(view.history.steps)
	if l.privateTail == nil &&
		!slices.ContainsFunc(l.privateSegments, func(s liveSegment) bool { return s.deletes != nil }) {
		return nil
	}
	segmentKeys := l.next.getSegmentKeys(func(keys *column.Column) { view.appendStepKeys(keys, steps) })
	target := mutationTarget{l.config.Shard.GetRange(), l.privateSegments, segmentKeys, l.privateTail}
	for len(steps) > 0 {
		mutation := view.readMutation(steps, l.privateTail == nil)
		target.applyMutation(steps[0].sequence, mutation)
		steps = steps[mutation.Rows.Len():]
	}
	return nil
}

// replayWithinBudget is replay that returns memory.ErrExhausted, and does nothing, unless the heap has the capacity.
func (l *loader) replayWithinBudget(ctx context.Context, view *View) error {
	steps, isSpilled := l.listPendingSteps(view), l.privateTail.files.createFile != nil
	growthBytes := l.privateTail.countGrowthBytes(func(index int) int { return view.countPutBytes(steps, index) })
	if err := memory.CheckContiguousCapacity(ctx, growthBytes); err != nil {
		return err
	}
	demandBytes := view.estimateReplayBytes(steps, isSpilled)
	return memory.RunAllocation(ctx, memory.Essential, demandBytes, func() error { return l.replay(view) })
}

// copyUnflushedRows replays on the private tail. It spills that if the rows do not fit, or if many of them are spilled.
// If the cache disk is full, it uses the heap.
func (l *loader) copyUnflushedRows(ctx context.Context, view *View) error {
	l.privateTail.applyDefinition(view.definition)
	if view.GetUnflushedPart().spilled != nil &&
		view.estimateReplayBytes(l.listPendingSteps(view), false) > maxUnspilledReplayBytes {
		_ = l.spillTail(l.privateTail) // The replay reports a full disk.
	}
	err := l.replayWithinBudget(ctx, view)
	if errors.Is(err, memory.ErrExhausted) && l.spillTail(l.privateTail) == nil {
		err = l.replayWithinBudget(ctx, view)
	}
	if !errors.Is(err, ErrSpillFailed) {
		return err
	}
	part := l.privateTail.takeSnapshot()
	heapError := runRestoration(ctx, memory.Essential, &part, 0, func() error {
		l.privateTail.restoreColumns()
		return nil
	})
	if heapError == nil {
		if heapError = l.replayWithinBudget(ctx, view); heapError == nil {
			return nil
		}
	}
	return fmt.Errorf("%w; %w", heapError, err)
}

// replayLog replays the steps so far, and indexes the rows that they add.
func (l *loader) replayLog(ctx context.Context) error {
	var err error
	if view := l.view.Load(); view != nil && l.privateTail != nil {
		err = l.copyUnflushedRows(ctx, view)
	} else {
		err = l.replay(view)
	}
	if err != nil {
		return err
	}
	if l.privateTail != nil {
		if err := l.config.Indexer.IndexTable(ctx, &l.privateTail.takeSnapshot().Table); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// replayAndSwap replays until it finds, under the mutex, that Apply has added nothing. It then
// installs the next state.
func (l *loader) replayAndSwap(ctx context.Context) error {
	for round := 1; ; round++ {
		if err := l.replayLog(ctx); err != nil {
			return err
		}
		if isSwapped, err := l.trySwap(round == maxReplayRounds); isSwapped || err != nil {
			return err
		}
	}
}

func (l *loader) trySwap(mustSwap bool) (bool, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return false, ErrNotLoaded
	}
	l.next.applyDefinition(l.latestDefinition)
	l.next.endSequence = max(l.getFlushSequence(), 1)
	if current := l.view.Load(); current != nil {
		if len(current.history.steps) > l.replayedCount && !mustSwap {
			return false, nil
		}
		if err := l.replay(current); err != nil {
			return false, err
		}
		l.next.endSequence = max(l.next.endSequence, current.endSequence)
		l.config.Views.retainReplacedView(current)
		defer current.Release()
	}
	l.state, l.isSwapped = l.next, true
	l.publishLocked()
	return true, nil
}
