package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/ops/bulk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const formatUsage = "parquet, jsonl, npy or fvecs (default: by the file extension)"

func checkRetryTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return fmt.Errorf("--retry-timeout is %v, expected a positive duration", timeout)
	}
	return nil
}

func (f *connectionFlags) openSourceBucket(name string) (objstore.Store, error) {
	if f.s3.Bucket != "" {
		return nil, errors.New("--s3-bucket has no effect, because the URL names the bucket")
	}
	config, err := f.loadStoreConfig()
	if err != nil {
		return nil, err
	}
	config.Bucket = name
	return objstore.NewS3(config)
}

func newImportCommand(connection *connectionFlags) *cobra.Command {
	var options bulk.ImportOptions
	var firstKey int64
	var delimiter string
	command := &cobra.Command{
		Use:   "import PATH... --collection NAME",
		Short: "Upsert the rows of Parquet, JSON, CSV, NumPy or fvecs files",
		Long: "Upsert the rows of Parquet, JSON, CSV, NumPy or fvecs files. A path is a file, a directory or\n" +
			"s3://BUCKET/PREFIX. After an interruption, run the same command again; for files without keys, name\n" +
			"the first key, which is 0 by default.",
		Args: cobra.MinimumNArgs(1),
		RunE: connection.runWithClient(
			func(ctx context.Context, client *admin.Client, command *cobra.Command, paths []string) error {
				if command.Flags().Changed("first-key") {
					options.FirstKey = &firstKey
				}
				if options.Parallelism < 1 {
					return fmt.Errorf("--parallelism is %d, expected a positive number", options.Parallelism)
				}
				if err := checkRetryTimeout(options.RetryTimeout); err != nil {
					return err
				}
				if command.Flags().Changed("delimiter") {
					characters := []rune(strings.Replace(delimiter, `\t`, "\t", 1))
					if len(characters) != 1 || strings.ContainsAny(delimiter, "\"\r\n") {
						return fmt.Errorf(
							"--delimiter is %q, expected one character that is no quote or line break",
							delimiter,
						)
					}
					options.Delimiter = characters[0]
				}
				options.OpenBucket = connection.openSourceBucket
				display := newProgressDisplay(command.ErrOrStderr(), "import")
				options.Paths, options.Observer = paths, display
				rowCount, err := bulk.Import(ctx, milvuspb.NewMilvusServiceClient(client.GetConnection()), options)
				display.clearBar()
				if err != nil && rowCount > 0 {
					return fmt.Errorf(
						"%w\n%d rows were imported; an import with the same keys does not duplicate them",
						err,
						rowCount,
					)
				}
				if err == nil {
					fmt.Fprintf(
						command.OutOrStdout(),
						"imported %d rows into %s %s\n",
						rowCount,
						options.Collection,
						display.formatDuration(rowCount),
					)
				}
				return err
			},
		),
	}
	flags := command.Flags()
	flags.StringVar(&options.Collection, "collection", "", "the collection")
	flags.StringVar(&options.Partition, "partition", "", "the named partition that receives the rows")
	flags.StringVar(
		(*string)(&options.Format),
		"format",
		"",
		"parquet, jsonl, csv, tsv, npy or fvecs (default: by the file extension)",
	)
	flags.StringVar(
		&delimiter,
		"delimiter",
		"",
		`the separator of CSV values, such as ';' or '\t' (default: a comma, or a tab for tsv)`,
	)
	connection.addStoreFlagsTo(command)
	cobra.CheckErr(flags.MarkHidden("s3-bucket"))
	flags.BoolVar(
		&options.Create,
		"create",
		false,
		"create the collection if it is absent, from the schema that export stored or from the first file",
	)
	flags.StringVar(&options.KeyField, "key-field", "", "the column of the primary key (default id)")
	flags.StringSliceVar(
		&options.VectorFields,
		"vector-field",
		nil,
		"the vector columns; for npy and fvecs, the field that receives the vectors",
	)
	flags.StringVar(
		&options.Metric,
		"metric",
		"",
		"L2, IP or COSINE (default: the stored or existing metric, or COSINE)",
	)
	flags.Int32Var(&options.ShardCount, "shards", 0, "the initial number of shards (default: the stored number, or 4)")
	flags.Int64Var(
		&firstKey,
		"first-key",
		0,
		"number the rows of files without keys from this key; needed if the collection has rows or, except for "+
			"npy and fvecs, exists without automatic IDs",
	)
	flags.BoolVar(
		&options.Replace,
		"replace",
		false,
		"let the rows that --first-key numbers replace stored rows with other values",
	)
	flags.StringToStringVar(&options.Renames, "rename", nil, "COLUMN=FIELD pairs")
	flags.StringSliceVar(&options.Ignored, "ignore", nil, "columns to omit")
	flags.IntVar(&options.Parallelism, "parallelism", bulk.DefaultParallelism, "concurrent requests")
	flags.DurationVar(
		&options.RetryTimeout,
		"retry-timeout",
		bulk.DefaultRetryTimeout,
		"how long to repeat one request",
	)
	cobra.CheckErr(command.MarkFlagRequired("collection"))
	return command
}
