package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/codec"
)

// newFixtureWithoutVersion1 returns a node of generation 2 that links no codec of generation 1.
func newFixtureWithoutVersion1(t *testing.T, writeGeneration, convertedGeneration uint32) *fixture {
	f, all := newFixture(t), allcodecs.NewSet()
	f.config.Generation = 2
	f.config.Codecs = codec.Set{
		Segments: all.Segments[1:], Records: all.Records[1:], Indexes: all.Indexes[1:], Tombstones: all.Tombstones[1:],
	}
	f.storeGenerations(writeGeneration, convertedGeneration)
	return f
}

func (f *fixture) storeGenerations(writeGeneration, convertedGeneration uint32) {
	_, err := f.bucket.UpdateCluster(f.t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.ClusterId, cluster.LogCount = "test", 1
		cluster.Gate, cluster.ConvertedGeneration = gate.New(writeGeneration), convertedGeneration
		return nil
	})
	require.NoError(f.t, err)
}

func TestABinaryBelowTheLowerBoundIsRefusedWithoutEtcd(t *testing.T) {
	expectedMessages := map[uint32]string{1: "cannot write generation 1", 2: "cannot read generation 1"}
	for writeGeneration, expected := range expectedMessages {
		t.Run(expected, func(t *testing.T) {
			f := newFixtureWithoutVersion1(t, writeGeneration, 1)
			f.etcd.Stop()
			f.startNode()
			err := f.waitForExit()
			require.ErrorIs(t, err, gate.ErrRefused)
			require.ErrorContains(t, err, expected)
		})
	}
}

// A restore lowers converted_generation and then lists the nodes, so a node that it misses must see the new value.
func TestANodeChecksTheLowerBoundAfterItRegisters(t *testing.T) {
	f := newFixtureWithoutVersion1(t, 2, 2)
	f.runAtRegistration(func() bool { return true }, func() { f.storeGenerations(2, 1) })
	f.startNode()
	require.ErrorContains(t, f.waitForExit(), "cannot read generation 1")
	select {
	case <-f.started:
		require.Fail(t, "a refused node created its components")
	default:
	}
}

func TestANodeWithoutEtcdExitsWhenTheLowerBoundExcludesIt(t *testing.T) {
	f := newFixtureWithoutVersion1(t, 2, 2)
	f.startNode()
	f.waitForStart()
	f.etcd.Stop()
	f.storeGenerations(2, 1)
	require.ErrorIs(t, f.waitForExit(), gate.ErrRefused)
}
