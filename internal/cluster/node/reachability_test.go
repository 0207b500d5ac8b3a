package node

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

// A paused process and a dead host are both silent, so only a later event decides whether the node starts.
func TestTheDuplicateOfAPausedNodeDoesNotStart(t *testing.T) {
	for _, event := range []string{"it resumes", "it exits", "its registration expires"} {
		t.Run(event, func(t *testing.T) {
			f := newFixture(t)
			registrationContext, endRegistration := context.WithCancel(t.Context())
			defer endRegistration()
			listener := f.registerPeerUntil(registrationContext, f.config.ID, feature.Baseline)
			f.startNode()
			require.Eventually(t, func() bool {
				nodes, _ := f.registry.ListNodes(t.Context())
				return len(nodes) == 2
			}, waitTimeout, 10*time.Millisecond)
			// gRPC stops waiting for a silent connection after connectTimeout.
			time.Sleep(2 * connectTimeout)
			f.requireNotStarted()
			switch event {
			case "it resumes":
				nodes, err := f.registry.ListNodesInRegistrationOrder(t.Context())
				require.NoError(t, err)
				server := NewServer()
				seguepb.RegisterPeerServer(server, peerService{env: &Env{Registration: nodes[0]}})
				defer server.Stop()
				go func() { _ = server.Serve(listener) }()
				require.ErrorIs(t, f.waitForExit(), ErrDuplicateID)
				f.requireNotStarted()
			case "it exits":
				require.NoError(t, listener.Close())
				f.waitForStart()
			default:
				endRegistration()
				f.waitForStart()
			}
		})
	}
}

// startPeer serves the Peer service of env.
func startPeer(t *testing.T, env *Env) (address string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer()
	seguepb.RegisterPeerServer(server, peerService{env: env})
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String(), server.Stop
}

func newCallerEnv(t *testing.T) *Env {
	env := &Env{Peers: NewPeers()}
	t.Cleanup(env.Peers.Close)
	return env
}

func TestANodeWithoutEtcdFollowsOnlyALaterLeaderOfItsCluster(t *testing.T) {
	for sender, expectedAddress := range map[*seguepb.GetLeaderResponse]string{
		{Address: "other", Epoch: 3, ClusterId: "own"}:   "other",
		{Address: "other", Epoch: 1, ClusterId: "own"}:   "known",
		{Address: "other", Epoch: 3, ClusterId: "other"}: "known",
		nil: "known",
	} {
		peer, p := &Env{}, &process{env: newCallerEnv(t)}
		peer.directiveSender.Store(sender)
		address, _ := startPeer(t, peer)
		p.setLeader("known")
		p.env.directiveSender.Store(&seguepb.GetLeaderResponse{Address: "known", Epoch: 2, ClusterId: "own"})
		p.env.directive.Store(&seguepb.NodeDirective{Logs: []*seguepb.LogAssignment{{OwnerAddress: address}}})
		require.Eventually(t, func() bool {
			p.discoverLeader(t.Context())
			return p.env.leader.Load().address == expectedAddress
		}, waitTimeout, 10*time.Millisecond)
	}
}

func TestALeaderThatAnswersNoProbeIsSilent(t *testing.T) {
	env := newCallerEnv(t)
	address, stopLeader := startPeer(t, &Env{})
	env.ReplaceLeader(address)
	env.leaderContactTime.Store(new(time.Now().Add(-time.Minute)))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { env.probeLeader(t.Context()) })
	require.Eventually(t, func() bool { return !env.IsLeaderSilent() }, waitTimeout, 10*time.Millisecond)
	stopLeader()
	require.Eventually(t, env.IsLeaderSilent, waitTimeout, 10*time.Millisecond)
}

// A process that was paused reads the response to an old request when it resumes.
func TestALateResponseOfTheLeaderIsNoContact(t *testing.T) {
	var env Env
	oldStartTime := time.Now().Add(-2 * leaderSilenceTimeout)
	env.recordLeaderContact(oldStartTime)
	require.True(t, env.IsLeaderSilent())
	require.True(t, env.HasLeaderContactSince(oldStartTime.Add(-time.Second)))
	require.False(t, env.HasLeaderContactSince(oldStartTime.Add(time.Second)))
	env.recordLeaderContact(time.Now().Add(time.Minute))
	env.recordLeaderContact(oldStartTime)
	require.False(t, env.IsLeaderSilent())
}

func TestAProxyReportsALogNodeAfterTwoFailedProbes(t *testing.T) {
	env := newCallerEnv(t)
	runningAddress, _ := startPeer(t, &Env{})
	stoppedAddress, stop := startPeer(t, &Env{})
	stop()
	var health logNodeHealth
	buildReport := func() *seguepb.NodeReport {
		report := &seguepb.NodeReport{}
		health.fillReport(report)
		return report
	}
	startTime := time.Now()
	health.setAddresses(t.Context(), env, []string{runningAddress, stoppedAddress})
	require.Contains(t, buildReport().GetUnconfirmedAddresses(), stoppedAddress)
	require.Eventually(t, func() bool {
		return len(buildReport().GetUnreachableAddresses()) > 0
	}, waitTimeout, 10*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(startTime), MaxPortFailureCount*PortProbeInterval)
	require.Equal(t, []string{stoppedAddress}, buildReport().GetUnreachableAddresses())
	require.Equal(t, []string{stoppedAddress}, buildReport().GetUnconfirmedAddresses())
	health.setAddresses(t.Context(), env, []string{runningAddress})
	require.Empty(t, buildReport().GetUnreachableAddresses())
	require.Empty(t, buildReport().GetUnconfirmedAddresses())
}
