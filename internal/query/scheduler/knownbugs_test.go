package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// On a saturated host, each of 15 nodes has a processor for a quarter of each period, at its own offset.
func TestKnownBugDescheduledNodesAnswerDifferentReads(t *testing.T) {
	const nodeCount, stepCount, periodSteps, serviceCount = 15, 10_000, 60, 8
	const capacityPerStep = serviceCount / 4
	s := newSimulation(nodeCount)
	s.result.delayCounts = make([]int, stepCount)
	for step := range stepCount {
		s.now = time.Duration(step) * time.Millisecond
		for range 3 * capacityPerStep {
			s.startRead(Light)
		}
		for index, node := range s.nodes {
			if (step+index*periodSteps/nodeCount)%periodSteps < periodSteps/4 {
				s.serveTasks(node, serviceCount)
			}
		}
	}
	var violation error
	if percentage := 100 * s.result.completedCount / (capacityPerStep * stepCount); percentage < 90 {
		violation = fmt.Errorf("the goodput is %d%% of the capacity, expected at least 90%%", percentage)
	}
	knownbug.ExpectFailure(t, "BUG-319", violation)
}
