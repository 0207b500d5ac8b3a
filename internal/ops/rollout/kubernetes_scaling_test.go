package rollout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// removalRecorder is a fakeCluster that records the argument of RemoveStoppedNodes.
type removalRecorder struct {
	*fakeCluster
	removedIDs []string
}

func (c *removalRecorder) RemoveStoppedNodes(_ context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	c.removedIDs = append(c.removedIDs, ids...)
	return c.status, nil
}

func TestRestartRemovesOnlyTheStoppedPodsBeyondTheReplicaCount(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		set := kubernetesObject{Kind: "StatefulSet"}
		set.Metadata.Name, set.Spec.Replicas = "shop-proxy", 2
		set.Metadata.Labels = map[string]string{roleLabel: "proxy", generationLabel: "3"}
		platform := &KubernetesPlatform{generation: 3, objects: []kubernetesObject{set}, listingTime: time.Now()}
		c := &removalRecorder{fakeCluster: newFakeCluster()}
		c.status.StoppedNodeIds = []string{
			"shop-proxy-1",
			"shop-proxy-2",
			"shop-proxy-10",
			"shop-proxy-proxy-2",
			"west-proxy-2",
			"7",
		}
		r := newRollout(c, platform, Options{})
		r.isRestarting = true
		require.NoError(t, r.repeatStep(t.Context(), r.retireNodes))
		require.Equal(t, []string{"shop-proxy-2", "shop-proxy-10"}, c.removedIDs)
	})
}
