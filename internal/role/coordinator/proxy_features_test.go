package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/feature"
)

func TestRoutingHasTheFeaturesThatAllProxiesShare(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		for index, expected := range []feature.Set{feature.Baseline, feature.GetSupported()} {
			c.runLocked(func() {
				proxy := c.nodes[[]string{"proxy-0", "proxy-1"}[index]]
				proxy.registration = proto.CloneOf(proxy.registration)
				proxy.registration.Features = uint64(feature.GetSupported())
			})
			time.Sleep(5 * time.Second)
			require.EqualValues(c, expected, c.getDirective("proxy-0").GetRouting().GetProxyFeatures())
		}
	})
}
