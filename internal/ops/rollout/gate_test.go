package rollout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/ops/admin"
)

// refusingClient refuses each finalization.
type refusingClient struct{ *fakeCluster }

func (refusingClient) FinalizeUpgradeTo(context.Context, uint32, bool) (*seguepb.ClusterStatus, error) {
	return nil, admin.ErrRefused
}

func TestUpgradeEndsAtARefusalThatOnlyAnOperatorEnds(t *testing.T) {
	for gateState, expected := range map[string]string{
		"armed": "the gate is armed for generation 3", "downgrading": "a downgrade is in progress",
	} {
		bubble.RunTest(t, func(t *testing.T) {
			c := newFakeCluster()
			if c.status.Gate = gateState; gateState == "armed" {
				c.status.PendingGeneration = 3
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := Upgrade(ctx, refusingClient{c}, c, Options{Generation: 2, Until: StageFinalized})
			require.ErrorIs(t, err, admin.ErrRefused)
			require.ErrorContains(t, err, expected)
		})
	}
}
