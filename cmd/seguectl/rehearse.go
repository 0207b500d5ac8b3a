package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

const (
	// defaultRehearsalDuration lets the budget rise to several GiB/s under search load.
	defaultRehearsalDuration = 2 * time.Minute
	maxRehearsalDuration     = 24 * time.Hour
	// A finalization accepts a rehearsal of maxRehearsalAge, and otherwise runs one.
	maxRehearsalAge = 10 * time.Minute
)

func newRehearseCommand(connection *connectionFlags) *cobra.Command {
	var asJSON bool
	var duration time.Duration
	request := &seguepb.RehearsalRequest{}
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
		if duration < time.Millisecond || duration > maxRehearsalDuration {
			return fmt.Errorf("--duration is %s, expected 1ms to %s", duration, maxRehearsalDuration)
		}
		request.DurationMs = uint32(duration.Milliseconds())
		fmt.Fprintf(command.ErrOrStderr(), "Converting a sample for up to %s, and then comparing rows.\n", duration)
		report, err := client.RehearseUpgrade(ctx, request)
		switch {
		case err != nil:
			return err
		case report.Generation == 0:
			cluster, err := client.GetStatus(ctx)
			if err != nil {
				return fmt.Errorf("nothing was rehearsed: %w", err)
			}
			return newNoRehearsalError(cluster)
		case asJSON:
			err = printJSON(command.OutOrStdout(), report)
		default:
			err = printRehearsal(command.OutOrStdout(), report)
		}
		return errors.Join(err, report.CheckProblems())
	}
	command := &cobra.Command{
		Use: "rehearse", Short: "Try the new formats on a sample and forecast the conversion; the gate stays open",
		Args: cobra.NoArgs, RunE: connection.runWithClient(run),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.Flags().
		DurationVar(&duration, "duration", defaultRehearsalDuration, "how long the sample is converted, at most")
	command.Flags().
		Uint32Var(&request.TargetGeneration, "to", 0, "the generation to try (default: that of a finalize without --to)")
	return command
}

// newNoRehearsalError explains a rehearsal whose target the cluster writes already.
func newNoRehearsalError(cluster *seguepb.ClusterStatus) error {
	writeGeneration, newestGeneration := cluster.GetWriteGeneration(), uint32(0)
	for _, node := range cluster.GetNodes() {
		newestGeneration = max(newestGeneration, node.GetRegistration().GetGeneration())
	}
	if newestGeneration > writeGeneration {
		return fmt.Errorf("nothing was rehearsed: the cluster writes generation %d already; "+
			"pass `--to %d` to rehearse the newest generation of its nodes", writeGeneration, newestGeneration)
	}
	return errors.New("the cluster writes the newest generation of its nodes, so there is nothing to rehearse")
}

func addSkipRehearsalFlag(command *cobra.Command, skipsRehearsal *bool) {
	command.Flags().
		BoolVar(skipsRehearsal, "skip-rehearsal", false, "finalize without a rehearsal, or in spite of its problems")
}

// requireRehearsal prints a recent or a new rehearsal, and fails if that has found a problem.
func requireRehearsal(ctx context.Context, client *admin.Client, command *cobra.Command, generation uint32) error {
	cluster, err := client.GetStatus(ctx)
	if err != nil || cluster.GetGate() == "armed" {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Without a recent rehearsal, a sample is first converted for up to %s.\n",
		defaultRehearsalDuration)
	report, err := client.RehearseUpgrade(ctx, &seguepb.RehearsalRequest{
		TargetGeneration: generation, DurationMs: uint32(defaultRehearsalDuration.Milliseconds()),
		MaxAgeMs: uint32(maxRehearsalAge.Milliseconds()),
	})
	if status.Code(err) == codes.Unimplemented {
		fmt.Fprintln(command.OutOrStdout(), "The cluster's release has no rehearsal, so there is no forecast.")
		return nil
	}
	if err == nil && report.Generation != 0 {
		err = errors.Join(printRehearsal(command.OutOrStdout(), report), report.CheckProblems())
	}
	if err != nil {
		return fmt.Errorf("%w; nothing was changed, and --skip-rehearsal overrides this", err)
	}
	return nil
}

func printRehearsal(output io.Writer, report admin.RehearsalReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Rehearsed generation %d on %s of %s.\n\n",
		report.Generation, formatMiB(report.SampledBytes), formatMiB(report.InputBytes))
	fmt.Fprintln(table, "COLLECTION\tCOMPARED ROWS\tDIFFERENCES\tRECALL BEFORE\tRECALL AFTER")
	for _, name := range slices.Sorted(maps.Keys(report.Collections)) {
		compared := report.Collections[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%.3f\t%.3f\n",
			name, compared.RowCount, compared.DifferenceCount, compared.OldRecall, compared.NewRecall)
	}
	fmt.Fprintln(table, "\nNODE\tPEAK MEMORY\tLIMIT\tPEAK DISK\tLIMIT")
	for _, node := range report.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.ID, formatMiB(node.PeakMemoryBytes),
			formatMiB(node.MemoryLimitBytes), formatMiB(node.PeakDiskBytes), formatMiB(node.DiskLimitBytes))
	}
	fmt.Fprintf(table, "\nForecast: the conversion takes %s, transfers %s in %d requests, and stores %s.\n",
		time.Duration(report.ForecastSeconds*float64(time.Second)).Round(time.Second),
		formatMiB(report.ForecastTransferredBytes), report.ForecastRequestCount, formatMiB(report.ForecastBytes))
	return table.Flush()
}
