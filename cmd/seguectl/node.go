package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

func newNodeCommand(connection *connectionFlags) *cobra.Command {
	var cancel bool
	drain := &cobra.Command{
		Use:   "drain ID...",
		Short: "Move work off nodes, and return when they may be stopped",
		Args:  cobra.MinimumNArgs(1),
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, nodeIDs []string) error {
				if cancel {
					_, err := client.CancelDrain(ctx, nodeIDs)
					return err
				}
				err := client.DrainNodes(ctx, nodeIDs, func(node *seguepb.NodeStatus) {
					if id := node.GetRegistration().GetId(); node.GetDrainPermitted() {
						fmt.Fprintf(command.OutOrStdout(), "%s may stop\n", id)
					} else if node.GetDrainBlocker() != "" {
						fmt.Fprintf(command.ErrOrStderr(), "%s waits: %s\n", id, node.GetDrainBlocker())
					}
				})
				return explainInterruption(ctx, err)
			},
		),
	}
	drain.Flags().BoolVar(&cancel, "cancel", false, "withdraw the requests and return the nodes to service")
	return newGroupCommand("node", "Operate on nodes", drain, newDecommissionCommand(connection),
		newDeclareDeadCommand(connection))
}

func newDecommissionCommand(connection *connectionFlags) *cobra.Command {
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, nodeIDs []string) error {
		err := client.DecommissionNodes(ctx, nodeIDs, func(id, blocker string) {
			fmt.Fprintf(command.ErrOrStderr(), "%s waits: %s\n", id, blocker)
		})
		if err != nil {
			return explainInterruption(ctx, err)
		}
		for _, id := range nodeIDs {
			fmt.Fprintf(command.OutOrStdout(), "%s may be removed\n", id)
		}
		return nil
	}
	return &cobra.Command{
		Use: "decommission ID...", Short: "Move the replicas and logs of nodes to others for good",
		Args: cobra.MinimumNArgs(1), RunE: connection.runWithClient(run),
	}
}

func explainInterruption(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w; the requests remain until `seguectl node drain --cancel ID...`", err)
	}
	return err
}
