package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestEveryQualifiedNameHasItsDatabase(t *testing.T) {
	const create, drop = seguepb.DatabaseChange_DATABASE_CHANGE_CREATE, seguepb.DatabaseChange_DATABASE_CHANGE_DROP
	// An earlier release has restored a snapshot under this name.
	directory := &seguepb.Directory{Collections: map[string]uint64{"items.copy": 1}}
	changeDatabase := func(name string, change seguepb.DatabaseChange) error {
		return applyDatabaseChange(directory, &seguepb.ChangeDatabaseRequest{Name: name, Change: change})
	}
	require.Empty(t, catalog.FindDatabase(directory.GetDatabases(), "items.copy"))
	require.NoError(t, catalog.SetCollectionName(directory, 1, "items.copy"))
	require.ErrorContains(t, changeDatabase("items", create), `has the name "items.copy"`)

	require.NoError(t, changeDatabase("shop", create))
	require.NoError(t, catalog.SetCollectionName(directory, 2, "shop.items"))
	require.ErrorContains(t, changeDatabase("shop", drop), "is not empty")
	require.ErrorContains(t, applyAliasChange(directory, &seguepb.SetAliasRequest{Alias: "live", CollectionId: 2}),
		"in different databases")
	delete(directory.Aliases, "live")
	require.NoError(t, catalog.SetCollectionName(directory, 2, catalog.FormatReservedName(2, "shop.items")))
	require.NoError(t, changeDatabase("shop", drop))
	// A restore or an undrop that began before the drop ends in this swap.
	require.ErrorContains(t, catalog.SetCollectionName(directory, 2, "shop.items"), `"shop" does not exist`)
	require.NoError(t, changeDatabase("shop", create))
	require.EqualValues(t, 3, directory.GetDatabases()["shop"].GetId())
}
