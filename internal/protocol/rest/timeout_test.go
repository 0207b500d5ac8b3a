package rest

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// stalledBackend finishes no write.
type stalledBackend struct{ *memoryBackend }

func (stalledBackend) Write(ctx context.Context, _ *milvusapi.WriteRequest) (milvusapi.WriteResult, error) {
	<-ctx.Done()
	return milvusapi.WriteResult{}, ctx.Err()
}

func TestRequestTimeoutHeaderIsInSeconds(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newFixture(t, 1<<30)
		f.handler.server = milvusapi.NewServer(stalledBackend{f.memoryBackend})
		for text, expected := range map[string]time.Duration{"90": 90 * time.Second, "0.25": 250 * time.Millisecond} {
			startTime := time.Now()
			response := f.sendRequest("entities/insert", strings.NewReader(insertBody), "Request-Timeout", text)
			assert.Equal(t, expected, time.Since(startTime))
			assert.Equal(t, http.StatusOK, response.Code)
			assert.Contains(t, response.Body.String(), `{"code":10001,`)
		}
		for _, invalid := range []string{"0", "-1", "5s", "NaN", "1e30"} {
			response := f.sendRequest("entities/insert", strings.NewReader(insertBody), "Request-Timeout", invalid)
			assert.Regexp(t, `^{"code":1100,.*Request-Timeout`, response.Body.String())
		}
	})
}
