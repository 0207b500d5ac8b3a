package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestAssignmentWithoutAnOwnerKeepsThePreviousOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.client.SetAssignments([]*seguepb.LogAssignment{{Log: testLog}})
		c.appendValues("x")
		require.Equal(c, []string{"x"}, c.readValues())
	})
}
