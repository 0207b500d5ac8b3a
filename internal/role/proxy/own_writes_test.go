package proxy

import (
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// isDefaultReadStrong sends the query of a pymilvus client that has not written under name.
func (f *nameFixture) isDefaultReadStrong(name string) bool {
	f.source.readIndexCount.Store(0)
	_, err := f.Query(f.Context(), &milvuspb.QueryRequest{
		CollectionName: name, Expr: "id >= 0", UseDefaultConsistency: true, GuaranteeTimestamp: 1,
	})
	require.NoError(f, err)
	return f.source.readIndexCount.Load() > 0
}

// backdateNameLosses moves the name changes so far 5 s into the past.
func (f *nameFixture) backdateNameLosses() {
	times := f.source.router.GetRouting().GetNameLossUnixMs()
	for collectionID := range times {
		times[collectionID] -= 5000
	}
}

func TestReadWithoutALevelIsStrongAfterItsCollectionLosesAName(t *testing.T) {
	f := newNameFixture(t)
	changeNames := func(revision, aliasTarget uint64) {
		f.backdateNameLosses()
		f.storeDirectory(revision, map[string]uint64{"first": 1, "renamed": 2}, aliasTarget)
		require.NoError(t, f.source.ReadNames(t.Context()))
	}
	require.True(t, f.isDefaultReadStrong("second"), "a new proxy does not know the earlier names")
	changeNames(2, 1)
	require.True(t, f.isDefaultReadStrong("renamed"), "after a rename")
	changeNames(3, 2)
	changeNames(4, 1)
	require.True(t, f.isDefaultReadStrong("renamed"), "after the loss of the last alias")
	changeNames(5, 1)
	require.False(t, f.isDefaultReadStrong("renamed"), "5 s later")
}

// The client has created an alias and written through it, both on another proxy.
func TestReadWithoutALevelIsStrongBeforeItsProxyKnowsOfAnAlias(t *testing.T) {
	f := newNameFixture(t)
	f.backdateNameLosses()
	require.False(t, f.isDefaultReadStrong("second"))
	f.switchAlias()
	f.source.nameAge = milvusapi.MaxAliasAge
	require.True(t, f.isDefaultReadStrong("second"))
}

// The client has created an alias, written through it and dropped it, while this proxy was paused.
func TestReadWithoutALevelIsStrongAfterItsProxyMayHaveMissedAnAlias(t *testing.T) {
	f := newNameFixture(t)
	f.source.router.getNameAge = f.source.GetNameAge
	for index, nameAge := range []time.Duration{0, milvusapi.MaxAliasAge} {
		f.backdateNameLosses()
		f.source.nameAge = nameAge
		f.storeDirectory(uint64(3+2*index), map[string]uint64{"first": 1, "second": 2}, 1)
		require.NoError(t, f.source.ReadNames(t.Context()))
		f.source.nameAge = 0
		require.Equal(t, nameAge > 0, f.isDefaultReadStrong("second"))
	}
}
