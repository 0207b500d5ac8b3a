package worker

import (
	"context"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// deriveTombstones runs a DeriveTombstonesTask. Each row is a tombstone for the older rows of its key.
func (a *attempt) deriveTombstones(ctx context.Context) (*seguepb.TaskResult, error) {
	sets := make([]tombstone.Set, len(a.task.GetInputs().GetSegments()))
	err := a.visitSegments(ctx, func(ctx context.Context, index int, input *seguepb.Segment) error {
		reader, err := a.openRemoteSegment(ctx, input)
		if err == nil {
			sets[index].Keys, sets[index].Positions, err = a.readKeys(reader)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var latest *keyindex.Tombstones
	err = a.threads.runJob(ctx, func() error {
		latest = keyindex.MergeTombstones(sets, a.maxColumnBytes)
		return nil
	})
	if err != nil {
		return nil, err
	}
	endSequence := a.task.GetInputs().GetFlushSequence()
	covering, err := a.selectCoveringTombstones(ctx, latest, endSequence)
	if err != nil {
		return nil, err
	}
	files, err := a.writeTombstones(ctx, covering, endSequence)
	return &seguepb.TaskResult{TombstoneFiles: files}, err
}
