package worker

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// needsTombstones reports whether a tombstone below endSequence can cover a row of input.
func needsTombstones(input *seguepb.Segment, endSequence uint64) bool {
	return input.GetDeletesAppliedSequence() < endSequence
}

// loadTombstones merges the input tombstone files that an input segment needs, or all of them for keep_all.
func (a *attempt) loadTombstones(ctx context.Context) (merged *keyindex.Tombstones, err error) {
	inputs, keepAll := a.task.GetInputs(), a.task.GetMergeTombstones().GetKeepAll()
	files := slices.DeleteFunc(slices.Clone(inputs.GetTombstoneFiles()), func(file *seguepb.TombstoneFile) bool {
		return !keepAll && !slices.ContainsFunc(inputs.GetSegments(), func(input *seguepb.Segment) bool { return needsTombstones(input, file.GetEndSequence()) })
	})
	streams := make([]tombstone.Stream, len(files))
	err = runConcurrently(ctx, len(files), 2*transferConcurrency, func(ctx context.Context, index int) error {
		file, err := a.mapInput(ctx, files[index].GetFile())
		if err != nil {
			return err
		}
		return a.threads.runJob(ctx, func() (err error) {
			if streams[index], err = a.openTombstones(files[index], file.Data); err != nil {
				return fmt.Errorf("%s: %w", files[index].GetFile().GetKey(), err)
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	err = a.threads.runJob(ctx, func() error {
		merged = keyindex.MergeStreams(streams)
		return nil
	})
	return merged, err
}

func (a *attempt) openTombstones(file *seguepb.TombstoneFile, data []byte) (tombstone.Stream, error) {
	codec, err := a.env.Codecs.Tombstones.Find(file.GetFile().GetVersion())
	if err != nil {
		return tombstone.Stream{}, err
	}
	stream, err := codec.Open(data)
	if err != nil {
		return stream, err
	}
	keyWidth := schema.NewColumn(schema.FindPrimaryKey(a.schema)).Width
	if uint64(stream.Count) != file.GetTombstoneCount() || stream.Layout.Width != keyWidth {
		return stream, format.NewCorruptError(format.KindTombstone, "file has %d keys of width %d, expected %d of width %d",
			stream.Count, stream.Layout.Width, file.GetTombstoneCount(), keyWidth)
	}
	return stream, nil
}

// writeTombstones stores set as one file, or as none if it is empty.
func (a *attempt) writeTombstones(ctx context.Context, set tombstone.Set, endSequence uint64) ([]*seguepb.TombstoneFile, error) {
	if len(set.Positions) == 0 {
		return nil, nil
	}
	var file output
	err := a.threads.runJob(ctx, func() error {
		file = a.newOutput("keys.tombstones", format.KindTombstone, a.tombstoneCodec.Version(), a.tombstoneCodec.Encode(set))
		return nil
	})
	if err == nil {
		err = a.uploadOutputs(ctx, file)
	}
	if err != nil {
		return nil, err
	}
	return []*seguepb.TombstoneFile{{File: file.reference, EndSequence: endSequence, TombstoneCount: uint64(len(set.Positions))}}, nil
}

// mergeTombstones runs a MergeTombstonesTask.
func (a *attempt) mergeTombstones(ctx context.Context) (*seguepb.TaskResult, error) {
	tombstones, err := a.loadTombstones(ctx)
	if err != nil {
		return nil, err
	}
	set, endSequence := tombstones.GetSet(), uint64(0)
	for _, file := range a.task.GetInputs().GetTombstoneFiles() {
		endSequence = max(endSequence, file.GetEndSequence())
	}
	if !a.task.GetMergeTombstones().GetKeepAll() {
		if set, err = a.selectCoveringTombstones(ctx, set, endSequence); err != nil {
			return nil, err
		}
	}
	files, err := a.writeTombstones(ctx, set, endSequence)
	return &seguepb.TaskResult{TombstoneFiles: files}, err
}

// selectCoveringTombstones returns the tombstones of merged, which has distinct keys, that cover a row
// of an input segment. Of a segment it reads only the keys and positions.
func (a *attempt) selectCoveringTombstones(ctx context.Context, merged tombstone.Set, endSequence uint64) (tombstone.Set, error) {
	selected := tombstone.Set{Keys: schema.NewColumn(schema.FindPrimaryKey(a.schema))}
	index, isCovering := keyindex.New(len(merged.Positions)), make([]atomic.Bool, len(merged.Positions))
	err := a.threads.runJob(ctx, func() error {
		for row := range merged.Positions {
			index.Insert(&merged.Keys, row, keyindex.HashKey(merged.Keys.Bytes(row)))
		}
		return nil
	})
	if err != nil {
		return selected, err
	}
	err = a.visitSegments(ctx, func(ctx context.Context, _ int, input *seguepb.Segment) error {
		if !needsTombstones(input, endSequence) {
			return nil
		}
		reader, err := a.openRemoteSegment(ctx, input)
		if err != nil {
			return err
		}
		keys, positions, err := a.readKeys(reader)
		if err != nil {
			return err
		}
		return a.threads.runJob(ctx, func() error {
			for row, position := range positions {
				key := keys.Bytes(row)
				if match := index.Find(&merged.Keys, key, keyindex.HashKey(key)); match >= 0 && position < merged.Positions[match] && a.isInShard(key) {
					isCovering[match].Store(true)
				}
			}
			return nil
		})
	})
	if err != nil {
		return selected, err
	}
	err = a.threads.runJob(ctx, func() error {
		for row, position := range merged.Positions {
			if isCovering[row].Load() {
				selected.Keys.Append(merged.Keys.Bytes(row))
				selected.Positions = append(selected.Positions, position)
			}
		}
		return nil
	})
	return selected, err
}
