package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachLimitIsComparedWithItsOwnUsage(t *testing.T) {
	usage := Usage{LimitBytes: Unlimited, AvailableBytes: Unlimited}
	usage.applyLimit(500, 100)
	usage.applyLimit(900, 800)
	require.Equal(t, Usage{LimitBytes: 500, AvailableBytes: 100}, usage)
	usage.applyLimit(600, 700)
	require.Equal(t, Usage{LimitBytes: 500}, usage)
}
