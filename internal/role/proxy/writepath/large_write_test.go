package writepath

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallWritesDoNotStarveOneAboveTheLimit(t *testing.T) {
	const maxBytes = 40_000
	admission, hasRun := newWriteAdmission(maxBytes), false
	require.NoError(t, admission.runUnqueued(minWriteWeight, func() error {
		return admission.runUnqueued(10*maxBytes, func() error {
			hasRun = true
			require.ErrorIs(t, admission.runUnqueued(1, func() error { return nil }), errWriteOverload)
			return nil
		})
	}))
	require.True(t, hasRun)
	require.Zero(t, admission.inFlightBytes.Load())
}
