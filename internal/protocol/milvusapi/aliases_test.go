package milvusapi

import (
	"context"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

type aliasTimeBackend struct {
	Backend
	changeTime time.Time
}

func (b *aliasTimeBackend) FindCollection(_ context.Context, name string) (*Collection, error) {
	return &Collection{Name: name}, nil
}

func (b *aliasTimeBackend) SetAlias(context.Context, *seguepb.SetAliasRequest) error {
	b.changeTime = time.Now()
	return nil
}

func TestAliasCreationReturnsAfterEarlierNamesHaveExpired(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		backend := &aliasTimeBackend{}
		_, err := NewServer(
			backend,
		).CreateAlias(t.Context(), &milvuspb.CreateAliasRequest{CollectionName: "c", Alias: "live"})
		require.NoError(t, err)
		require.NotZero(t, backend.changeTime)
		require.Greater(t, time.Since(backend.changeTime), MaxAliasAge)
	})
}
