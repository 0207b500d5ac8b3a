package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/ops/backup"
	"github.com/segue-db/segue/internal/transport/security"
)

// defaultBackupMiBPerSecond leaves most of a bucket's bandwidth to the cluster.
const defaultBackupMiBPerSecond = 100

// backupFlags are the flags of one backup command.
type backupFlags struct {
	connection   *connectionFlags
	locationURL  string
	mibPerSecond uint32
	asJSON       bool
}

// backupAction is the body of a backup command.
type backupAction func(
	f *backupFlags, ctx context.Context, location *backup.Location, command *cobra.Command, arguments []string,
) error

func newBackupCommand(connection *connectionFlags) *cobra.Command {
	newCommand := func(use, summary string, arguments cobra.PositionalArgs, action backupAction) (*cobra.Command, *backupFlags) {
		f := &backupFlags{connection: connection}
		command := &cobra.Command{Use: use, Short: summary, Args: arguments}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			ctx, cancel := connection.newContext(command)
			defer cancel()
			connection.s3.IdleTimeout = backup.IdleTimeout
			location, err := f.openLocation(ctx)
			if err != nil {
				return fmt.Errorf("--location: %w", err)
			}
			location.OnNotice = newProgressDisplay(command.ErrOrStderr(), command.Name()).ReportNotice
			return action(f, ctx, location, command, arguments)
		}
		connection.addStoreFlagsTo(command)
		command.Flags().StringVar(&f.locationURL, "location", "", "s3://BUCKET/PREFIX or file:///PATH; "+
			"SEGUE_BACKUP_S3_* replaces the cluster's --s3-* settings for it")
		cobra.CheckErr(command.MarkFlagRequired("location"))
		return command, f
	}
	newTransfer := func(use, summary string, arguments cobra.PositionalArgs, limit uint32, action backupAction) *cobra.Command {
		command, f := newCommand(use, summary, arguments, action)
		command.Flags().Uint32Var(&f.mibPerSecond, "mib-per-second", limit, "limit of the bandwidth; 0 is no limit")
		command.Flags().BoolVar(&f.asJSON, "json", false, "print JSON")
		return command
	}
	list, listFlags := newCommand("list", "List the backups, oldest first", cobra.NoArgs, (*backupFlags).listBackups)
	list.Flags().BoolVar(&listFlags.asJSON, "json", false, "print JSON")
	var options backup.PruneOptions
	prune, _ := newCommand(
		"prune [NAME...]",
		"Delete backups, and the files that no other backup has",
		cobra.ArbitraryArgs,
		func(_ *backupFlags, ctx context.Context, location *backup.Location, command *cobra.Command, names []string) error {
			options.Names = names
			return pruneBackups(ctx, location, command, options)
		},
	)
	prune.Flags().
		IntVar(&options.KeepCount, "keep", 0, "also delete what precedes the last N complete backups of each cluster")
	prune.Flags().
		BoolVar(&options.BreaksLock, "break-lock", false, "continue after a killed prune, or in a full bucket")
	return newGroupCommand("backup", "Copy the cluster to another bucket or a directory, and restore it",
		newTransfer("create [NAME]", "Keep every write acknowledged so far; NAME defaults to the time and the cluster",
			cobra.MaximumNArgs(1), defaultBackupMiBPerSecond, (*backupFlags).createBackup),
		newTransfer("verify NAME", "Read every file of a backup", cobra.ExactArgs(1), 0, (*backupFlags).verifyBackup),
		newTransfer("restore NAME", "Fill an empty bucket, on which the nodes of a new cluster then start",
			cobra.ExactArgs(1), 0, (*backupFlags).restoreBackup),
		list, prune)
}

func (f *backupFlags) openLocation(ctx context.Context) (*backup.Location, error) {
	cluster, err := f.connection.loadStoreConfig()
	if err != nil {
		return nil, err
	}
	config := cluster
	for name, value := range map[string]*string{
		"ENDPOINT": &config.Endpoint, "REGION": &config.Region, "ACCESS_KEY": &config.AccessKey, "SECRET_KEY": &config.SecretKey,
	} {
		*value = cmp.Or(os.Getenv("SEGUE_BACKUP_S3_"+name), *value)
	}
	if config.AccessKey != cluster.AccessKey {
		config.SessionToken = os.Getenv("SEGUE_BACKUP_S3_SESSION_TOKEN")
	}
	if caFile := os.Getenv("SEGUE_BACKUP_S3_TLS_CA"); caFile != "" {
		if config.TLS, err = (security.TLSFiles{CAFile: caFile}).LoadClientConfig(); err != nil {
			return nil, err
		}
	}
	if config.Endpoint == cluster.Endpoint && strings.HasPrefix(f.locationURL+"/", "s3://"+cluster.Bucket+"/") {
		return nil, fmt.Errorf(
			"%s is in the cluster's own bucket, expected another bucket or a directory",
			f.locationURL,
		)
	}
	return backup.OpenLocation(ctx, f.locationURL, config)
}

func (f *backupFlags) newOptions(command *cobra.Command) (options backup.Options, clearProgress func()) {
	display := newProgressDisplay(command.ErrOrStderr(), command.Name())
	return backup.Options{
		BytesPerSecond: uint64(f.mibPerSecond) << 20,
		OnProgress:     display.reportBytes,
	}, display.clearBar
}

func (f *backupFlags) printResult(command *cobra.Command, outcome string, result backup.Result) error {
	if f.asJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	_, err := fmt.Fprintf(
		command.OutOrStdout(),
		"backup %s %s: %d collections of generation %d; copied %d of %d files, %s of %s\n",
		result.Name,
		outcome,
		len(result.Collections),
		result.Generation,
		result.CopiedFileCount,
		result.FileCount,
		formatMiB(result.CopiedBytes),
		formatMiB(result.SizeBytes),
	)
	return err
}

func (f *backupFlags) createBackup(
	ctx context.Context,
	location *backup.Location,
	command *cobra.Command,
	names []string,
) error {
	if slices.Contains(names, "") {
		return errors.New("the backup name is empty")
	}
	name := append(names, "")[0]
	// CreateBackup refuses a bucket that is not the endpoint's.
	bucket, err := f.connection.connectStore(ctx)
	if err != nil {
		return err
	}
	create := func(_ context.Context, client *admin.Client, _ *cobra.Command, _ []string) error {
		options, clearProgress := f.newOptions(command)
		result, err := location.CreateBackup(ctx, name, client, bucket, options)
		if clearProgress(); err != nil {
			return err
		}
		return f.printResult(command, "created", result)
	}
	return f.connection.runWithClient(create)(command, nil)
}

func (f *backupFlags) restoreBackup(
	ctx context.Context,
	location *backup.Location,
	command *cobra.Command,
	names []string,
) error {
	bucket, err := f.connection.openStore(ctx)
	if err != nil {
		return err
	}
	options, clearProgress := f.newOptions(command)
	result, err := location.RestoreBackup(ctx, names[0], bucket, options)
	clearProgress()
	if errors.Is(err, backup.ErrBucketInUse) && f.connection.directory != "" {
		return fmt.Errorf("%w; `segue-dev up --services-only` with a new directory starts such a bucket", err)
	} else if err != nil {
		return err
	}
	return f.printResult(command, "restored", result)
}

func (f *backupFlags) verifyBackup(
	ctx context.Context,
	location *backup.Location,
	command *cobra.Command,
	names []string,
) error {
	options, clearProgress := f.newOptions(command)
	summary, err := location.VerifyBackup(ctx, names[0], options)
	if clearProgress(); err != nil {
		return err
	}
	if f.asJSON {
		return printJSON(command.OutOrStdout(), summary)
	}
	fmt.Fprintf(
		command.OutOrStdout(),
		"backup %s is intact: %d files, %s\n",
		summary.Name,
		summary.FileCount,
		formatMiB(summary.SizeBytes),
	)
	return nil
}

func (f *backupFlags) listBackups(
	ctx context.Context,
	location *backup.Location,
	command *cobra.Command,
	_ []string,
) error {
	summaries, err := location.ListBackups(ctx)
	if err != nil {
		return err
	}
	if f.asJSON {
		return printJSON(command.OutOrStdout(), summaries)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tCREATED\tGENERATION\tCOLLECTIONS\tSIZE")
	for _, summary := range summaries {
		fmt.Fprintf(
			table,
			"%s\t%s\t%s\t%d\t%d\t%s\n",
			summary.Name,
			summary.State,
			summary.CreationTime.Format(time.RFC3339),
			summary.Generation,
			len(summary.Collections),
			formatMiB(summary.SizeBytes),
		)
	}
	return table.Flush()
}

func pruneBackups(
	ctx context.Context,
	location *backup.Location,
	command *cobra.Command,
	options backup.PruneOptions,
) error {
	if command.Flags().Changed("keep") && options.KeepCount < 1 {
		return fmt.Errorf("--keep is %d, expected at least 1", options.KeepCount)
	}
	result, err := location.PruneBackups(ctx, options)
	for _, name := range result.Names {
		fmt.Fprintf(command.OutOrStdout(), "backup %s deleted\n", name)
	}
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "deleted %d files, %s\n", result.FileCount, formatMiB(result.SizeBytes))
	}
	return err
}
