package main

import (
	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop every process and keep the data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := localcluster.Open(getDirectory(command))
			if err != nil {
				return err
			}
			return cluster.Down()
		},
	}
}
