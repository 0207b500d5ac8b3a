package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/base/buildinfo"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/ops/rollout"
)

// rolloutFlags are the flags that `upgrade run` and `upgrade rollback` share.
type rolloutFlags struct {
	options       rollout.Options
	command       rollout.CommandConfig
	inventoryPath string
	kubernetes    rollout.KubernetesConfig
	// stage is the latest one that runProcedure has reached, and targetGeneration the generation that it starts.
	stage            rollout.Stage
	targetGeneration uint32
}

// rolloutProcedure is rollout.Upgrade or rollout.Rollback.
type rolloutProcedure func(context.Context, rollout.Client, rollout.Platform, rollout.Options) error

// addTo takes the default of --build from f.
func (f *rolloutFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.command.Command, "restart-command", "", "shell command that applies $ACTION (restart or stop) "+
		"to $NODE_ID of $NODE_ROLE on $NODE_HOST; a restart must start $GENERATION")
	flags.StringVar(&f.inventoryPath, "inventory", "",
		"with --restart-command: file with the line \"ID ROLE [HOST]\" for each node of both releases")
	flags.Uint32Var(&f.options.Generation, "to", 0, "the generation of the binaries that the command starts")
	flags.StringVar(&f.command.Build, "build", f.command.Build,
		"the version of those binaries, as the status shows it; if empty, any build of the generation")
	flags.StringVar(
		&f.kubernetes.Release,
		"kubernetes",
		"",
		"name of the Helm release whose pods are restarted, with kubectl",
	)
	flags.StringVar(&f.kubernetes.Namespace, "namespace", "", "with --kubernetes (default: that of the context)")
	flags.StringVar(&f.kubernetes.Context, "context", "", "with --kubernetes (default: the current context)")
	flags.BoolVar(&f.options.OneAtATime, "one-at-a-time", false,
		"restart one node at a time instead of in the widest safe waves")
	flags.DurationVar(&f.options.StartTimeout, "start-timeout", 90*time.Second,
		"halt if a restarted node is not ready and makes no progress for this time; 0 disables the check")
	command.MarkFlagsOneRequired("restart-command", "kubernetes")
	command.MarkFlagsRequiredTogether("restart-command", "inventory")
	for _, name := range []string{"restart-command", "to", "build"} {
		command.MarkFlagsMutuallyExclusive("kubernetes", name)
	}
}

// runProcedure takes the target generation from the Helm release, from --to or from defaultGeneration.
func (f *rolloutFlags) runProcedure(
	ctx context.Context,
	client *admin.Client,
	command *cobra.Command,
	procedure rolloutProcedure,
	defaultGeneration uint32,
) error {
	startTime, options := time.Now(), f.options
	printLine := func(text string) {
		fmt.Fprintf(command.OutOrStdout(), "%6.1fs %s\n", time.Since(startTime).Seconds(), text)
	}
	options.OnStage = func(stage rollout.Stage) {
		f.stage = stage
		printLine(string(stage))
	}
	options.OnProgress = func(message string) { printLine("  " + message) }
	f.command.OnProgress, f.kubernetes.OnProgress = options.OnProgress, options.OnProgress
	if f.kubernetes.Release != "" {
		platform, err := rollout.NewKubernetesPlatform(ctx, f.kubernetes)
		if err != nil {
			return err
		}
		options.Generation = platform.GetGeneration()
		f.targetGeneration = options.Generation
		printLine(
			fmt.Sprintf(
				"target: the pod templates of release %s, generation %d",
				f.kubernetes.Release,
				options.Generation,
			),
		)
		return procedure(ctx, client, platform, options)
	}
	options.Generation = cmp.Or(options.Generation, defaultGeneration)
	f.command.Generation, f.targetGeneration = options.Generation, options.Generation
	text, err := os.ReadFile(f.inventoryPath)
	if err == nil {
		f.command.Inventory, err = rollout.ParseInventory(string(text))
	}
	if err != nil {
		return fmt.Errorf("--inventory: %w", err)
	}
	platform, err := rollout.NewCommandPlatform(f.command)
	if err != nil {
		return err
	}
	printLine(fmt.Sprintf("target: generation %d, build %s", options.Generation, cmp.Or(f.command.Build, "any")))
	return errors.Join(procedure(ctx, client, platform, options), platform.WaitForCommands(ctx))
}

func newRunCommand(connection *connectionFlags) *cobra.Command {
	flags := &rolloutFlags{command: rollout.CommandConfig{Build: buildinfo.GetVersion()}}
	options := &flags.options
	var isConfirmed, skipsRehearsal bool
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
		cluster, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		options.FinalGeneration = options.Generation
		if options.Until == rollout.StageFinalized || options.Until == rollout.StageConverted {
			if err := confirmAction(command, formatFinalizationWarning(options.Generation), isConfirmed); err != nil {
				return err
			}
		}
		if !skipsRehearsal {
			options.BeforeFinalize = func(ctx context.Context, generation uint32) error {
				return requireRehearsal(ctx, client, command, generation)
			}
		}
		err = flags.runProcedure(ctx, client, command, rollout.Upgrade, admin.FindNewestGeneration(cluster))
		if errors.Is(err, rollout.ErrHalted) || err != nil && flags.stage != "" && ctx.Err() == nil {
			statusContext, cancel := context.WithTimeout(ctx, remedyStatusTimeout)
			defer cancel()
			current, _ := client.GetStatus(statusContext)
			writeGeneration := max(cluster.GetWriteGeneration(), current.GetWriteGeneration())
			return fmt.Errorf("%w\nRepeat the command to continue%s", err, flags.formatRemedy(cluster, writeGeneration))
		}
		return err
	}
	command := &cobra.Command{
		Use:   "run",
		Short: "Restart every node on a new release while the cluster serves; repeat it to continue",
		Long: "Restarts every node on a new release while the cluster serves, and stops before finalization unless --until\n" +
			"says otherwise. Repeat it to continue. --to and --build default to those of this seguectl.",
		Args: cobra.NoArgs,
		RunE: connection.runWithClient(run),
	}
	flags.addTo(command)
	addSkipRehearsalFlag(command, &skipsRehearsal)
	command.Flags().StringVar((*string)(&options.Until), "until", string(rollout.StageRestarted),
		"the last stage: restarted, finalized or converted")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "finalize without asking for confirmation")
	command.Flags().DurationVar(&options.CanaryDuration, "canary-duration", 30*time.Second,
		"how long one node of each role runs the release before the others restart")
	command.Flags().Float64Var(&options.Limits.MaxFailureFraction, "max-failure-fraction", 0.01,
		"halt if a larger share of the requests of 10 s fails; 0 disables the check")
	command.Flags().DurationVar(&options.Limits.MaxSearchP99, "max-search-p99", time.Second,
		"halt if the p99 of searches is higher for most of 10 s; 0 disables the check")
	command.Flags().Float64Var(&options.Limits.MinRecall, "min-recall", 0.85,
		"halt if the measured recall of a collection is lower, or if replicas of two releases differ; 0 disables both")
	return command
}

func newRollbackCommand(connection *connectionFlags) *cobra.Command {
	flags := &rolloutFlags{}
	run := func(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
		cluster, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		var generation uint32
		if flags.kubernetes.Release == "" && flags.options.Generation == 0 {
			if generation, err = findRollbackGeneration(cluster, flags.command.Build); err != nil {
				return err
			}
		}
		return flags.runProcedure(ctx, client, command, rollout.Rollback, generation)
	}
	command := &cobra.Command{
		Use:   "rollback",
		Short: "Cancel a finalization, and restart every node on the previous release",
		Long: "Cancels a finalization, and restarts every node on the generation that the cluster writes, or with --build\n" +
			"on an earlier build of it. Once generation 2 is written, it needs --to or --build. With --kubernetes, run\n" +
			"`helm rollback` first. Repeat it to continue.",
		Args: cobra.NoArgs,
		RunE: connection.runWithClient(run),
	}
	flags.addTo(command)
	return command
}
