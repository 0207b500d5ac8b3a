package objstore

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPutThatAGatewayRepeatsIsRecognized(t *testing.T) {
	store := NewMemory()
	store.SetInterceptor(func(_ context.Context, request Request, apply func() error) error {
		if request.Method == http.MethodPut {
			_ = apply()
		}
		return apply()
	})
	assert.NoError(t, CheckConsistency(t.Context(), store))
	assert.NoError(t, Create(t.Context(), store, "key", []byte("value"), nil))
}
