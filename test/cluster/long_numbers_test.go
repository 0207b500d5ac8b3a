package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestLongNumberIsRoundedBesideAPreviousRelease(t *testing.T) {
	directory := getPreviousDirectory(t)
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.NewGeneration
	c := startCluster(t, config)
	c.callTextCollection("collections/create", `"dimension": 2, "consistencyLevel": "Strong"`)
	c.callTextCollection("entities/insert", `"data": [{"id": 1, "vector": [1, 2], "amount": 0.12345678901234567891},
		{"id": 2, "vector": [1, 2], "amount": 0.12345678901234567892}, {"id": 3, "vector": [1, 2], "amount": 1}]`)
	requireKeys := func(expected string) {
		for _, filter := range []string{"amount == 0.12345678901234567891", "amount <= 0.12345678901234567891"} {
			rows := c.callTextCollection("entities/query", `"filter": "`+filter+`"`)
			require.JSONEq(t, expected, rows.Get("#.id").Raw, filter)
		}
	}
	requireKeys("[1]")

	expectedKeys := "[1]"
	if precedesRevisedRules(directory) {
		expectedKeys = "[1, 2]"
	}
	for _, role := range []string{localcluster.RoleQuery, localcluster.RoleProxy} {
		c.restartRoleFrom(role, directory)
		requireKeys(expectedKeys)
		c.restartRoleFrom(role, binDirectory)
	}
}
