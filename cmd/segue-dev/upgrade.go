package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Upgrade the cluster to a later generation while it serves",
		Args:  cobra.NoArgs,
	}
	options := setRolloutAction(command, (*localcluster.Cluster).Upgrade)
	command.Flags().
		StringVar((*string)(&options.Until), "until", string(localcluster.StageConverted), "the last stage: restarted, finalized or converted")
	return command
}

func addRolloutFlags(flags *pflag.FlagSet, options *localcluster.UpgradeOptions) {
	flags.BoolVar(
		&options.OneAtATime,
		"one-at-a-time",
		options.OneAtATime,
		"restart one node at a time instead of in the widest safe waves",
	)
	flags.BoolVar(&options.WipeCaches, "wipe-caches", options.WipeCaches, "restart each node with an empty cache")
}

// setRolloutAction makes command call run with progress output, and returns the options that it will pass.
func setRolloutAction(
	command *cobra.Command,
	run func(*localcluster.Cluster, context.Context, localcluster.UpgradeOptions) error,
) *localcluster.UpgradeOptions {
	options := &localcluster.UpgradeOptions{}
	addRolloutFlags(command.Flags(), options)
	command.Flags().
		Uint32Var(&options.Generation, "newer", localcluster.NewGeneration, "the newer of the two generations")
	command.Flags().Uint32Var(&options.OlderGeneration, "older", 0, "the older one (default: the one before --newer)")
	binDirectory := command.Flags().String("bin-dir", "", "take the server binaries from this directory from now on")
	setClusterAction(command, 2*time.Hour, func(ctx context.Context, cluster *localcluster.Cluster, _ []string) error {
		if err := checkBinDirectory(*binDirectory); err != nil {
			return err
		}
		if *binDirectory != "" {
			if err := cluster.UpdateConfig(
				func(config *localcluster.Config) { config.BinDirectory = *binDirectory },
			); err != nil {
				return err
			}
		}
		start := time.Now()
		options.OnProgress = func(message string) { fmt.Printf("%6.1fs   %s\n", time.Since(start).Seconds(), message) }
		options.OnStage = func(stage localcluster.Stage) { fmt.Printf("%6.1fs %s\n", time.Since(start).Seconds(), stage) }
		return run(cluster, ctx, *options)
	})
	return options
}
