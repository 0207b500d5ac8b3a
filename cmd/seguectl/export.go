package main

import (
	"context"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/ops/bulk"
)

func newExportCommand(connection *connectionFlags) *cobra.Command {
	var options bulk.ExportOptions
	command := &cobra.Command{
		Use:   "export FILE --collection NAME",
		Short: "Write a collection to a Parquet, JSON Lines, NumPy or fvecs file",
		Args:  cobra.ExactArgs(1),
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, paths []string) error {
				if err := checkRetryTimeout(options.RetryTimeout); err != nil {
					return err
				}
				display := newProgressDisplay(command.ErrOrStderr(), "export")
				options.Path, options.Observer = paths[0], display
				rowCount, err := bulk.Export(ctx, milvuspb.NewMilvusServiceClient(client.GetConnection()), options)
				if display.clearBar(); err == nil {
					fmt.Fprintf(
						command.OutOrStdout(),
						"exported %d rows to %s %s\n",
						rowCount,
						options.Path,
						display.formatDuration(rowCount),
					)
				}
				return err
			},
		),
	}
	flags := command.Flags()
	flags.StringVar(&options.Collection, "collection", "", "the collection")
	flags.StringVar(&options.Partition, "partition", "", "export only this named partition")
	flags.StringVar((*string)(&options.Format), "format", "", formatUsage)
	flags.StringVar(
		&options.VectorField,
		"vector-field",
		"",
		"for npy and fvecs, the field to write (default: the only vector field)",
	)
	flags.DurationVar(
		&options.RetryTimeout,
		"retry-timeout",
		bulk.DefaultRetryTimeout,
		"how long to repeat one request",
	)
	cobra.CheckErr(command.MarkFlagRequired("collection"))
	return command
}
