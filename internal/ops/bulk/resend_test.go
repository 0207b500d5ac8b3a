package bulk

import (
	"context"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// responseLosingService applies each upsert, and fails its first attempt. It takes one call at a time.
type responseLosingService struct {
	*memoryService
	idempotencyKeys map[*milvuspb.UpsertRequest][]string
}

func (s responseLosingService) Upsert(
	ctx context.Context, request *milvuspb.UpsertRequest, _ ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	headers, _ := metadata.FromOutgoingContext(ctx)
	s.idempotencyKeys[request] = append(s.idempotencyKeys[request], strings.Join(headers.Get("idempotency-key"), ","))
	result, err := s.memoryService.Upsert(ctx, request)
	if len(s.idempotencyKeys[request]) == 1 {
		return nil, status.Error(codes.Unavailable, "the connection broke")
	}
	return result, err
}

func TestEachRequestOfAnImportKeepsItsOwnIdempotencyKeyInAResend(t *testing.T) {
	service := responseLosingService{&memoryService{}, map[*milvuspb.UpsertRequest][]string{}}
	path := writeInput(t, "rows.jsonl", strings.Repeat(`{"id":1,"vector":[1,2]}`+"\n", 300))
	for range 2 {
		options := ImportOptions{
			Collection:  "items",
			Paths:       []string{path},
			Create:      true,
			Parallelism: 1,
			chunkBytes:  2000,
		}
		_, err := Import(t.Context(), service, options)
		require.NoError(t, err)
	}
	require.Greater(t, len(service.idempotencyKeys), 2)
	usedKeys := map[string]bool{"": true}
	for _, keys := range service.idempotencyKeys {
		require.Equal(t, []string{keys[0], keys[0]}, keys)
		require.NotContains(t, usedKeys, keys[0])
		usedKeys[keys[0]] = true
	}
}
