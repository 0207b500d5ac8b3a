package rest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// waitingBackend answers no lookup of a collection.
type waitingBackend struct {
	*memoryBackend
	interrupt func()
}

func (b waitingBackend) FindCollection(ctx context.Context, _ string) (*milvusapi.Collection, error) {
	b.interrupt()
	return nil, ctx.Err()
}

func (b waitingBackend) FindCachedCollection(ctx context.Context, name string) (*milvusapi.Collection, error) {
	return b.FindCollection(ctx, name)
}

func TestIsolationMakesAReadUnavailableAndTheOutcomeOfAWriteUnknown(t *testing.T) {
	for _, test := range []struct {
		path, body     string
		cause          error
		expectedStatus int
		expectedText   string
	}{
		{"entities/search", searchBody, ErrIsolated, http.StatusServiceUnavailable, "unavailable: this proxy is cut off"},
		{"entities/upsert", insertBody, ErrIsolated, http.StatusOK, "outcome unknown: this proxy is cut off"},
		{"entities/search", searchBody, nil, http.StatusOK, "context canceled"},
	} {
		ctx, cancel := context.WithCancelCause(t.Context())
		backend := waitingBackend{&memoryBackend{}, func() { cancel(test.cause) }}
		request := httptest.NewRequestWithContext(
			ctx,
			http.MethodPost,
			pathPrefix+test.path,
			strings.NewReader(test.body),
		)
		response := httptest.NewRecorder()
		NewHandler(milvusapi.NewServer(backend), milvusapi.NewMemoryBudget(1<<20), nil).ServeHTTP(response, request)
		require.Equal(t, test.expectedStatus, response.Code, test.path)
		require.Contains(t, response.Body.String(), test.expectedText)
	}
}
