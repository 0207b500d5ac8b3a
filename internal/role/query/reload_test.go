package query

import (
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
)

func TestReplicaReplaysTheLogAfterItsFlushSequenceDecreases(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.requireRowCount(true, 2)
		f.assignManifest(f.updateManifest(func(manifest *seguepb.Manifest) {
			manifest.Contents = &seguepb.ShardContents{FlushSequence: 1}
		}))
		f.requireRowCount(true, 2)
	})
}
