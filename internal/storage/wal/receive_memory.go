package wal

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// An append counts toward its log's volume only from its admission. Before that, gRPC holds up to transferCopyCount
// copies of it. So the sender of a large append announces its size, and the owner reserves that before it receives the
// message. See journal/bugs/bug-851-concurrent-flushes-end-a-log-owner.md.

// maxUnannouncedBytes is the size of the largest records that an owner receives without a reservation.
const maxUnannouncedBytes = 256 << 10

// errReceiveMemory ends a call of AppendChain before the owner has read it.
var errReceiveMemory = status.Error(codes.ResourceExhausted, "the log's owner is receiving too many large appends")

// announceRecords returns the context of a call whose records have byteCount.
func announceRecords(ctx context.Context, byteCount int) context.Context {
	if byteCount <= maxUnannouncedBytes {
		return ctx
	}
	return recordBytesHeader.addValue(ctx, uint64(byteCount))
}

// RegisterService adds the Log service to registrar.
func (s *Server) RegisterService(registrar grpc.ServiceRegistrar) {
	service := seguepb.Log_ServiceDesc
	service.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		switch method.MethodName {
		case "AppendIf":
			refusal := &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_BACKPRESSURE}
			service.Methods[index].Handler = s.reserveBeforeReceiving(method.Handler, refusal, nil)
		case "AppendChain":
			service.Methods[index].Handler = s.reserveBeforeReceiving(method.Handler, nil, errReceiveMemory)
		}
	}
	registrar.RegisterService(&service, s)
}

type receiveReleaseKey struct{}

// reserveBeforeReceiving relies on gRPC, which reads a message only when handler decodes it.
func (s *Server) reserveBeforeReceiving(
	handler grpc.MethodHandler,
	refusal any,
	refusalError error,
) grpc.MethodHandler {
	return func(
		service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor,
	) (any, error) {
		byteCount := int64(min(recordBytesHeader.getValue(ctx), MaxMessageBytes))
		if byteCount == 0 {
			return handler(service, ctx, decode, interceptor)
		}
		totalBytes := s.receivedBytes.Add(byteCount)
		release := sync.OnceFunc(func() { s.receivedBytes.Add(-byteCount) })
		defer release()
		// A request above the limit is received alone.
		if totalBytes > max(s.memoryLimitBytes.Load(), byteCount) {
			return refusal, refusalError
		}
		return handler(service, context.WithValue(ctx, receiveReleaseKey{}, release), decode, interceptor)
	}
}

// releaseReceiveMemory ends the reservation of a call whose records are admitted. A call that waits for another attempt
// of its request keeps it, since nothing else counts its records.
func releaseReceiveMemory(ctx context.Context) {
	if release, _ := ctx.Value(receiveReleaseKey{}).(func()); release != nil {
		release()
	}
}
