package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestProbeEndsWhenALaterProcessHasTheAddressOfItsVerifyingPeer(t *testing.T) {
	f := newFixture(t)
	address := f.registerPeer("crashed", feature.Baseline).Addr().String()
	peers, err := f.registry.ListNodes(t.Context())
	require.NoError(t, err)
	p := &process{config: f.config}
	require.NoError(t, p.createEnv(slog.New(slog.DiscardHandler)))
	t.Cleanup(func() {
		p.env.Log.Close()
		p.env.Peers.Close()
		_ = p.env.Membership.Close()
	})
	register := func(registration *seguepb.NodeRegistration) {
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		registered := make(chan struct{})
		running.Go(func() {
			_ = f.registry.KeepRegistered(t.Context(), registration, membership.RegistrationHooks{
				Check:     func(context.Context) error { return nil },
				OnChecked: sync.OnceFunc(func() { close(registered) }), SetLeader: func(string) {},
			})
		})
		<-registered
	}
	register(p.env.Registration)
	register(&seguepb.NodeRegistration{Id: "crashed", Incarnation: 1, Address: address})

	// On a busy host, an attempt can reach verificationTimeout first.
	require.Eventually(t, func() bool {
		_, _, err := p.findProbe(t.Context(), objstore.ProbePrefix+"1", peers)
		return errors.Is(err, errPeersExited)
	}, waitTimeout, peerListingInterval)
}
