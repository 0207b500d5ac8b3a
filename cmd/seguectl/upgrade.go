package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/ops/admin"
)

func newUpgradeCommand(connection *connectionFlags) *cobra.Command {
	cancel := &cobra.Command{
		Use:   "cancel",
		Short: "Reopen a proposed or armed gate",
		Args:  cobra.NoArgs,
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
				cluster, err := client.CancelUpgrade(ctx)
				if err == nil {
					fmt.Fprintf(
						command.OutOrStdout(),
						"The gate is %s. %s\n",
						cluster.GetGate(),
						formatAdmission(cluster.GetWriteGeneration()),
					)
				}
				return err
			},
		),
	}
	return newGroupCommand(
		"upgrade",
		"Plan, run, finalize or undo an upgrade",
		newRunCommand(connection),
		newRollbackCommand(connection),
		newRehearseCommand(connection),
		newPlanCommand(connection),
		newFinalizeCommand(connection),
		cancel,
	)
}

// formatAdmission describes the binaries that a gate admits which is not pending.
func formatAdmission(writeGeneration uint32) string {
	if writeGeneration > gate.DowngradeTarget {
		return fmt.Sprintf("Generation %d may start, and no earlier one.", writeGeneration)
	}
	return "Rollback is possible."
}

func newPlanCommand(connection *connectionFlags) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "plan",
		Short: "Show the next steps, and what blocks each",
		Args:  cobra.NoArgs,
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
				cluster, err := client.GetStatus(ctx)
				if err != nil {
					return err
				}
				output, steps := command.OutOrStdout(), admin.PlanUpgrade(cluster)
				if asJSON {
					return printJSON(output, steps)
				}
				for index, step := range steps {
					if step.Done {
						step.Action = "done"
					}
					fmt.Fprintf(output, "%d. %s: %s\n", index+1, step.Name, step.Action)
					for _, blocker := range step.Blockers {
						fmt.Fprintf(output, "   blocked: %s\n", blocker)
					}
				}
				return nil
			},
		),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newFinalizeCommand(connection *connectionFlags) *cobra.Command {
	var dryRun, confirmed, skipsRehearsal bool
	var generation uint32
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Let the cluster write the new formats, which ends the possibility of rollback",
		Args:  cobra.NoArgs,
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
				output := command.OutOrStdout()
				cluster, err := client.FinalizeUpgradeTo(ctx, generation, true)
				if err != nil {
					return err
				}
				if !skipsRehearsal {
					if err := requireRehearsal(ctx, client, command, generation); err != nil {
						return err
					}
				}
				if dryRun {
					fmt.Fprintf(output, "Nothing blocks finalization. The gate is still %s.\n", cluster.GetGate())
					return nil
				}
				if err := confirmAction(command, formatFinalizationWarning(generation), confirmed); err != nil {
					return err
				}
				if cluster, err = client.FinalizeUpgradeTo(ctx, generation, false); err == nil {
					fmt.Fprintf(
						output,
						"The gate is %s. Follow the conversion with `seguectl status --watch`.\n",
						cluster.GetGate(),
					)
				}
				return err
			},
		),
	}
	command.Flags().
		Uint32Var(&generation, "to", 0, "the generation to write (default: 2); generation 3 has no downgrade")
	addSkipRehearsalFlag(command, &skipsRehearsal)
	command.Flags().BoolVar(&dryRun, "dry-run", false, "only check what would block finalization")
	command.Flags().BoolVar(&confirmed, "yes", false, "do not ask for confirmation")
	return command
}

// formatFinalizationWarning accepts the value of --to, which is 0 if it is absent.
func formatFinalizationWarning(generation uint32) string {
	const warning = "After the next write, old binaries refuse to start and rollback is impossible: "
	if generation > gate.MaxDefaultTarget {
		return warning + fmt.Sprintf("generation %d has no downgrade.", generation)
	}
	return warning + "only a downgrade, which rewrites all data, leads back."
}

// confirmAction prints warning, and reads "yes" from standard input unless isConfirmed is set.
func confirmAction(command *cobra.Command, warning string, isConfirmed bool) error {
	fmt.Fprintln(command.OutOrStdout(), warning)
	if isConfirmed {
		return nil
	}
	fmt.Fprint(command.OutOrStdout(), "Type yes to continue: ")
	if answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n'); strings.TrimSpace(answer) != "yes" {
		return errors.New("not confirmed, and nothing was changed; pass --yes to skip the question")
	}
	return nil
}
