package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
)

func TestShardWithAnUnknownFieldTypeIsNotServed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		manifest := f.commitManifest(segmentv1.Codec{})
		f.collection.Schema.Fields = append(f.collection.Schema.Fields, &seguepb.Field{Id: 101, Name: "new", Type: 77})
		f.assignManifest(manifest)
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRows(false).GetError())
	})
}
