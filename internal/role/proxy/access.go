package proxy

import (
	"context"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// newGuard returns nil without tokens.
func newGuard(env *node.Env) *access.Guard {
	guard := access.NewGuard(env.Security, env.Catalog)
	if guard != nil {
		guard.Logger = env.Logger
	}
	return guard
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
func (c *component) authorizeHeaders(fullMethod, authorization string) error {
	err := c.env.Security.AuthorizePublicCall(fullMethod, authorization)
	if method, isMilvus := strings.CutPrefix(fullMethod, milvusapi.MethodPrefix); err != nil && isMilvus &&
		c.guard.MayBeUser(authorization, method == "Connect") {
		return nil
	}
	return err
}
