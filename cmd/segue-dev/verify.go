package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/dev/verify"
)

// heavyFlags are the defaults with --heavy.
var heavyFlags = map[string]string{"write-rate": "120", "batch-rows": "256", "rows": "20000"}

func formatHeavyFlags() string {
	var text []string
	for _, name := range slices.Sorted(maps.Keys(heavyFlags)) {
		text = append(text, "--"+name+"="+heavyFlags[name])
	}
	return strings.Join(text, " ")
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Inject faults under load through an upgrade, and check the recorded history",
		Long: "Starts a generation-1 cluster, then upgrades, rolls back, upgrades, finalizes and converts it while clients write\n" +
			"and read and seeded faults hit every role. With --endpoint, only the clients run. A failed seed leaves its history,\n" +
			"its events and the nodes' logs in a subdirectory of --dir (default: the temporary directory).",
		Args: cobra.NoArgs,
	}
	config := verify.Config{Cluster: localcluster.Config{QueryNodeCount: 3}}
	flags := command.Flags()
	addClusterFlags(flags, &config.Cluster)
	// The run determines these two.
	_ = errors.Join(flags.MarkHidden("generation"), flags.MarkHidden("relay"))
	flags.Uint64Var(&config.Seed, "seed", 0, "the first seed (default: random)")
	seedCount := flags.Uint64("seed-count", 1, "number of consecutive seeds")
	parallelism := flags.Int("parallel", 1, "number of seeds that run at once; each needs about 2 cores and 1 GiB")
	flags.DurationVar(&config.Duration, "duration", 2*time.Minute, "minimum time under load, for each seed")
	flags.DurationVar(
		&config.OutageDuration,
		"outage",
		0,
		"instead of the upgrade, stop the coordinators, etcd and the bucket for this time each",
	)
	flags.BoolVar(
		&config.Downgrade,
		"downgrade",
		false,
		"after the upgrade, also downgrade and restart on the old binaries",
	)
	flags.BoolVar(&config.Features, "features", false,
		"instead of the upgrade, run on generation 3 with text, sparse and float16 fields and schema changes")
	flags.StringSliceVar(&config.Faults, "faults", nil, "inject only these of "+strings.Join(verify.ListFaults(), ", "))
	flags.StringSliceVar(&config.FaultRoles, "fault-roles", nil, "select the nodes of a fault only from these roles")
	flags.StringSliceVar(&config.Endpoints, "endpoint", nil, "HOST:PORT of each proxy or balancer of a running cluster")
	flags.StringVar(&config.Token, "token", "", "with --endpoint: the cluster's token")
	flags.StringVar(&config.CAFile, "tls-ca", "", "with --endpoint: connect with TLS, and trust these PEM authorities")
	flags.IntVar(
		&config.CollectionCount,
		"collections",
		4,
		"number of collections; the first is idle, and scripts get one more",
	)
	flags.IntVar(
		&config.RowCount,
		"rows",
		1000,
		"initial rows per collection; shards and segments grow with it, and from about 50000 on, searches probe the index",
	)
	flags.IntVar(&config.ShardCount, "shards", 0, "initial shards per collection (default: 1 to 3)")
	flags.Float64Var(&config.WriteRate, "write-rate", 40, "write requests per second")
	flags.Float64Var(&config.ReadRate, "read-rate", 80, "read requests per second")
	flags.IntVar(&config.BatchRowCount, "batch-rows", 32, "the most rows in a write; the mean is about a fifth of it")
	isHeavy := flags.Bool("heavy", false, "write thousands of rows per second: "+formatHeavyFlags())
	historyPath := flags.String("history", "", "only check this saved history")
	keep := flags.Bool("keep", false, "also keep the directory of a seed that passes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *historyPath != "" {
			return checkHistoryFile(*historyPath)
		}
		if *seedCount < 1 || *parallelism < 1 || *parallelism > 1 && config.Cluster.BasePort != 0 {
			return fmt.Errorf(
				"--seed-count is %d and --parallel is %d, expected at least 1, and no --base-port in parallel runs",
				*seedCount,
				*parallelism,
			)
		}
		for name, value := range heavyFlags {
			if *isHeavy && !flags.Changed(name) {
				_ = flags.Set(name, value)
			}
		}
		if !flags.Changed("seed") {
			config.Seed = rand.Uint64N(1e9)
		}
		if config.Directory = os.TempDir(); command.Flag("dir").Changed {
			config.Directory = getDirectory(command)
		}
		if *seedCount == 1 {
			config.Progress = os.Stdout
		}
		var failedCount atomic.Int64
		var group errgroup.Group
		group.SetLimit(*parallelism)
		for offset := uint64(0); offset < *seedCount && command.Context().Err() == nil; offset++ {
			seedConfig := config
			seedConfig.Seed += offset
			group.Go(func() error {
				if err := verifySeed(command.Context(), seedConfig, *keep); err != nil {
					failedCount.Add(1)
					fmt.Printf("seed %d: FAIL: %v\n", seedConfig.Seed, err)
				}
				return nil
			})
		}
		if _ = group.Wait(); failedCount.Load() > 0 || command.Context().Err() != nil {
			return errors.Join(
				fmt.Errorf("%d of %d seeds failed", failedCount.Load(), *seedCount),
				command.Context().Err(),
			)
		}
		fmt.Printf("seeds %d to %d passed\n", config.Seed, config.Seed+*seedCount-1)
		return nil
	}
	return command
}

// verifySeed runs one seed in a new subdirectory of config.Directory.
func verifySeed(ctx context.Context, config verify.Config, keep bool) (err error) {
	if err := errors.Join(ctx.Err(), os.MkdirAll(config.Directory, 0o755)); err != nil {
		return err
	}
	if config.Directory, err = os.MkdirTemp(
		config.Directory,
		fmt.Sprintf("segue-verify-%d-", config.Seed),
	); err != nil {
		return err
	}
	result, err := verify.Run(ctx, config)
	if err != nil {
		return fmt.Errorf("%w; see %s", err, config.Directory)
	}
	summary := fmt.Sprintf(
		"%.0f s, %d faults, %d shards; %s",
		result.Elapsed.Seconds(),
		result.FaultCount,
		result.ShardCount,
		formatReport(result.Report),
	)
	if len(result.Violations) > 0 {
		return fmt.Errorf("%s\n  see %s", summary, filepath.Join(config.Directory, verify.HistoryFileName))
	}
	if fmt.Printf("seed %d: ok: %s\n", config.Seed, summary); keep {
		return nil
	}
	return os.RemoveAll(config.Directory)
}

func checkHistoryFile(path string) error {
	operations, err := history.ReadFile(path)
	if err != nil {
		return err
	}
	report := history.Check(operations)
	if fmt.Println(formatReport(report)); len(report.Violations) > 0 {
		return fmt.Errorf("%s has violations", path)
	}
	return nil
}

func formatReport(report *history.Report) string {
	var text strings.Builder
	for _, class := range history.Classes {
		fmt.Fprintf(&text, "%d/%d %s, ", report.Classes[class].SucceededCount, report.Classes[class].GetTotal(), class)
	}
	fmt.Fprintf(&text, "%d written rows, ", report.WrittenRowCount)
	fmt.Fprintf(
		&text,
		"%d unknown outcomes, %d row states, %d exact counts, %d snapshot scans",
		report.Classes[history.ClassWrite].UnknownCount,
		report.ObservationCount,
		report.ExactCountCount,
		report.SnapshotScanCount,
	)
	if len(report.Violations) > 0 {
		fmt.Fprintf(&text, "\n  violations: %v", report.ViolationCounts)
	}
	for _, violation := range report.Violations {
		fmt.Fprintf(&text, "\n  %s", violation)
	}
	return text.String()
}
