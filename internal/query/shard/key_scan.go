package shard

import (
	"context"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// A load needs the structures of the new segments beside the current ones. If that does not fit, the replica can release
// its key index. Until a load has built the next one, each lookup and each batch of the log scans the keys of all segments.
// See journal/bugs/bug-3601-key-index-rebuild-blocks-writes.md.

// ReleaseKeyIndex removes the key index of the segments from the later views. The next LoadManifest builds one, or
// else succeeds without it.
func (r *Replica) ReleaseKeyIndex() {
	r.loadMutex.Lock()
	defer r.loadMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state != nil {
		r.state.segmentKeys, r.state.lacksKeyIndex = keyindex.Set{}, true
		r.publishLocked()
	}
}

// ReloadManifest is LoadManifest of the loaded records.
func (r *Replica) ReloadManifest(ctx context.Context) error {
	view := r.view.Load()
	if view == nil {
		return ErrNotLoaded
	}
	return r.LoadManifest(ctx, view.collection, view.manifest)
}

// LacksKeyIndex reports whether the current view has no key index.
func (r *Replica) LacksKeyIndex() bool {
	view := r.view.Load()
	return view != nil && view.lacksKeyIndex
}

// LacksKeyIndex reports whether FindRow requires IndexKeys.
func (v *View) LacksKeyIndex() bool { return v.lacksKeyIndex }

// IndexKeys returns a view with the Parts of v, in which FindRow finds keys unless checkpoint has stopped. The result
// shares the caller's reference to v.
func (v *View) IndexKeys(keys *column.Column, checkpoint *preempt.Checkpoint) *View {
	if !v.lacksKeyIndex {
		return v
	}
	indexed := *v
	getDeletePredicate := func(index int) func(uint32) bool { return v.Parts[index].IsDeleted }
	indexed.segmentKeys = scanSegmentKeys(v.segments, getDeletePredicate, keys, checkpoint)
	return &indexed
}

// getSegmentKeys returns a set that has the live rows of segments whose keys appendKeys supplies.
func (s *state) getSegmentKeys(appendKeys func(keys *column.Column)) *keyindex.Set {
	if !s.lacksKeyIndex {
		return &s.segmentKeys
	}
	keys := schema.NewColumn(schema.FindPrimaryKey(s.definition.GetSchema()))
	appendKeys(&keys)
	getDeletePredicate := func(index int) func(uint32) bool { return s.segments[index].deletes.isMarked }
	return new(scanSegmentKeys(s.segments, getDeletePredicate, &keys, nil))
}

func scanSegmentKeys(
	segments []liveSegment, getDeletePredicate func(index int) func(row uint32) bool, keys *column.Column,
	checkpoint *preempt.Checkpoint,
) keyindex.Set {
	if keys.Len() == 0 {
		return keyindex.Set{}
	}
	members := make([]keyindex.Member, len(segments))
	for index, segment := range segments {
		members[index] = keyindex.Member{Keys: segment.GetKeys(), IsDeleted: getDeletePredicate(index)}
	}
	set := keyindex.NewPartialSet(members, keys, checkpoint)
	for _, segment := range segments {
		segment.VerifyColumn(0, checkpoint)
	}
	return set
}

// appendMutationKeys ignores the zero entries of mutations.
func appendMutationKeys(keys *column.Column, mutations []record.Mutation) {
	for _, mutation := range mutations {
		for row := 0; mutation.Rows != nil && row < mutation.Rows.Len(); row++ {
			keys.Append(mutation.Rows.Keys().Bytes(row))
		}
	}
}

// appendStepKeys takes a range of the history of v.
func (v *View) appendStepKeys(keys *column.Column, steps []historyStep) {
	for _, step := range steps {
		if step.isDelete {
			keys.Append(v.history.deletedKeys.Bytes(int(step.row)))
		} else {
			keys.Append(v.GetUnflushedPart().GetKeys().Bytes(int(step.row)))
		}
	}
}
