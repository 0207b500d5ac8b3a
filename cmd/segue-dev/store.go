package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// latencyFlag parses P50,P99 into Conditions.
type latencyFlag struct{ conditions *emulator.Conditions }

func (f latencyFlag) Type() string { return "P50,P99" }

func (f latencyFlag) String() string {
	return fmt.Sprintf("%g,%g", f.conditions.LatencyP50Milliseconds, f.conditions.LatencyP99Milliseconds)
}

func (f latencyFlag) Set(value string) error {
	if _, err := fmt.Sscanf(
		value+"\n",
		"%g,%g\n",
		&f.conditions.LatencyP50Milliseconds,
		&f.conditions.LatencyP99Milliseconds,
	); err != nil {
		return fmt.Errorf("expected P50,P99 in milliseconds: %w", err)
	}
	return nil
}

// addConditionFlags binds the store's controls. Their defaults are the values in conditions.
func addConditionFlags(flags *pflag.FlagSet, conditions *emulator.Conditions) {
	flags.Float64Var(
		&conditions.MiBPerSecond,
		"mib-per-second",
		conditions.MiBPerSecond,
		"the store's bandwidth, shared by all clients; 0 is unlimited",
	)
	flags.Float64Var(
		&conditions.ConnectionMiBPerSecond,
		"connection-mib-per-second",
		conditions.ConnectionMiBPerSecond,
		"bandwidth of each connection; 0 is unlimited",
	)
	flags.Var(latencyFlag{conditions}, "latency-ms", "the store's first-byte latency")
	flags.Float64Var(
		&conditions.ErrorFraction,
		"error-fraction",
		conditions.ErrorFraction,
		"fraction of the store's requests that get status 503",
	)
	flags.Float64Var(
		&conditions.LostResponseFraction,
		"lost-response-fraction",
		conditions.LostResponseFraction,
		"fraction of the store's requests that are applied without a response",
	)
	flags.Float64Var(&conditions.EmptyResponseFraction, "empty-response-fraction", conditions.EmptyResponseFraction,
		"fraction of the uploads that get status 200 without a result, and create no object")
	flags.Float64Var(&conditions.CorruptUploadFraction, "corrupt-upload-fraction", conditions.CorruptUploadFraction,
		"fraction of the uploads in which one bit is inverted in transit")
	flags.Float64Var(&conditions.ListingLagSeconds, "listing-lag-seconds", conditions.ListingLagSeconds,
		"time for which listings miss each write and deletion")
}

// copyChangedFlags sets, in target, each single-valued flag that the user gave in source.
func copyChangedFlags(target, source *pflag.FlagSet) (err error) {
	source.Visit(func(flag *pflag.Flag) {
		if repeatable := flag.Name == "server-flag" ||
			flag.Name == "server-env"; err == nil && !repeatable &&
			target.Lookup(flag.Name) != nil {
			err = target.Set(flag.Name, flag.Value.String())
		}
	})
	return err
}

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Change the object store's conditions, and print them with its counters",
		Long:  "Changes the given conditions while the emulator runs, and keeps the others.",
		Args:  cobra.NoArgs,
	}
	bindFlags := func(flags *pflag.FlagSet, conditions *emulator.Conditions) *pflag.FlagSet {
		addConditionFlags(flags, conditions)
		flags.BoolVar(
			&conditions.Outage,
			"outage",
			conditions.Outage,
			"close every request's connection; end with --outage=false",
		)
		return flags
	}
	bindFlags(command.Flags(), &emulator.Conditions{})
	reset := command.Flags().Bool("reset", false, "start from an unthrottled store without faults")
	return setClusterAction(
		command,
		time.Minute,
		func(ctx context.Context, cluster *localcluster.Cluster, _ []string) error {
			if err := cluster.CheckUp(); err != nil {
				return err
			}
			status, err := cluster.GetStoreStatus(ctx)
			if err != nil {
				return err
			}
			if *reset {
				status.Conditions = emulator.Conditions{}
			}
			if err := copyChangedFlags(bindFlags(&pflag.FlagSet{}, &status.Conditions), command.Flags()); err != nil {
				return err
			}
			if err := cluster.SetStoreConditions(ctx, status.Conditions); err != nil {
				return err
			}
			encoder := json.NewEncoder(os.Stdout)
			encoder.SetIndent("", "  ")
			return encoder.Encode(status)
		},
	)
}
