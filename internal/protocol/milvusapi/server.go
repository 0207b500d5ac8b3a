package milvusapi

import (
	"context"
	"runtime"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

const (
	// protocolVersion is the Milvus release whose protocol the server follows.
	protocolVersion = "v2.6.18"
	// logicalBits is the width of the counter below the milliseconds of a Milvus timestamp.
	logicalBits = 18
)

// Server implements the Milvus service on a Backend.
type Server struct {
	milvuspb.UnimplementedMilvusServiceServer
	backend Backend
	// call is nil except in the Server with which runWriteCall executes one write.
	call *writeCall
}

// NewServer returns a Server. A gRPC server that registers it needs NewTransportConfig.
func NewServer(backend Backend) *Server { return &Server{backend: backend} }

func newSuccess() *commonpb.Status { return &commonpb.Status{} }

// toStatus returns the result of a call whose response is only a Status.
func toStatus(err error) (*commonpb.Status, error) {
	if err != nil {
		return nil, err
	}
	return newSuccess(), nil
}

func makeTimestamp(unixMilliseconds int64) uint64 { return uint64(unixMilliseconds) << logicalBits }

func getCurrentTimestamp() uint64 { return makeTimestamp(time.Now().UnixMilli()) }

// Connect identifies the server to a new client.
func (s *Server) Connect(ctx context.Context, _ *milvuspb.ConnectRequest) (*milvuspb.ConnectResponse, error) {
	identifier := newClientIdentifier()
	if isGoSDKCall(ctx) {
		identifier = s.issueGoIdentifier(ctx)
	}
	return &milvuspb.ConnectResponse{
		Status:     newSuccess(),
		Identifier: identifier,
		ServerInfo: &commonpb.ServerInfo{
			BuildTags:  protocolVersion,
			GoVersion:  runtime.Version(),
			DeployMode: "DISTRIBUTED",
		},
	}, nil
}

// GetVersion returns the protocol version.
func (s *Server) GetVersion(context.Context, *milvuspb.GetVersionRequest) (*milvuspb.GetVersionResponse, error) {
	return &milvuspb.GetVersionResponse{Status: newSuccess(), Version: protocolVersion}, nil
}

// CheckHealth reports each collection that has a shard without a serving replica.
func (s *Server) CheckHealth(context.Context, *milvuspb.CheckHealthRequest) (*milvuspb.CheckHealthResponse, error) {
	var reasons []string
	for _, collection := range s.backend.GetRouting().GetCollections() {
		if getLoadPercent(collection) < 100 {
			reasons = append(reasons, "collection "+collection.GetName()+" has a shard without a serving replica")
		}
	}
	return &milvuspb.CheckHealthResponse{Status: newSuccess(), IsHealthy: len(reasons) == 0, Reasons: reasons}, nil
}

// AllocTimestamp returns the current time. No guarantee depends on it.
func (s *Server) AllocTimestamp(
	context.Context,
	*milvuspb.AllocTimestampRequest,
) (*milvuspb.AllocTimestampResponse, error) {
	return &milvuspb.AllocTimestampResponse{Status: newSuccess(), Timestamp: getCurrentTimestamp()}, nil
}
