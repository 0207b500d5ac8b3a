package proxy

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/unary"
)

// newGuard returns nil without tokens.
func newGuard(env *node.Env, routes *router) *access.Guard {
	failedLogins := promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "segue_proxy_failed_logins_total", Help: "Calls that were refused for a missing or wrong credential.",
	})
	guard := access.NewGuard(env.Security, env.Catalog)
	if guard == nil {
		return nil
	}
	guard.Logger = env.Logger
	guard.OnFailedLogin = failedLogins.Inc
	// These are the kinds of node through which a user's call can have an effect.
	connectAny := func(addresses []string) (grpc.ClientConnInterface, error) {
		if len(addresses) == 0 {
			return nil, errors.New("no node is known")
		}
		return env.Peers.GetTransientConnection(selectRandom(addresses)), nil
	}
	guard.PeerReaders = []access.PeerReader{
		newPeerReader(env.GetLeaderConnection),
		newPeerReader(func() (grpc.ClientConnInterface, error) {
			return connectAny(env.GetDirective().GetLogNodeAddresses())
		}),
		newPeerReader(func() (grpc.ClientConnInterface, error) {
			return connectAny(
				selectRandom(selectRandom(routes.GetRouting().GetCollections()).GetShards()).GetAddresses(),
			)
		}),
	}
	return guard
}

// selectRandom returns the zero value if values is empty.
func selectRandom[Value any](values []Value) (selected Value) {
	if len(values) > 0 {
		selected = values[rand.IntN(len(values))]
	}
	return selected
}

func newPeerReader(connect func() (grpc.ClientConnInterface, error)) access.PeerReader {
	return func(ctx context.Context) (*seguepb.AccessRecord, error) {
		connection, err := connect()
		if err != nil {
			return nil, err
		}
		return seguepb.NewPeerClient(connection).ReadAccess(ctx, &seguepb.ReadAccessRequest{})
	}
}

// Every collection of a call comes from one of these methods, which check its privilege after any alias is resolved.

func (b backend) FindCollection(ctx context.Context, name string) (*milvusapi.Collection, error) {
	return findPermittedCollection(ctx, name, b.nameResolver.FindCollection)
}

func (b backend) FindCachedCollection(ctx context.Context, name string) (*milvusapi.Collection, error) {
	return findPermittedCollection(ctx, name, b.nameResolver.FindCachedCollection)
}

func (b backend) GetCurrentRouting(ctx context.Context) (*seguepb.Routing, error) {
	routing, err := b.nameResolver.GetCurrentRouting(ctx)
	return access.FilterRouting(ctx, routing), err
}

func findPermittedCollection(
	ctx context.Context, name string, find func(context.Context, string) (*milvusapi.Collection, error),
) (*milvusapi.Collection, error) {
	collection, err := find(ctx, name)
	if err == nil {
		err = access.CheckScope(ctx, access.GetScope(collection))
	}
	if err != nil {
		return nil, err
	}
	return collection, nil
}

// authorizeHeaders refuses a gRPC call before its body is read, unless it has a token or may be from a user.
func (c *component) authorizeHeaders(call *unary.Call, fullMethod string) (needsVerification bool, err error) {
	authorization := call.GetAuthorization()
	err = c.env.Security.AuthorizePublicCall(fullMethod, authorization)
	if status.Code(err) != codes.Unauthenticated {
		return false, err
	}
	if strings.HasPrefix(fullMethod, milvusapi.MethodPrefix) {
		if isLogin, isVerified := c.guard.PeekLogin(authorization); isLogin {
			return !isVerified, nil
		}
	}
	c.guard.ReportInvalidToken(access.WithClientAddress(context.Background(), call.GetClientAddress()))
	return false, err
}

// verifyLogin is unary.Config.Verify.
func (c *component) verifyLogin(ctx context.Context, authorization string) error {
	ctx = access.WithClientAddress(ctx, unary.FindCall(ctx).GetClientAddress())
	if _, err := c.guard.Authorize(ctx, authorization, access.Login); err != nil {
		return status.Error(milvusapi.GetErrorCodes(err).GRPCCode, err.Error())
	}
	return nil
}
