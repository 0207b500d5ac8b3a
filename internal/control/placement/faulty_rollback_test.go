package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackRestartsFaultyNodesOneAtATimeWhileAnotherServes(t *testing.T) {
	for name, test := range map[string]struct {
		capability, holders string
		nodes               []string
		isRollback          bool
		expectedGranted     string
	}{
		"two replicas":              {CapabilityQuery, "AB", []string{"Asd", "Bsd"}, true, "A"},
		"three replicas":            {CapabilityQuery, "ABC", []string{"Asd", "Bsd", "Csd"}, true, "A"},
		"one of three restarts":     {CapabilityQuery, "ABC", []string{"Ap", "Bsd", "Csd"}, true, ""},
		"the other replica loads":   {CapabilityQuery, "AB", []string{"A", "Bsd"}, true, ""},
		"the only replica":          {CapabilityQuery, "A", []string{"Asd", "B"}, true, ""},
		"no rollback":               {CapabilityQuery, "AB", []string{"Asd", "Bsd"}, false, ""},
		"proxies":                   {CapabilityProxy, "", []string{"Ad", "Bd", "Cd"}, true, "A"},
		"log nodes":                 {CapabilityLog, "", []string{"Ad", "Bd"}, true, "A"},
		"log nodes and no rollback": {CapabilityLog, "", []string{"Ad", "Bd"}, false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := parseNodes(test.capability, test.nodes...)
			for index := range nodes {
				nodes[index].Faulty, nodes[index].IsRollback = true, test.isRollback
			}
			shards := []Shard{{Key: firstKey, ReplicaCount: len(test.holders)}}
			plan := PlanDrains(nodes, shards, Replicas{firstKey: splitIDs(test.holders)}, nil)
			require.Equal(t, test.expectedGranted, strings.Join(plan.Granted, ""), plan.Blockers)
		})
	}
}
