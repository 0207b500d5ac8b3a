package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/transport/security"
)

func TestRenameGivesItsCallerNoPrivilege(t *testing.T) {
	f := newFixture(t)
	checkRename := func(credential, source, target string) error {
		ctx, err := f.far.Authorize(t.Context(), security.EncodeToken(credential), "RenameCollection")
		require.NoError(t, err)
		return CheckRename(ctx, Scope{Collection: source}, Scope{Collection: target})
	}
	require.NoError(t, f.setGrant("RenameCollection", AllCollections, true))
	require.NoError(t, checkRename(login, "salaries", "products"))

	require.NoError(t, f.setGrant("Query", "products", true))
	err := checkRename(login, "salaries", "products")
	require.ErrorIs(t, err, ErrDenied)
	require.ErrorContains(t, err, `lacks the privilege Query on collection "salaries"`)
	require.NoError(t, checkRename(login, "products", "archive"))
	require.NoError(t, checkRename(applicationToken, "salaries", "products"))

	require.NoError(t, f.setGrant("Query", "staged", true))
	require.NoError(t, checkRename(login, "staged", "products"))
	require.NoError(t, f.setGrant("ManageOwnership", AllCollections, true))
	require.NoError(t, checkRename(login, "salaries", "products"))
}

func TestRenameIntoAnotherDatabaseIsCheckedForEachPrivilegeOnACollection(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.setGrant("RenameCollection", AllCollections, true))
	for _, privilege := range splitPrivileges(
		"Query Search Insert Upsert Delete Release DropPartition CreateAlias DropAlias CreateCollection DropCollection",
	) {
		require.NoError(t, f.setGrant(string(privilege), AllCollections, true))
		ctx, err := f.far.Authorize(t.Context(), security.EncodeToken(login), "RenameCollection")
		require.NoError(t, err)
		err = CheckRename(ctx, Scope{Database: "hr", Collection: "salaries"}, Scope{Collection: "salaries"})
		require.ErrorContains(t, err, "lacks the privilege "+string(privilege))
		require.NoError(t, f.setGrant(string(privilege), AllCollections, false))
	}
}
