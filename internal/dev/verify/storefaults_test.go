package verify

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestStoreFaultThatCannotBeInjectedIsAViolation(t *testing.T) {
	basePort, releasePorts, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer releasePorts()
	directory := t.TempDir()
	cluster, err := localcluster.Create(directory, localcluster.Config{BasePort: basePort})
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory))
	bubble.RunTest(t, func(t *testing.T) {
		r := &run{workload: newTestWorkload(), cluster: cluster}
		r.applyConditions(t.Context(), emulator.Conditions{Outage: true})
		require.Regexp(t, "^fault-injection: set the store conditions .*Outage:true", formatViolations(r.workload))
	})
}
