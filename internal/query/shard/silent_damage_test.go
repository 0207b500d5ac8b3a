package shard_test

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// flipMappedBit changes a byte of a read-only mapping without breaking the lease of its file.
func flipMappedBit(t *testing.T, target *byte) {
	pageBytes := uintptr(unix.Getpagesize())
	start := unsafe.Add(unsafe.Pointer(target), -int(uintptr(unsafe.Pointer(target))%pageBytes))
	page := unsafe.Slice((*byte)(start), pageBytes)
	contents := bytes.Clone(page)
	flags := unix.MAP_FIXED | unix.MAP_ANON | unix.MAP_PRIVATE
	_, err := unix.MmapPtr(-1, 0, start, pageBytes, unix.PROT_READ|unix.PROT_WRITE, flags)
	require.NoError(t, err)
	copy(page, contents)
	*target ^= 1
}

func TestReadFailsIfAValueOfItsRowsHasChangedSilently(t *testing.T) {
	const rowCount, row = 2000, 1001
	search := &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  seguepb.Metric_METRIC_L2,
		Vectors: column.Cast[byte](makeVector(0)),
		Exact:   true,
	}
	for _, version := range []format.Version{1, 2} {
		// The key and the label are returned, the serial is filtered on, and the vector is scored.
		for columnIndex := range vectorColumnIndex + 1 {
			c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
			c.version = version
			c.writeChunk(testWrite{record.Insert, makeKeyRange(0, rowCount)})
			c.flushLog(c.getEndSequence())
			view := acquireView(t, c.loadWithoutUpdates())
			expression, err := filter.Parse(c.schema, "serial >= 0", nil)
			require.NoError(t, err)

			flipMappedBit(t, &view.Parts[0].GetValue(columnIndex, row)[0])
			response := executor.Execute(t.Context(), []*shard.View{view}, &seguepb.ReadRequest{
				Filter: expression, Search: search, OutputFieldIds: []uint32{labelFieldID}, Limit: rowCount,
			})
			require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, response.GetError())
			require.Contains(t, response.GetErrorMessage(), filecache.ErrDamaged.Error())
		}
	}
}
