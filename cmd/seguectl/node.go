package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
					return cancelDrains(ctx, client, nodeIDs)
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

// cancelDrains fails unless every node has returned to service.
func cancelDrains(ctx context.Context, client *admin.Client, nodeIDs []string) error {
	cluster, err := client.CancelDrain(ctx, nodeIDs)
	drainingIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id string) bool {
		return !admin.FindNode(cluster, id).GetDrainRequested()
	})
	if err == nil && len(drainingIDs) > 0 {
		return fmt.Errorf(
			"the drain of %s continues, because a node that has received SIGTERM exits when it has a permit",
			strings.Join(drainingIDs, " "),
		)
	}
	return err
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
	if err != nil && (ctx.Err() != nil || status.Code(err) == codes.Unavailable) {
		return fmt.Errorf("%w; the requests remain until `seguectl node drain --cancel ID...`", err)
	}
	return err
}
