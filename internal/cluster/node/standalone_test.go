package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestAStandaloneNodeWithoutEtcdFindsItsPeerInTheDirective(t *testing.T) {
	registration := &seguepb.NodeRegistration{Address: "own"}
	p := &process{
		config: Config{Capabilities: []string{CapabilityQuery}},
		env:    &Env{Membership: newFixture(t).registry, Registration: registration},
	}
	// The listing fails with this context.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for address, expected := range map[string]bool{"own": false, "": false, "peer": true} {
		p.env.directive.Store(&seguepb.NodeDirective{Logs: []*seguepb.LogAssignment{{OwnerAddress: address}}})
		require.Equal(t, expected, p.hasSubstitutes(ctx), address)
		route := &seguepb.CollectionRoute{Shards: []*seguepb.ShardRoute{{Addresses: []string{address}}}}
		routing := &seguepb.Routing{Collections: []*seguepb.CollectionRoute{route}}
		p.env.directive.Store(&seguepb.NodeDirective{Routing: routing})
		require.Equal(t, expected, p.hasSubstitutes(ctx), address)
	}
}
