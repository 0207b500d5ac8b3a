package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

func newRepairCommand(connection *connectionFlags) *cobra.Command {
	var apply bool
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
		cluster, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return runRepair(ctx, client, command.OutOrStdout(), locateRepairPreview(cluster.GetClusterId()), apply)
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
func runRepair(ctx context.Context, client *admin.Client, output io.Writer, preview repairPreview, apply bool) error {
	result, err := client.Repair(ctx, false)
	if err != nil {
		return err
	}
	if apply && len(result.GetRemaining()) > 0 {
		if err := preview.checkPlan(result.GetRemaining()); err != nil {
			printPlan(output, preview, result.GetRemaining())
			return err
		}
		if result, err = client.ApplyRepair(ctx, result); err != nil {
			printDamages(output, "outcome unknown", admin.NewDamageReports(result.GetRemaining()))
			return err
		}
	}
	printDamages(output, "repaired", admin.NewDamageReports(result.GetRepaired()))
	if len(result.GetRepaired()) > 0 && len(result.GetRemaining()) == 0 {
		// The leader verifies the checksums of the files only if it finds no other damage.
		if result, err = client.Repair(ctx, false); err != nil {
			return fmt.Errorf("verify the bucket after the repair: %w", err)
		}
	}
	if apply && len(result.GetRemaining()) == 0 {
		preview.removePlan()
	} else {
		printPlan(output, preview, result.GetRemaining())
	}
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

// printPlan also stores plan as the preview of the next --yes.
func printPlan(output io.Writer, preview repairPreview, plan []*seguepb.Damage) {
	printDamages(output, "damaged", admin.NewDamageReports(plan))
	if err := preview.storePlan(plan); err != nil && len(plan) > 0 {
		fmt.Fprintf(output, "this plan cannot be stored, so --yes will not be compared with it: %v\n", err)
	}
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
