package node

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/feature"
)

// refuseUnknownFields keeps a handler from acting on a part of a request. Streams are exempt: a report or a
// directive states the sender's state, and a node must follow those of a later release during an upgrade.
func refuseUnknownFields(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if err := feature.CheckKnown(request.(proto.Message)); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "%s: %v", info.FullMethod, err)
	}
	return handle(ctx, request)
}
