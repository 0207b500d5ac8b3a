package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUncountedRequestsNeitherCauseNorHideALivenessViolation(t *testing.T) {
	for counted, expectedCount := range map[Outcome]int{Succeeded: 0, Refused: 1} {
		for _, uncounted := range []Outcome{Succeeded, Unknown} {
			operations := []*Operation{newScan(0, 1), makeBounded(newScan(0, 1)), newDelete(0, 1, counted)}
			for range 5 {
				write := newDelete(50, 60, uncounted)
				write.Uncounted = true
				operations = append(operations, write)
			}
			require.Len(t, Check(operations).Violations, expectedCount, "%s and %s", counted, uncounted)
		}
	}
}
