package proxy

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestRefusalsAtTheRequestMemoryLimitAreCounted(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		port := startMemoryPort(t, Config{MaxRequestMemoryBytes: 1 << 20})
		getRefusalCount := func() float64 {
			families, err := port.registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == "segue_proxy_memory_refusals_total" {
					return family.GetMetric()[0].GetCounter().GetValue()
				}
			}
			return 0
		}
		// Each body lacks its last byte, so an admitted request keeps its reservation.
		const requestCount, bodyBytes = 20, 64 << 10
		for range requestCount {
			connection, err := port.listener.Dial()
			require.NoError(t, err)
			defer connection.Close()
			_, err = fmt.Fprintf(
				connection,
				"POST /v2/vectordb/entities/insert HTTP/1.1\r\nHost: proxy\r\nContent-Length: %d\r\n\r\n%*s",
				bodyBytes,
				bodyBytes-1,
				"{",
			)
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Positive(t, getRefusalCount())
		require.Less(t, getRefusalCount(), float64(requestCount))
	})
}
