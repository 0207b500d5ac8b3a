package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestBucketOriginChangesOnlyAfterItsDeletion(t *testing.T) {
	store := objstore.NewMemory()
	loadOrigin := func() string {
		origin, err := New(store).LoadBucketOrigin(t.Context())
		require.NoError(t, err)
		return origin
	}
	first := loadOrigin()
	require.Equal(t, first, loadOrigin())
	require.NoError(t, store.Delete(t.Context(), BucketOriginKey))
	require.NotEqual(t, first, loadOrigin())
}
