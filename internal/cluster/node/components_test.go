package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// slowComponent takes stopDuration to stop.
type slowComponent struct {
	Component
	stopDuration time.Duration
}

func (c slowComponent) Run(ctx context.Context) error {
	<-ctx.Done()
	time.Sleep(c.stopDuration)
	return nil
}

func TestAProxyGetsItsDrainDelayBeforeOtherComponentsStop(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		p := &process{config: Config{DrainDuration: 15 * time.Second}, env: &Env{
			Registration: &seguepb.NodeRegistration{Capabilities: []string{CapabilityLog, CapabilityProxy}},
			Logger:       slog.New(slog.DiscardHandler),
		}}
		startTime := time.Now()
		p.stopComponents([]runningComponent{
			startComponent(t.Context(), slowComponent{stopDuration: time.Second}, nil),
			startComponent(t.Context(), slowComponent{stopDuration: 23 * time.Second}, nil),
		})
		require.Equal(t, 24*time.Second, time.Since(startTime))
	})
}

func TestAStandaloneNodeRequestsAPermitOnlyIfItHasASubstitute(t *testing.T) {
	f := newFixture(t)
	f.config.Capabilities = []string{CapabilityQuery}
	isPermitRequested := func() bool {
		p := &process{
			config: Config{ID: "standalone", IsStandalone: true, Capabilities: f.config.Capabilities},
			env:    &Env{Membership: f.registry, Logger: slog.New(slog.DiscardHandler)}, fail: func(error) {},
		}
		p.requestDrain(t.Context())
		require.NotEqual(t, p.skipsPermit.Load(), p.env.IsDrainRequested())
		return p.env.IsDrainRequested()
	}
	require.False(t, isPermitRequested())
	f.startNode()
	f.waitForStart()
	require.True(t, isPermitRequested())
}
