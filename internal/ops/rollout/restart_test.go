package rollout

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestRunWithoutAnOutdatedNodeReportsNoRestart(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		for _, hasOutdatedNodes := range []bool{true, false} {
			var output strings.Builder
			require.NoError(t, Upgrade(t.Context(), c, c, Options{
				Generation: 2, Until: StageRestarted, CanaryDuration: time.Minute,
				OnProgress: func(message string) { output.WriteString(message) },
			}))
			require.Equal(t, hasOutdatedNodes, strings.Contains(output.String(), "the restarted nodes"))
			require.Equal(t, !hasOutdatedNodes, strings.Contains(output.String(), "no node was restarted"))
		}
	})
}
