package server

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/allcodecs"
)

func TestStatusPageIsUnavailableBeforeTheProxyJoins(t *testing.T) {
	requested := make(chan struct{})
	markRequested := sync.OnceFunc(func() { close(requested) })
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		markRequested()
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(store.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	parsed, err := parseOptions(node.CapabilityProxy, "--cache-dir="+t.TempDir(), "--etcd="+listener.Addr().String(),
		"--s3-endpoint="+store.URL, "--s3-access-key=test", "--s3-secret-key=test")
	require.NoError(t, err)

	// The HTTP port is random, so the test calls the node's router.
	var router http.Handler
	config := parsed.buildNodeConfig()
	config.Generation, config.Codecs = 2, allcodecs.NewSet()
	addRoutes := config.AddHTTPRoutes
	config.AddHTTPRoutes = func(env *node.Env) {
		router = env.HTTP
		addRoutes(env)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer markRequested()
		t.Log(node.Run(t.Context(), config, nil, slog.New(slog.DiscardHandler)))
	})
	<-requested
	require.NotNil(t, router)
	for _, path := range []string{"/", "/status"} {
		response := httptest.NewRecorder()
		router.ServeHTTP(
			response,
			httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1"+path, nil),
		)
		require.Equal(t, http.StatusServiceUnavailable, response.Code, path)
	}
}
