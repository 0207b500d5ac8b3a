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

func TestRollbackUnderACommittedGateNeedsATarget(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// A leader of 0.6.0 reports this status.
	cluster := &seguepb.ClusterStatus{
		Gate: "committed", WriteGeneration: 2, RollbackAllowed: true,
		Nodes: []*seguepb.NodeStatus{{Registration: &seguepb.NodeRegistration{Id: "query-1", Generation: 3}}},
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(
		func(context.Context, any, *grpc.UnaryServerInfo, grpc.UnaryHandler) (any, error) { return cluster, nil }))
	seguepb.RegisterAdminServer(server, seguepb.UnimplementedAdminServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	runCommand := func(arguments ...string) (string, error) {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetArgs(append(arguments, "--endpoint", listener.Addr().String()))
		command.SetOut(&output)
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}

	output, err := runCommand("status")
	require.NoError(t, err)
	require.Contains(t, output, "false (generation 2 may start, and no earlier one)")
	rollback := []string{"upgrade", "rollback", "--restart-command=false", "--inventory=" + t.TempDir() + "/absent"}
	_, err = runCommand(rollback...)
	require.ErrorContains(t, err, "the gate is committed at generation 2; generation 1 needs `seguectl downgrade`")
	_, err = runCommand(append(rollback, "--to=2")...)
	require.ErrorContains(t, err, "--inventory", "the command passes the check of the gate")
}
