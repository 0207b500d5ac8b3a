package emulator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestDelayedWritesOverlapAndKeepTheirOrder(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var received strings.Builder
		writer, startTime := delayedWriter{destination: &received}, time.Now()
		for index, delay := range []time.Duration{0, time.Second, time.Second, 0} {
			require.NoError(t, writer.writeAfter([]byte{byte('a' + index)}, delay))
		}
		writer.flushWrites()
		require.Equal(t, "abcd", received.String())
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
