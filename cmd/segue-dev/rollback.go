package main

import (
	"github.com/spf13/cobra"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func newRollbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rollback",
		Short: "Return the cluster to generation 1, unless the gate is committed",
		Args:  cobra.NoArgs,
	}
	setRolloutAction(command, (*localcluster.Cluster).Rollback)
	return command
}
