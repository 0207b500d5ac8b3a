package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func newDeclareDeadCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "declare-dead ID...", Args: cobra.MinimumNArgs(1),
		Short: "Let a new etcd take over without log owners whose processes have ended",
		Long: "Let a new etcd take over without log owners whose processes have ended.\n" +
			"An owner that is only cut off together with the previous etcd can then serve stale reads.",
		RunE: func(command *cobra.Command, nodeIDs []string) error {
			ctx, cancel := connection.newContext(command)
			defer cancel()
			store, err := connection.openStore(ctx)
			if err != nil {
				return err
			}
			remainingIDs, err := declareDead(ctx, catalog.New(store), nodeIDs)
			if err != nil {
				return err
			}
			if len(remainingIDs) > 0 {
				fmt.Fprintln(command.OutOrStdout(), "the new etcd still waits for", strings.Join(remainingIDs, " "))
			} else {
				fmt.Fprintln(command.OutOrStdout(), "the new etcd may take over")
			}
			return nil
		},
	}
	connection.addStoreFlagsTo(command)
	return command
}

// declareDead needs an open claim. Without one, the listed owners are the running ones, and would not list themselves
// again.
func declareDead(ctx context.Context, records *catalog.Catalog, nodeIDs []string) (remainingIDs []string, err error) {
	cluster, err := records.ReadCluster(ctx)
	if err != nil {
		return nil, err
	}
	if !catalog.HasOpenEtcdClaim(cluster) {
		return nil, errors.New("no new etcd waits to take over; start it and a node first")
	}
	return records.RemoveLogOwners(ctx, func(owner *seguepb.LogOwner) bool {
		return slices.Contains(nodeIDs, owner.GetNodeId())
	})
}
