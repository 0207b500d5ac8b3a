package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/ops/rollout"
)

func makeReleaseStatus(writeGeneration uint32, releases ...release) *seguepb.ClusterStatus {
	// A leader of 0.7.0 also allows the rollback under a gate that is open at generation 2.
	cluster := &seguepb.ClusterStatus{Gate: "open", WriteGeneration: writeGeneration, RollbackAllowed: true}
	for _, running := range releases {
		cluster.Nodes = append(cluster.Nodes, &seguepb.NodeStatus{
			Registration: &seguepb.NodeRegistration{Generation: running.generation, Build: running.build},
		})
	}
	return cluster
}

func TestRollbackGenerationIsThatOfThePreviousReleaseOrRefused(t *testing.T) {
	for name, test := range map[string]struct {
		cluster *seguepb.ClusterStatus
		build   string
		// expectedGeneration is 0 for a refusal.
		expectedGeneration uint32
	}{
		"to generation 1":              {makeReleaseStatus(1, release{3, "new"}), "", 1},
		"a cancelled finalization":     {makeReleaseStatus(2, release{3, "new"}), "", 0},
		"an earlier build":             {makeReleaseStatus(2, release{3, "new"}), "old", 3},
		"a build that still runs":      {makeReleaseStatus(1, release{3, "new"}, release{1, "old"}), "old", 1},
		"a build of either generation": {makeReleaseStatus(1, release{3, "new"}), "old", 0},
		"a build of two generations":   {makeReleaseStatus(2, release{3, "old"}, release{2, "old"}), "old", 0},
	} {
		generation, err := findRollbackGeneration(test.cluster, test.build)
		if test.expectedGeneration == 0 {
			require.ErrorIs(t, err, admin.ErrRefused, name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, test.expectedGeneration, generation, name)
		}
	}
}

func TestRemedyNamesThePreviousRelease(t *testing.T) {
	flags := &rolloutFlags{command: rollout.CommandConfig{Build: "new"}, targetGeneration: 3}
	before := makeReleaseStatus(2, release{3, "old"}, release{3, "new"})
	require.Contains(t, flags.formatRemedy(before, 2), "`seguectl upgrade rollback --to 3 --build old`")
	require.Contains(t, flags.formatRemedy(makeReleaseStatus(1, release{1, "old"}), 2), "cannot start")
	flags.kubernetes = rollout.KubernetesConfig{Release: "shop", Namespace: "search", Context: "east"}
	require.Equal(t, ", or run `helm rollback shop --namespace search --kube-context east` and then "+
		"`seguectl upgrade rollback --kubernetes shop --namespace search --context east`", flags.formatRemedy(before, 2))
}
