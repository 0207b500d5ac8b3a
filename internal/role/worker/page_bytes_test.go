package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/record"
)

func TestSegmentIsCutBeforeItsValuesExceedThePageLimit(t *testing.T) {
	const maxValueBytes = 1000
	for _, generation := range []uint32{1, 2} {
		f := newFixture(t, 1, columnartest.NewFullSchema(seguepb.DataType_DATA_TYPE_STRING, 5))
		f.template.WriteGeneration = generation
		f.appendRecord(record.Insert, 600, distinctKeyCount)
		require.Len(t, f.commitFlush().GetSegments(), 1)
		f.commitCodebook(embeddingFieldID, 5000)
		f.worker.maxSegmentValueBytes = maxValueBytes
		for _, stored := range f.commitRewrite(0).GetSegments() {
			for _, values := range f.readSegment(stored) {
				if values.Width == 0 && values.Len() > 1 {
					require.LessOrEqual(t, len(values.Data), maxValueBytes)
				}
			}
		}
		f.requireModelRows()
	}
}
