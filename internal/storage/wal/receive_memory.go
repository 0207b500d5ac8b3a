package wal

import (
	"context"
	"slices"
	"sync"
	"time"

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

// A sender can stall within its message. So one reservation takes at most maxReceivePercent of the limit, and after
// receiveTimeout it moves to a second limit of the same size, if that has room.
const (
	maxReceivePercent = 75
	receiveTimeout    = time.Second
)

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
		limitBytes := max(s.memoryLimitBytes.Load(), 1)
		byteCount = min(byteCount, max(limitBytes/100*maxReceivePercent, 1))
		totalBytes := s.receivedBytes.Add(byteCount)
		release := sync.OnceFunc(func() { s.receivedBytes.Add(-byteCount) })
		defer release()
		if totalBytes > limitBytes {
			return refusal, refusalError
		}
		decodeWithTimeout := func(message any) error {
			defer s.watchReception(byteCount, limitBytes)()
			return decode(message)
		}
		return handler(service, context.WithValue(ctx, receiveReleaseKey{}, release), decodeWithTimeout, interceptor)
	}
}

// watchReception moves byteCount from receivedBytes to stalledBytes after receiveTimeout. finish moves it back.
func (s *Server) watchReception(byteCount, limitBytes int64) (finish func()) {
	isMoved := make(chan bool, 1)
	timer := time.AfterFunc(receiveTimeout, func() {
		hasRoom := s.stalledBytes.Add(byteCount) <= limitBytes
		if hasRoom {
			s.receivedBytes.Add(-byteCount)
		} else {
			s.stalledBytes.Add(-byteCount)
		}
		isMoved <- hasRoom
	})
	return func() {
		if !timer.Stop() && <-isMoved {
			s.receivedBytes.Add(byteCount)
			s.stalledBytes.Add(-byteCount)
		}
	}
}

// releaseReceiveMemory ends the reservation of a call whose records are admitted. A call that waits for another attempt
// of its request keeps it, since nothing else counts its records.
func releaseReceiveMemory(ctx context.Context) {
	if release, _ := ctx.Value(receiveReleaseKey{}).(func()); release != nil {
		release()
	}
}
