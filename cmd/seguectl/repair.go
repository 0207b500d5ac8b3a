package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
)

func newRepairCommand(connection *connectionFlags) *cobra.Command {
	var apply bool
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
		return runRepair(ctx, client, command.OutOrStdout(), apply)
	}
	command := &cobra.Command{
		Use: "repair", Short: "Show, or with --yes apply, the remedies for missing, corrupt and outdated objects",
		Args: cobra.NoArgs,
		RunE: connection.runWithClient(run),
	}
	command.Flags().BoolVar(&apply, "yes", false, "apply the remedies, also those that lose data")
	return command
}

// runRepair fails if any damage remains.
func runRepair(ctx context.Context, client *admin.Client, output io.Writer, apply bool) error {
	result, err := client.Repair(ctx, apply)
	if err != nil {
		printDamages(output, "outcome unknown", admin.NewDamageReports(result.GetRemaining()))
		return err
	}
	printDamages(output, "repaired", admin.NewDamageReports(result.GetRepaired()))
	if len(result.GetRepaired()) > 0 && len(result.GetRemaining()) == 0 {
		// The leader verifies the checksums of the files only if it finds no other damage.
		if result, err = client.Repair(ctx, false); err != nil {
			return fmt.Errorf("verify the bucket after the repair: %w", err)
		}
	}
	printDamages(output, "damaged", admin.NewDamageReports(result.GetRemaining()))
	switch remainingCount := len(result.GetRemaining()); {
	case remainingCount > 0 && apply:
		return fmt.Errorf(
			"damaged objects that remain: %d; read their remedies before you pass --yes again",
			remainingCount,
		)
	case remainingCount > 0:
		return fmt.Errorf("damaged objects: %d; pass --yes to apply the remedies", remainingCount)
	}
	fmt.Fprintln(output, "no object is damaged")
	return nil
}

func printDamages(output io.Writer, label string, damages []admin.DamageReport) {
	for _, damage := range damages {
		subject, remedyLabel := damage.Key, "remedy"
		if damage.CollectionName != "" {
			subject += fmt.Sprintf(" (collection %s)", damage.CollectionName)
		}
		if damage.LosesData {
			remedyLabel = "remedy, WITH LOSS"
		}
		fmt.Fprintf(
			output,
			"%s: %s\n  problem: %s\n  %s: %s\n",
			label,
			subject,
			damage.Problem,
			remedyLabel,
			damage.Remedy,
		)
	}
}
