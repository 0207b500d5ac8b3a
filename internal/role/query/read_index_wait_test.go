package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestOnlyAStrongReadReportsItsWaitForTheLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		require.Positive(f.t, f.countRows(true).GetReadIndexWaitUs())
		require.Zero(f.t, f.countRows(false).GetReadIndexWaitUs())
	})
}
