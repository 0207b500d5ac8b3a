package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestTrialOverridesAPredictedSaturationOnlyIfItCoversAllReads(t *testing.T) {
	for name, test := range map[string]struct {
		features     feature.Set
		peerCapacity float64
		scanSeconds  float32
		isGranted    bool
	}{
		"the peer keeps up":        {feature.ReadShift, 1000, 0, true},
		"scans are short":          {feature.ReadShift, 1000, 0.01, true},
		"a window has few scans":   {feature.ReadShift, 1000, 0.1, false},
		"the peer falls behind":    {feature.ReadShift, 600, 0, false},
		"a proxy shifts no reads":  {0, 1000, 0, false},
		"scans outlast the window": {feature.ReadShift, 1000, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.addedFeatures = test.features
				proxy, id, peerID := startShiftingCluster(c, 2)
				c.setQueryLoad(7)
				c.runLocked(func() {
					proxy.capacities[peerID] = test.peerCapacity
					c.nodes[id].extendReport = func(report *seguepb.NodeReport) {
						for _, replica := range report.GetReplicas() {
							replica.MeanScanSeconds, replica.ScanCores = test.scanSeconds, 2
						}
					}
				})
				time.Sleep(time.Second)
				c.requestDrain(id)
				time.Sleep(20 * time.Second)
				require.Equal(c, test.isGranted, c.getDirective(id).GetDrainPermitted())
			})
		})
	}
}
