package node

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestStoreErrorMetricCountsRejectedRequests(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	store, err := objstore.NewS3(objstore.S3Config{Endpoint: server.URL, Bucket: "b", AccessKey: "a", SecretKey: "s"})
	require.NoError(t, err)
	registry := prometheus.NewRegistry()
	registerStoreMetrics(registry, store)
	require.ErrorIs(t, store.Delete(t.Context(), "key"), objstore.ErrRejected)

	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[strings.TrimPrefix(family.GetName(), "segue_store_")] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.Equal(t, map[string]float64{"requests_total": 1, "errors_total": 1}, values)
	_, overloadCount := store.GetRequestCounts()
	require.Zero(t, overloadCount, "a rejection must not throttle background work")
}
