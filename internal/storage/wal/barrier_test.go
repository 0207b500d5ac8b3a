package wal

import "github.com/stretchr/testify/require"

func (c *testCluster) runBarrier() BarrierResult {
	c.Helper()
	result, err := c.client.RunBarrier(c.ctx, testLog)
	require.NoError(c, err)
	return result
}
