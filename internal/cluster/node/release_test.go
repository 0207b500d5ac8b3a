package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestStartingNodeExitsBesideARunningNodeWithoutTheBaseline(t *testing.T) {
	f := newFixture(t)
	servePeer(t, f.registerPeer("unsupported", 0), nil)
	f.startNode()
	err := f.waitForExit()
	require.ErrorIs(t, err, gate.ErrRefused)
	require.ErrorContains(t, err, "node unsupported at")
	f.requireNotStarted()
}

func TestSilentNodeWithoutTheBaselineDelaysAStartUntilItsRegistrationEnds(t *testing.T) {
	f := newFixture(t)
	registrationContext, endRegistration := context.WithCancel(t.Context())
	defer endRegistration()
	require.NoError(t, f.registerPeerUntil(registrationContext, "unsupported", feature.PeerService).Close())
	nodes, err := f.registry.ListNodesInRegistrationOrder(t.Context())
	require.NoError(t, err)
	err = (&process{env: newCallerEnv(t)}).checkReleases(t.Context(), nodes)
	require.ErrorContains(t, err, "does not answer")
	require.False(t, isPermanent(err))
	f.startNode()
	endRegistration()
	f.waitForStart()
}

func TestUnsupportedNodesAreExcludedOnlyAfterACheckAndWithoutALenientCoordinator(t *testing.T) {
	newNode := func(features feature.Set, capability string, isChecked bool) *seguepb.NodeRegistration {
		return &seguepb.NodeRegistration{
			Features:     uint64(features),
			Capabilities: []string{capability},
			GateChecked:  isChecked,
		}
	}
	checked := newNode(feature.GetSupported(), CapabilityQuery, true)
	for name, test := range map[string]struct {
		nodes    []*seguepb.NodeRegistration
		expected bool
	}{
		"a starting node":            {[]*seguepb.NodeRegistration{newNode(feature.GetSupported(), CapabilityQuery, false)}, false},
		"a node of d58eb88":          {[]*seguepb.NodeRegistration{newNode(feature.Baseline, CapabilityQuery, true)}, false},
		"a coordinator of d58eb88":   {[]*seguepb.NodeRegistration{checked, newNode(feature.Baseline, CapabilityCoordinate, true)}, false},
		"an unsupported coordinator": {[]*seguepb.NodeRegistration{checked, newNode(0, CapabilityCoordinate, true)}, true},
	} {
		require.Equal(t, test.expected, areUnsupportedNodesExcluded(test.nodes), name)
	}
}
