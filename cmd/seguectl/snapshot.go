package main

import (
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/ops/admin"
)

func newSnapshotCommand(connection *connectionFlags) *cobra.Command {
	var collectionName string
	newCommand := func(name, summary, outcome string, change func(ctx context.Context, client *admin.Client, snapshotName string) error) *cobra.Command {
		return &cobra.Command{
			Use:   name + " NAME",
			Short: summary,
			Args:  cobra.ExactArgs(1),
			RunE: connection.runWithClient(
				func(ctx context.Context, client *admin.Client, command *cobra.Command, arguments []string) error {
					err := change(ctx, client, arguments[0])
					if err == nil {
						fmt.Fprintf(command.OutOrStdout(), "snapshot %s %s\n", arguments[0], outcome)
					}
					return err
				},
			),
		}
	}
	create := newCommand(
		"create",
		"Keep every write of a collection acknowledged so far",
		"created",
		func(ctx context.Context, client *admin.Client, name string) error {
			return client.CreateSnapshot(ctx, name, collectionName)
		},
	)
	create.Flags().StringVar(&collectionName, "collection", "", "the collection")
	cobra.CheckErr(create.MarkFlagRequired("collection"))
	restore := newCommand(
		"restore",
		"Copy a snapshot into a new collection",
		"restored",
		func(ctx context.Context, client *admin.Client, name string) error {
			return client.RestoreSnapshot(ctx, name, collectionName)
		},
	)
	restore.Flags().StringVar(&collectionName, "to", "", "the name of the new collection")
	cobra.CheckErr(restore.MarkFlagRequired("to"))
	drop := newCommand(
		"drop",
		"Release a snapshot's files",
		"dropped",
		func(ctx context.Context, client *admin.Client, name string) error {
			return client.DropSnapshot(ctx, name)
		},
	)
	list := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots",
		Args:  cobra.NoArgs,
		RunE:  connection.runWithClient(listSnapshots),
	}
	return newGroupCommand("snapshot", "Create, list, restore and drop snapshots", create, list, restore, drop)
}

func listSnapshots(ctx context.Context, client *admin.Client, command *cobra.Command, _ []string) error {
	snapshots, err := client.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tCOLLECTION\tCREATED\tSIZE")
	for _, snapshot := range snapshots {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", snapshot.GetName(), snapshot.GetCollectionName(),
			formatUnixMs(snapshot.GetCreatedUnixMs()), formatMiB(snapshot.GetSizeBytes()))
	}
	return table.Flush()
}
