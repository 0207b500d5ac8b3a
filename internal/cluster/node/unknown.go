package node

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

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

// refuseUnservedMethod answers UNAVAILABLE for a method of another role, whose node may have had this address.
// Callers take UNIMPLEMENTED for a release without the method, and do not retry.
func refuseUnservedMethod(_ any, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", "."))
	_, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if err != nil || !strings.HasPrefix(method, "/segue.") {
		return status.Errorf(codes.Unimplemented, "unknown method %s", method)
	}
	return status.Errorf(codes.Unavailable, "the node at this address has no role that serves %s", method)
}
