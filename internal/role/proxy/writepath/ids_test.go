package writepath

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestAutomaticIDsOfTwoProxiesNeverOverlap(t *testing.T) {
	shared := catalog.New(objstore.NewMemory())
	allocators := []*IDAllocator{NewIDAllocator(shared, testTimeout), NewIDAllocator(shared, testTimeout)}
	var blocks []idBlock
	for index, count := range []int{1, 5, idBlockSize - 1, 3, 2, 2 * idBlockSize, 7, 7} {
		first, err := allocators[index%2].AllocateIDs(t.Context(), count)
		require.NoError(t, err)
		for _, earlier := range blocks {
			assert.True(t, first >= earlier.end || first+int64(count) <= earlier.next)
		}
		blocks = append(blocks, idBlock{first, first + int64(count)})
	}
}
