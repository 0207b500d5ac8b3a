package filecache

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/format"
)

func TestFreeHeapReplacesARefusedMapping(t *testing.T) {
	const peakBytes, excessiveBytes = 128 << 20, 1 << 40
	refuseMapping := func(*os.File, int) ([]byte, error) { return nil, unix.ENOMEM }
	runtime.KeepAlive(make([]byte, peakBytes))
	runtime.GC()

	var pool bufferPool
	buffer, err := pool.allocateBuffer(partBytes, refuseMapping)
	require.NoError(t, err)
	require.Zero(t, getAddress(buffer)%4096, "alignment for O_DIRECT")
	pool.returnBuffer(buffer)
	require.Empty(t, pool.free, "the pool would unmap a part of the heap")

	blocks, err := newBlockChecksums(len(buffer), smallBlockShift, refuseMapping)
	require.NoError(t, err)
	require.Nil(t, blocks.pages)
	blocks.addPart(buffer)
	require.Equal(t, format.UpdateChecksum(0, buffer), blocks.getTotal())

	_, err = pool.allocateBuffer(excessiveBytes, refuseMapping)
	require.ErrorIs(t, err, unix.ENOMEM)
	_, err = newBlockChecksums(excessiveBytes, smallBlockShift, refuseMapping)
	require.ErrorIs(t, err, unix.ENOMEM)
}
