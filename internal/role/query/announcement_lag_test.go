package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
)

func TestReplicaWithAnAnnouncementReadsTheLogBeforeItLoadsAFlush(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		held := f.getReplica()
		held.shard.AnnounceIteration(7, 0)
		for range 3 {
			f.appendChunk(recordv1.Codec{})
		}
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))

		current, _ := held.shard.AcquireView()
		defer current.Release()
		require.Equal(f.t, f.logEnd, current.GetFlushSequence())
		var endSequence uint64
		for _, replaced := range current.AcquireReplacedViews(7) {
			endSequence = replaced.GetEndSequence()
			replaced.Release()
		}
		require.Equal(f.t, f.logEnd, endSequence)
	})
}
