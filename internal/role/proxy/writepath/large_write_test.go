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

func TestLargeWritesLeaveHeadroomForSmallOnes(t *testing.T) {
	const maxBytes = smallHeadroomDivisor * maxSmallWriteBytes
	admission, succeed := newWriteAdmission(maxBytes), func() error { return nil }
	require.NoError(t, admission.runUnqueued(maxBytes, func() error {
		require.ErrorIs(t, admission.runUnqueued(maxSmallWriteBytes+1, succeed), errWriteOverload)
		return admission.runUnqueued(maxSmallWriteBytes, func() error {
			require.ErrorIs(t, admission.runUnqueued(1, succeed), errWriteOverload)
			return nil
		})
	}))
	require.Zero(t, admission.inFlightBytes.Load()+admission.smallBytes.Load())
}
