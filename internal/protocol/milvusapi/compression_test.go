package milvusapi

import (
	"io"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

// mockCompressor sets a request's encoding without gRPC's registry, which the test shares with the server.
type mockCompressor string

func (c mockCompressor) Type() string { return string(c) }

func (mockCompressor) Do(writer io.Writer, data []byte) error {
	_, err := writer.Write(data)
	return err
}

func TestCompressionIsRefusedByNameAndNeverAsUnimplemented(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	address := connectClient(t, server).Target()
	for _, name := range []string{"gzip", "deflate"} {
		t.Run(name, func(t *testing.T) {
			//nolint:staticcheck // Its replacement needs the registry.
			compression := grpc.WithCompressor(mockCompressor(name))
			connection, err := grpc.NewClient(
				address,
				grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithNoProxy(),
				compression,
			)
			require.NoError(t, err)
			defer connection.Close()
			client := milvuspb.NewMilvusServiceClient(connection)
			_, insertError := client.Insert(t.Context(), makeInsert())
			// An empty message has the encoding header, but no compression flag.
			_, emptyMessageError := client.GetVersion(t.Context(), &milvuspb.GetVersionRequest{})
			for _, err := range []error{insertError, emptyMessageError} {
				assert.Equal(t, codes.InvalidArgument, status.Code(err))
				assert.ErrorContains(t, err, "gRPC compression")
			}
			assert.Empty(t, backend.mutations)
		})
	}
}
