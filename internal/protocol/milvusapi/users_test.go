package milvusapi

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	grantOperation  = milvuspb.OperatePrivilegeType_Grant
	revokeOperation = milvuspb.OperatePrivilegeType_Revoke
)

// grantBackend has the collection catalog with the alias current, and the collection shop.orders.
type grantBackend struct{ Backend }

func (grantBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{
		Collections: []*Collection{
			{Name: "catalog", Collection: &seguepb.CollectionRecord{Id: 1}},
			{Name: "shop.orders", Database: "shop", Collection: &seguepb.CollectionRecord{Id: 2}},
		},
		Aliases:   map[string]uint64{"current": 1, "shop.latest": 2},
		Databases: map[string]*seguepb.Database{"shop": {}},
	}
}

func (b grantBackend) GetCurrentRouting(ctx context.Context) (*seguepb.Routing, error) {
	return access.FilterRouting(ctx, b.GetRouting()), nil
}

func (grantBackend) RequireGeneration(context.Context, uint32) error { return nil }

func (grantBackend) RefreshNames(context.Context, string) error { return nil }

func (grantBackend) GetCollectionState(context.Context, uint64) (*seguepb.CollectionState, error) {
	return &seguepb.CollectionState{}, nil
}

// grantFixture has the role reader without grants. ctx is an operator's.
type grantFixture struct {
	t      *testing.T
	ctx    context.Context
	server *Server
	guard  *access.Guard
}

func newGrantFixture(t *testing.T) grantFixture {
	const token = "operator-token-0123456789"
	policy, err := security.NewPolicy(
		security.Config{OperatorTokens: []string{token}, NodeTokens: []string{"node-token-0123456789"}})
	require.NoError(t, err)
	f := grantFixture{t: t, server: NewServer(grantBackend{})}
	f.guard = access.NewGuard(policy, catalog.New(objstore.NewMemory()))
	f.ctx, err = AuthorizeMethod(t.Context(), f.guard, security.EncodeToken(token), "OperatePrivilege")
	require.NoError(t, err)
	require.NoError(t, access.CreateRole(f.ctx, "reader"))
	return f
}

func makeGrantEntity(object, privilege, name string) *milvuspb.GrantEntity {
	return &milvuspb.GrantEntity{
		Role: &milvuspb.RoleEntity{Name: "reader"}, Object: &milvuspb.ObjectEntity{Name: object}, ObjectName: name,
		Grantor: &milvuspb.GrantorEntity{Privilege: &milvuspb.PrivilegeEntity{Name: privilege}},
	}
}

func (f grantFixture) setObjectGrant(entity *milvuspb.GrantEntity, operation milvuspb.OperatePrivilegeType) error {
	_, err := f.server.OperatePrivilege(f.ctx, &milvuspb.OperatePrivilegeRequest{Entity: entity, Type: operation})
	return err
}

func (f grantFixture) setGrant(privilege, database, name string, operation milvuspb.OperatePrivilegeType) error {
	entity := makeGrantEntity("", privilege, name)
	_, err := f.server.OperatePrivilegeV2(f.ctx, &milvuspb.OperatePrivilegeV2Request{
		Role: entity.Role, Grantor: entity.Grantor, DbName: database, CollectionName: name, Type: operation,
	})
	return err
}

func (f grantFixture) listGrants() []*milvuspb.GrantEntity {
	response, err := f.server.SelectGrant(f.ctx, &milvuspb.SelectGrantRequest{
		Entity: &milvuspb.GrantEntity{Role: &milvuspb.RoleEntity{Name: "reader"}, DbName: "*"},
	})
	require.NoError(f.t, err)
	return response.GetEntities()
}

func TestGlobalGrantKeepsItsCollection(t *testing.T) {
	f := newGrantFixture(t)
	for _, privilege := range []string{"CollectionReadOnly", "CollectionAdmin", "Search", "All", "*"} {
		entity := makeGrantEntity(globalObject, privilege, "catalog")
		require.NoError(t, f.setObjectGrant(entity, grantOperation))
		listed := f.listGrants()
		require.Len(t, listed, 1)
		assert.Equal(t, "catalog", listed[0].GetObjectName())
		assert.Equal(t, collectionObject, listed[0].GetObject().GetName())
		for _, revoked := range []*milvuspb.GrantEntity{listed[0], entity} {
			require.NoError(t, f.setObjectGrant(revoked, revokeOperation))
			require.Empty(t, f.listGrants())
			require.NoError(t, f.setObjectGrant(listed[0], grantOperation))
		}
		require.NoError(t, f.setObjectGrant(listed[0], revokeOperation))
	}
	err := f.setObjectGrant(makeGrantEntity(globalObject, "DropCollection", "catalog"), grantOperation)
	assert.ErrorContains(t, err, `only on the collection "*"`)
	require.NoError(t, f.setObjectGrant(makeGrantEntity(globalObject, "DropCollection", "*"), grantOperation))
	assert.Equal(t, globalObject, f.listGrants()[0].GetObject().GetName())
}

func TestGlobalRevocationIsRefusedWhileItsWidenedGrantRemains(t *testing.T) {
	f, entity := newGrantFixture(t), makeGrantEntity(globalObject, "All", "catalog")
	// An earlier release has stored entity in this form.
	require.NoError(t, f.setGrant("All", "default", "*", grantOperation))
	require.NoError(t, f.setObjectGrant(entity, grantOperation))
	require.ErrorContains(t, f.setObjectGrant(entity, revokeOperation), `has All on the collection "*"`)
	require.NoError(t, f.setObjectGrant(makeGrantEntity(globalObject, "All", "*"), revokeOperation))
	require.NoError(t, f.setObjectGrant(entity, revokeOperation))
	assert.Empty(t, f.listGrants())
}

func TestJavaRevocationThatMissesItsDatabaseIsRefused(t *testing.T) {
	f, entity := newGrantFixture(t), makeGrantEntity(collectionObject, "Query", "orders")
	require.NoError(t, f.setGrant("Query", "shop", "orders", grantOperation))
	require.NoError(t, f.setObjectGrant(entity, revokeOperation), "another SDK means the selected database")
	f.ctx = metadata.NewIncomingContext(f.ctx, metadata.Pairs(userAgentHeader, "grpc-java-netty/1.59.1"))
	require.ErrorContains(t, f.setObjectGrant(entity, revokeOperation), "revokePrivilegeV2")
	require.NoError(t, f.setGrant("Query", "shop", "orders", revokeOperation))
	assert.NoError(t, f.setObjectGrant(entity, revokeOperation))
}

func TestGrantAndRevocationByAnAliasAreRefused(t *testing.T) {
	f := newGrantFixture(t)
	for _, names := range [][3]string{
		{"default", "current", "catalog"}, {"shop", "latest", "orders"}, {"*", "latest", "orders"},
	} {
		database, alias, collection := names[0], names[1], names[2]
		require.ErrorContains(t, f.setGrant("Query", database, alias, grantOperation), collection)
		require.NoError(t, f.setGrant("Query", database, collection, grantOperation))
		require.ErrorContains(t, f.setGrant("Query", database, alias, revokeOperation), collection)
		require.NoError(t, f.setGrant("Query", database, collection, revokeOperation))
		require.NoError(t, f.setGrant("Query", database, alias, revokeOperation))
	}
	assert.NoError(t, f.setGrant("Query", "shop", "current", grantOperation), "the alias is in another database")

	// The name has become an alias after this grant.
	grant := &seguepb.Grant{Privilege: "Query", Collection: "current"}
	require.NoError(t, access.SetGrant(f.ctx, "reader", access.GrantTarget{Grant: grant}, true))
	require.NoError(t, f.setGrant("Query", "default", "current", revokeOperation))
	assert.Len(t, f.listGrants(), 1)
}

func TestCompactionStateNeedsThePrivilegeOnItsCollection(t *testing.T) {
	f := newGrantFixture(t)
	require.NoError(t, access.CreateUser(f.ctx, "tenant", "password"))
	require.NoError(t, access.SetMembership(f.ctx, "tenant", "reader", true))
	require.NoError(t, f.setGrant("Compaction", "default", "catalog", grantOperation))
	ctx, err := AuthorizeMethod(t.Context(), f.guard, security.EncodeToken("tenant:password"), "GetCompactionState")
	require.NoError(t, err)
	for id, expected := range map[int64]error{1: nil, 2: ErrCollectionNotFound} {
		_, err = f.server.GetCompactionState(ctx, &milvuspb.GetCompactionStateRequest{CompactionID: id})
		assert.ErrorIs(t, err, expected)
		_, err = f.server.GetCompactionStateWithPlans(ctx, &milvuspb.GetCompactionPlansRequest{CompactionID: id})
		assert.ErrorIs(t, err, expected)
	}
}
