package main

import (
	"bytes"
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
)

// runWithFixedStatus runs a command against a leader that answers each call with cluster.
func runWithFixedStatus(t *testing.T, cluster *seguepb.ClusterStatus, arguments ...string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnaryInterceptor(
		func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) { return cluster, nil }))
	seguepb.RegisterAdminServer(server, seguepb.UnimplementedAdminServer{})
	result := make(chan error)
	go func() { result <- server.Serve(listener) }()
	defer func() {
		server.Stop()
		require.NoError(t, <-result)
	}()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(append(arguments, "--endpoint", listener.Addr().String()))
	command.SetOut(&output)
	err = command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCancelledFinalizationNamesTheOldestGenerationThatMayStart(t *testing.T) {
	output, err := runWithFixedStatus(t, &seguepb.ClusterStatus{Gate: "open", WriteGeneration: 2}, "upgrade", "cancel")
	require.NoError(t, err)
	require.Equal(t, "The gate is open. Generation 2 may start, and no earlier one.\n", output)
}

func TestDrainCancellationFailsForANodeThatKeepsDraining(t *testing.T) {
	cluster := &seguepb.ClusterStatus{Nodes: []*seguepb.NodeStatus{
		{Registration: &seguepb.NodeRegistration{Id: "query-1"}},
		{Registration: &seguepb.NodeRegistration{Id: "query-2"}, DrainRequested: true},
	}}
	_, err := runWithFixedStatus(t, cluster, "node", "drain", "--cancel", "query-1")
	require.NoError(t, err)
	_, err = runWithFixedStatus(t, cluster, "node", "drain", "--cancel", "query-1", "query-2")
	require.ErrorContains(t, err, "the drain of query-2 continues")
}
