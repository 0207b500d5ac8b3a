package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/storage/inspect"
)

var codecs = allcodecs.NewSet()

func newInspectCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect OBJECT",
		Short: "Verify and decode a local file or a bucket key, and print it as JSON",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := connection.newContext(command)
			defer cancel()
			description, err := describeFileOrKey(ctx, connection, arguments[0])
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return printJSON(command.OutOrStdout(), description)
		},
	}
	connection.addStoreFlagsTo(command)
	return command
}

func describeFileOrKey(ctx context.Context, connection *connectionFlags, name string) (*inspect.Description, error) {
	if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		return inspect.DescribeObject(codecs, data)
	}
	store, err := connection.openStore(ctx)
	if err != nil {
		return nil, fmt.Errorf("not a local file, and %w", err)
	}
	return inspect.DescribeKey(ctx, codecs, store, name)
}

func newCheckCommand(connection *connectionFlags) *cobra.Command {
	var asJSON, strict bool
	command := &cobra.Command{
		Use:   "check",
		Short: "Verify every checksum in the bucket, and list missing and unreferenced files",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			store, err := connection.openStore(command.Context())
			if err != nil {
				return err
			}
			ctx, cancel := connection.newContext(command)
			defer cancel()
			result, err := inspect.CheckBucket(ctx, store)
			if err != nil {
				return err
			}
			if output := command.OutOrStdout(); asJSON {
				err = printJSON(output, result)
			} else {
				for _, problem := range result.Problems {
					fmt.Fprintf(
						output,
						"%s %s: %s\n",
						map[bool]string{true: "missing", false: "damaged"}[problem.Missing],
						problem.Key,
						problem.Error,
					)
				}
				for _, warning := range result.Warnings {
					fmt.Fprintf(output, "warning %s: %s\n", warning.Key, warning.Error)
				}
				for _, key := range result.UnreferencedKeys {
					fmt.Fprintln(output, "unreferenced", key)
				}
				fmt.Fprintf(
					output,
					"verified %d objects (%s); %d missing or damaged, %d unreferenced\n",
					result.VerifiedObjectCount,
					formatMiB(result.VerifiedBytes),
					len(result.Problems),
					len(result.UnreferencedKeys),
				)
			}
			if len(result.Problems) > 0 || strict && len(result.UnreferencedKeys) > 0 {
				return fmt.Errorf(
					"the check found %d missing or damaged objects and %d unreferenced ones",
					len(result.Problems),
					len(result.UnreferencedKeys),
				)
			}
			return err
		},
	}
	connection.addStoreFlagsTo(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&strict, "strict", false, "also fail if a file is unreferenced")
	return command
}
