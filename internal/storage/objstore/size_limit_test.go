package objstore

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeLimitsOfStoresAndGatewaysAreRecognized(t *testing.T) {
	for status, body := range map[int]string{
		http.StatusBadRequest:            "<Error><Code>EntityTooLarge</Code></Error>",
		http.StatusRequestEntityTooLarge: "<html><body>413 Request Entity Too Large</body></html>",
	} {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(status)
			fmt.Fprint(response, body)
		})
		_, err := store.Put(t.Context(), "key", []byte("data"), PutOptions{})
		require.ErrorIs(t, err, ErrTooLarge)
		require.ErrorIs(t, err, ErrRejected)
	}
}
