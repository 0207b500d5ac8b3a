package recall

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestNewClassKeepsTheRaisedEffortOfItsFirstAuditUntilAProof(t *testing.T) {
	for servedEffort, expectedEffort := range map[uint32]ivf.Effort{5: ivf.DefaultEffort, 10: 10} {
		s := newSimulation(1)
		losses := make([]float32, servedEffort-uint32(MinEffort)+1)
		s.AddAudit(&seguepb.RecallAudit{ClassId: testClassID, Effort: servedEffort, Losses: losses, IsBusy: true}, 0)
		s.RecordWrites([]uint64{0}, 0)
		require.Equal(t, expectedEffort, s.getEffort())
		s.runAudits(100, makeWorkload(0))
		require.Equal(t, MinEffort, s.getEffort())
	}
}
