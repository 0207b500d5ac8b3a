package milvusapi

import (
	"fmt"
	"math"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestGoIdentifierHasItsRevisionAndIsDistinct(t *testing.T) {
	// A repaired directory continues at the time in milliseconds.
	for _, revision := range []uint64{0, 1, 2, 1000, 1 << 31, 1_800_000_000_000} {
		identifiers := map[int64]bool{}
		for range 20 {
			identifier := newGoIdentifier(revision, 5)
			identifiers[identifier] = true
			require.Positive(t, identifier)
			require.Equal(t, revision, parseConnectRevision(fmt.Sprint(identifier), 5))
			require.Zero(t, parseConnectRevision(fmt.Sprint(identifier), 6))
			// This is how a proxy of 0.6.0 reads it.
			require.EqualValues(t, revision, identifier&(1<<56-1)>>(56-identifier>>56&63))
		}
		require.Greater(t, len(identifiers), 10, "revision %d", revision)
	}
}

func TestOtherIdentifierHasNoRevision(t *testing.T) {
	for _, identifier := range []any{7, 1 << 32, 1<<53 - 1, revisionFlag - 1, math.MaxInt64, uint64(math.MaxUint64), -1, "text"} {
		require.Zero(t, parseConnectRevision(fmt.Sprint(identifier), 5), identifier)
	}
}

func TestGoIdentifierFromBeforeTheOriginKeepsItsRevision(t *testing.T) {
	require.EqualValues(t, 5, parseConnectRevision(fmt.Sprint(revisionFlag|3<<56|5<<53|12345), 6))
}

func (*memoryBackend) GetOriginHash() uint64 { return 0 }

// restoredBackend has a directory revision and an origin that a test changes.
type restoredBackend struct {
	*memoryBackend
	revision   uint64
	originHash uint64
}

func (b *restoredBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{DirectoryRevision: b.revision}
}

func (b *restoredBackend) GetOriginHash() uint64 { return b.originHash }

func TestRevisionOfAGoClientRisesNeitherByUseDatabaseNorByARestore(t *testing.T) {
	backend := &restoredBackend{&memoryBackend{}, 10, 1}
	server, ctx := NewServer(backend), addHeaders(t, "user-agent=grpc-go client-request-unixmsec=1")
	for range 2 {
		response, err := server.Connect(ctx, &milvuspb.ConnectRequest{})
		require.NoError(t, err)
		ctx = addHeaders(t, fmt.Sprint("user-agent=grpc-go identifier=", response.GetIdentifier()))
		require.EqualValues(t, 10, server.getConnectRevision(ctx))
		backend.revision++
	}
	backend.originHash++
	require.Zero(t, server.getConnectRevision(ctx))
}
