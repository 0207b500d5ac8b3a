package inspect

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestCheckBucketComparesTheUsersWithTheirShadow(t *testing.T) {
	store, _ := newTestBucket(t)
	var versions [][]byte
	for range 2 {
		_, err := catalog.New(store).UpdateAccess(t.Context(), nil, func(*seguepb.AccessRecord) error { return nil })
		require.NoError(t, err)
		data, _, err := store.Get(t.Context(), catalog.AccessKey)
		require.NoError(t, err)
		versions = append(versions, data)
	}
	for index, expectedKeys := range [][]string{{catalog.AccessKey}, nil} {
		replaceObject(t, store, catalog.AccessKey, versions[index])
		result, err := CheckBucket(t.Context(), store)
		require.NoError(t, err)
		assert.Equal(t, expectedKeys, listKeys(result.Problems))
	}
}
