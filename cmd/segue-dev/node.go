package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// nodeActionTimeout covers the 10 minutes for which search iterators can delay a drain permit, and as many after its grant.
const nodeActionTimeout = 21 * time.Minute

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Operate on one node, or on the services store, etcd and balancer",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	var options localcluster.NodeOptions
	command.PersistentFlags().Uint32Var(&options.Generation, "generation", 0, "add, restart: the generation to run")
	command.PersistentFlags().
		BoolVar(&options.Wipe, "wipe", false, "restart, stop, kill: delete the node's cache, or etcd's data")
	addAction := func(use, summary string, action func(*localcluster.Cluster, context.Context, string) error) *cobra.Command {
		subcommand := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)}
		command.AddCommand(
			setClusterAction(
				subcommand,
				nodeActionTimeout,
				func(ctx context.Context, cluster *localcluster.Cluster, arguments []string) error {
					return action(cluster, ctx, arguments[0])
				},
			),
		)
		return subcommand
	}
	addStopAction := func(use, summary string, stop func(*localcluster.Cluster, context.Context, string) error) {
		addAction(use, summary, func(cluster *localcluster.Cluster, ctx context.Context, id string) error {
			if err := stop(cluster, ctx, id); err != nil || !options.Wipe {
				return err
			}
			return cluster.WipeNode(id)
		})
	}
	addAction(
		"add ROLE",
		"Start a new node and print its ID",
		func(cluster *localcluster.Cluster, ctx context.Context, role string) error {
			if err := cluster.CheckUp(); err != nil {
				return err
			}
			id, err := cluster.AddNode(ctx, role, options)
			if err == nil {
				fmt.Println(id)
			}
			return err
		},
	)
	addAction(
		"restart ID",
		"Drain the node if it runs, and start it",
		func(cluster *localcluster.Cluster, ctx context.Context, id string) error {
			if node, err := cluster.GetNode(id); err == nil && !node.IsService() {
				if err := cluster.CheckUp(); err != nil {
					return err
				}
			}
			return cluster.RestartNode(ctx, id, options)
		},
	)
	addStopAction("stop ID", "Drain the node and stop it", (*localcluster.Cluster).StopNode)
	addStopAction("kill ID", "Send SIGKILL", (*localcluster.Cluster).KillNode)
	addAction("remove ID", "Kill the node and forget it", (*localcluster.Cluster).RemoveNode)
	addAction(
		"pause ID",
		"Send SIGSTOP",
		func(cluster *localcluster.Cluster, _ context.Context, id string) error { return cluster.PauseNode(id) },
	)
	addAction(
		"resume ID",
		"Send SIGCONT",
		func(cluster *localcluster.Cluster, _ context.Context, id string) error { return cluster.ResumeNode(id) },
	)
	var direction string
	addAction(
		"partition ID",
		"Stall the node's connections with peers, etcd and the store",
		func(cluster *localcluster.Cluster, ctx context.Context, id string) error {
			partition, known := map[string]emulator.Partition{"both": {Inbound: true, Outbound: true}, "inbound": {Inbound: true}, "outbound": {Outbound: true}}[direction]
			if !known {
				return fmt.Errorf("--direction is %q, expected both, inbound or outbound", direction)
			}
			return cluster.PartitionNode(ctx, id, partition)
		},
	).Flags().
		StringVar(&direction, "direction", "both", "the connections that stall: both, inbound or outbound")
	var delay time.Duration
	addAction(
		"slow ID",
		"Delay everything that the node sends to peers, etcd and the store",
		func(cluster *localcluster.Cluster, ctx context.Context, id string) error {
			if delay <= 0 {
				return fmt.Errorf("--delay is %s, expected a positive duration", delay)
			}
			return cluster.PartitionNode(ctx, id, emulator.Partition{Delay: delay})
		},
	).Flags().DurationVar(&delay, "delay", 50*time.Millisecond, "the added delay")
	addAction(
		"heal ID",
		"End the node's partition or delay",
		func(cluster *localcluster.Cluster, ctx context.Context, id string) error {
			return cluster.PartitionNode(ctx, id, emulator.Partition{})
		},
	)
	command.AddCommand(
		setClusterAction(
			&cobra.Command{Use: "list", Short: "List the processes", Args: cobra.NoArgs},
			time.Minute,
			listNodes,
		),
	)
	return command
}

func listNodes(_ context.Context, cluster *localcluster.Cluster, _ []string) error {
	state, err := cluster.ReadState()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tGENERATION\tPID\tRUNNING\tADDRESS\tHTTP")
	for _, node := range state.ListAll() {
		fmt.Fprintf(
			table,
			"%s\t%d\t%d\t%t\t%s\t%s\n",
			node.ID,
			node.Generation,
			node.PID,
			node.IsRunning(),
			node.Address,
			node.HTTPAddress,
		)
	}
	return table.Flush()
}
