package framed

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterDiscardsLargeFramesWithoutBufferingThem(t *testing.T) {
	const maxAdmittedBytes = 2 * maxRetainedBytes
	random := rand.New(rand.NewPCG(1, 2))
	sizes := []int{1, 100, maxRetainedBytes, maxRetainedBytes + 1, maxAdmittedBytes, 8 * maxAdmittedBytes}
	var stream bytes.Buffer
	var expected [][]byte
	expectedCallCount := 0
	for index := range 100 {
		frame := bytes.Repeat([]byte{byte(index)}, sizes[random.IntN(len(sizes))])
		stream.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...))
		if len(frame) <= maxAdmittedBytes {
			expected = append(expected, frame)
		}
		if len(frame) > maxRetainedBytes {
			expectedCallCount++
		}
	}
	callCount := 0
	r := receiver{filter: func(prefix []byte, frameBytes int) bool {
		callCount++
		require.Equal(t, bytes.Repeat(prefix[:1], LargeFramePrefixBytes), prefix)
		return frameBytes <= maxAdmittedBytes
	}}
	for stream.Len() > 0 {
		require.NoError(t, r.fillBuffer(io.LimitReader(&stream, 1<<random.IntN(20))))
		require.LessOrEqual(t, len(r.buffer), 2*maxAdmittedBytes)
		frames, err := r.takeFrames()
		require.NoError(t, err)
		for _, frame := range frames {
			require.True(t, bytes.Equal(expected[0], frame))
			expected = expected[1:]
		}
	}
	require.Empty(t, expected)
	require.Equal(t, expectedCallCount, callCount)
}
