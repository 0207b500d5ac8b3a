package shard

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// restoreRowTime estimates the work of RestoreEarlierView per row or tombstone.
const restoreRowTime = 20 * time.Nanosecond

// CanFindRows is false for a result of RestoreEarlierView, some of whose rows the key indexes omit.
func (v *View) CanFindRows() bool { return !v.isRestored }

// RestoreEarlierView returns the shard as it was at endSequence, as far as v can tell: a flush or a compaction drops
// dead rows, and all but the last tombstone of a key. The caller must therefore compare a fingerprint of the rows.
// The result shares the caller's reference to v.
func (v *View) RestoreEarlierView(ctx context.Context, endSequence uint64) (*View, error) {
	r := &viewRestorer{
		View: v, end: schema.MakePosition(endSequence, 0), checkpoint: preempt.NewCheckpoint(ctx),
		lastWrites: map[keyindex.Hash]schema.Position{},
	}
	for index := range v.segments {
		positions, err := v.Parts[index].ReadPositions()
		if err != nil {
			return nil, err
		}
		r.positions = append(r.positions, column.Cast[schema.Position](positions.Data))
	}
	if err := r.findLastWrites(); err != nil {
		return nil, err
	}
	restored := *v
	restored.endSequence, restored.Parts, restored.isRestored = endSequence, slices.Clone(v.Parts), true
	for index := range restored.Parts {
		restored.Parts[index].deletes = r.buildDeletes(&v.Parts[index], r.positions[index])
	}
	return &restored, r.checkpoint.Err()
}

// viewRestorer holds the state of RestoreEarlierView.
type viewRestorer struct {
	*View
	end        schema.Position
	checkpoint preempt.Checkpoint
	// positions is parallel to Parts.
	positions [][]schema.Position
	// lastWrites has each key that was written at or after end, with the position of its last write before end.
	lastWrites map[keyindex.Hash]schema.Position
}

func (r *viewRestorer) findLastWrites() error {
	streams, err := r.replica.openTombstones(&r.version, 0)
	if err != nil {
		return err
	}
	r.positions = append(r.positions, make([]schema.Position, r.GetUnflushedPart().RowCount))
	for _, visit := range []func([]byte, schema.Position){r.addLaterWrite, r.addEarlierWrite} {
		for _, stream := range streams {
			stream.Visit(visit)
		}
		r.visitHistory(visit)
	}
	for index := range r.segments {
		part := &r.Parts[index]
		for row, position := range r.positions[index] {
			if !r.checkpoint.ShouldStop(restoreRowTime) && part.IsDeleted(uint32(row)) {
				r.addEarlierWrite(part.GetKeys().Bytes(row), position)
			}
		}
	}
	return r.checkpoint.Err()
}

// visitHistory passes each unflushed write to visit, and sets the positions of the unflushed rows.
func (r *viewRestorer) visitHistory(visit func([]byte, schema.Position)) {
	position, rowPositions := schema.Position(0), r.positions[len(r.segments)]
	for _, step := range r.history.steps {
		position = max(position+1, schema.MakePosition(step.sequence, 0))
		keys := &r.history.deletedKeys
		if !step.isDelete {
			keys, rowPositions[step.row] = r.GetUnflushedPart().GetKeys(), position
		}
		visit(keys.Bytes(int(step.row)), position)
	}
}

func (r *viewRestorer) addLaterWrite(key []byte, position schema.Position) {
	if !r.checkpoint.ShouldStop(restoreRowTime) && position >= r.end {
		r.lastWrites[keyindex.HashKey(key)] = 0
	}
}

func (r *viewRestorer) addEarlierWrite(key []byte, position schema.Position) {
	if r.checkpoint.ShouldStop(restoreRowTime) || position >= r.end {
		return
	}
	hash := keyindex.HashKey(key)
	if last, hasChanged := r.lastWrites[hash]; hasChanged {
		r.lastWrites[hash] = max(last, position)
	}
}

func (r *viewRestorer) buildDeletes(part *Part, positions []schema.Position) deleteSet {
	return buildFixedDeletes(part.RowCount, &r.checkpoint, func(row int) bool {
		position := positions[row]
		return position >= r.end || part.IsDeleted(uint32(row)) && !r.wasLive(part.GetKeys().Bytes(row), position)
	})
}

// wasLive reports whether a dead row below end was live at end.
func (r *viewRestorer) wasLive(key []byte, position schema.Position) bool {
	return r.lastWrites[keyindex.HashKey(key)] == position &&
		schema.ContainsHash(r.GetShard().GetRange(), schema.HashKey(key))
}
