package access

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	operatorToken, applicationToken = "operator-token-0123456789", "application-token-0123456789"
	password                        = "pass:word"
	login                           = "shop:" + password
)

func init() { passwordCost = bcrypt.MinCost }

// fixture has two proxies on one bucket, and the user shop with the role custom. ctx is an operator's on near.
type fixture struct {
	t         *testing.T
	ctx       context.Context
	bucket    *objstore.Memory
	near, far *Guard
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	return createFixture(t)
}

func createFixture(t *testing.T) fixture {
	policy, err := security.NewPolicy(security.Config{
		OperatorTokens: []string{operatorToken}, ApplicationTokens: []string{applicationToken},
		NodeTokens: []string{"node-token-0123456789"},
	})
	require.NoError(t, err)
	f := fixture{t: t, bucket: objstore.NewMemory()}
	f.near, f.far = NewGuard(policy, catalog.New(f.bucket)), NewGuard(policy, catalog.New(f.bucket))
	require.NoError(t, f.far.reloadRules(t.Context()))
	f.ctx, err = f.near.Authorize(t.Context(), security.EncodeToken(operatorToken), "ManageOwnership")
	require.NoError(t, err)
	require.NoError(t, CreateUser(f.ctx, "shop", password))
	require.NoError(t, CreateRole(f.ctx, "custom"))
	require.NoError(t, SetMembership(f.ctx, "shop", "custom", true))
	return f
}

func (f fixture) checkCall(guard *Guard, credential string, privilege Privilege, collection string) error {
	ctx, err := guard.Authorize(f.t.Context(), security.EncodeToken(credential), privilege)
	if err != nil {
		return err
	}
	return CheckScope(ctx, Scope{Collection: collection})
}

func (f fixture) setGrant(privilege, collection string, isGranted bool) error {
	grant := &seguepb.Grant{Privilege: privilege, Collection: collection}
	return SetGrant(f.ctx, "custom", GrantTarget{Grant: grant}, isGranted)
}

func TestGrantWorksOnAnotherProxyBeforeItPolls(t *testing.T) {
	f := newFixture(t)
	require.ErrorIs(t, f.checkCall(f.far, login, "Search", "items"), ErrDenied)
	require.NoError(t, f.setGrant("Search", "items", true))
	assert.NoError(t, f.checkCall(f.far, login, "Search", "items"))
	assert.NoError(t, f.checkCall(f.far, login, AnyGrant, "items"))
	assert.True(t, f.far.IsPermitted(security.EncodeToken(login), "Search", Scope{Collection: "items"}))
	for privilege, collection := range map[Privilege]string{"Search": "other", AnyGrant: "other", "Query": "items"} {
		assert.ErrorIs(t, f.checkCall(f.far, login, privilege, collection), ErrDenied)
		assert.False(t, f.far.IsPermitted(security.EncodeToken(login), privilege, Scope{Collection: collection}))
	}
	assert.False(t, f.far.IsPermitted(security.EncodeToken(login+"x"), "Search", Scope{Collection: "items"}))

	require.NoError(t, f.setGrant("Search", "items", false))
	assert.ErrorIs(t, f.checkCall(f.near, login, "Search", "items"), ErrDenied)
	require.NoError(t, f.far.reloadRules(f.ctx))
	assert.ErrorIs(t, f.checkCall(f.far, login, "Search", "items"), ErrDenied)
}

func TestListOfCollectionsHasAGrantFromAnotherProxy(t *testing.T) {
	f := newFixture(t)
	ctx, err := f.far.Authorize(t.Context(), security.EncodeToken(login), AnyGrant)
	require.NoError(t, err)
	require.NoError(t, f.setGrant("Search", "items", true))
	routes := []*seguepb.CollectionRoute{{Name: "items"}, {Name: "other"}}
	assert.Equal(t, routes[:1], FilterRouting(ctx, &seguepb.Routing{Collections: routes}).GetCollections())
}

func TestVerifiedPasswordEndsWithItsChangeOrItsUser(t *testing.T) {
	f := newFixture(t)
	ctx, err := f.far.Authorize(t.Context(), security.EncodeToken(login), Login)
	require.NoError(t, err)
	require.ErrorIs(t, ChangePassword(ctx, "shop", "wrong", "second"), ErrInvalid)
	require.ErrorIs(t, ChangePassword(ctx, "other", password, "second"), ErrDenied)
	longest := strings.Repeat("x", maxPasswordBytes)
	require.NoError(t, ChangePassword(ctx, "shop", password, longest))
	assert.ErrorIs(t, f.checkCall(f.far, login, Login, "items"), security.ErrUnauthenticated)
	assert.NoError(t, f.checkCall(f.near, "shop:"+longest, Login, "items"))
	assert.ErrorIs(t, f.checkCall(f.near, "shop:"+longest+"x", Login, "items"), security.ErrUnauthenticated)
	require.NoError(t, DropUser(f.ctx, "shop"))
	assert.ErrorIs(t, f.checkCall(f.near, "shop:"+longest, Login, "items"), security.ErrUnauthenticated)
}

func TestBuiltInRolesAndTokens(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, SetMembership(f.ctx, "shop", ReadOnlyRole, true))
	assert.NoError(t, f.checkCall(f.near, login, "Query", "items"))
	for _, privilege := range splitPrivileges("Insert Upsert Delete Release DropIndex DropCollection CreateAlias") {
		assert.ErrorIs(t, f.checkCall(f.near, login, privilege, "items"), ErrDenied)
		assert.NoError(t, f.checkCall(f.near, applicationToken, privilege, "items"))
	}
	require.NoError(t, SetMembership(f.ctx, "shop", AdminRole, true))
	for _, privilege := range userPrivileges {
		assert.NoError(t, f.checkCall(f.near, login, privilege, "items"))
		assert.ErrorIs(t, f.checkCall(f.near, applicationToken, privilege, "items"), ErrDenied)
	}
	assert.ErrorIs(t, DropRole(f.ctx, ReadOnlyRole, true), ErrInvalid)
}

func TestGrantOnOneCollectionCannotChangeNames(t *testing.T) {
	f := newFixture(t)
	assert.ErrorIs(t, f.setGrant("RenameCollection", "items", true), ErrInvalid)
	assert.ErrorIs(t, f.setGrant("Serch", "items", true), ErrInvalid)
	require.NoError(t, f.setGrant("CollectionAdmin", "items", true))
	assert.NoError(t, f.checkCall(f.near, login, "Delete", "items"))
	assert.ErrorIs(t, f.checkCall(f.near, login, "CreateAlias", "items"), ErrDenied)
	assert.ErrorContains(t, f.setGrant("Delete", "items", false), "CollectionAdmin", "a revocation without effect")
}

func TestDroppedRoleDoesNotReturnWithItsName(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.setGrant("Search", AllCollections, true))
	require.ErrorIs(t, DropRole(f.ctx, "custom", false), ErrInvalid)
	require.NoError(t, DropRole(f.ctx, "custom", true))
	require.NoError(t, CreateRole(f.ctx, "custom"))
	require.NoError(t, f.setGrant("Search", AllCollections, true))
	assert.ErrorIs(t, f.checkCall(f.near, login, "Search", "items"), ErrDenied)
	assert.NoError(t, CreateUser(f.ctx, "shop", password), "a repeated call")
	assert.ErrorIs(t, CreateUser(f.ctx, "shop", "second"), ErrInvalid)
}

func TestGrantCoversOnlyItsDatabase(t *testing.T) {
	f := newFixture(t)
	setGrant := func(privilege, database, collection string, isGranted bool) error {
		grant := &seguepb.Grant{Privilege: privilege, Database: database, Collection: collection}
		return SetGrant(f.ctx, "custom", GrantTarget{Grant: grant}, isGranted)
	}
	require.NoError(t, setGrant("All", "shop", "*", true))
	require.NoError(t, setGrant("Search", "", "*", true))
	require.NoError(t, setGrant("Query", "*", "items", true))
	require.NoError(t, f.checkCall(f.far, login, "Search", "items"))
	isPermitted := func(privilege Privilege, database, collection string) bool {
		return f.far.IsPermitted(security.EncodeToken(login), privilege, Scope{database, collection})
	}
	assert.True(t, isPermitted("DropCollection", "shop", "items"))
	assert.False(t, isPermitted("DropCollection", "", SomeName))
	assert.False(t, isPermitted("Search", "other", "items"))
	assert.True(t, isPermitted("Query", "other", "items"))
	assert.True(t, isPermitted("Query", "other", SomeName))
	assert.False(t, isPermitted("Query", "other", "salaries"))
	for _, privilege := range clusterPrivileges {
		assert.False(t, isPermitted(privilege, SomeName, SomeName), privilege)
	}
	require.ErrorContains(t, setGrant("ManageOwnership", "shop", "*", true), "concerns the whole cluster")
	require.ErrorContains(t, setGrant("Query", "other", "items", false), `in database "*"`)
	// An earlier release has stored a grant on every database in this form.
	require.NoError(t, setGrant("Search", "*", "*", false))
	assert.False(t, f.near.IsPermitted(security.EncodeToken(login), "Search", Scope{"", "items"}))
}
