package milvusapi

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// BodyTimeout bounds how long a request that is still arriving holds its reservation.
	BodyTimeout = 60 * time.Second
	// maxSingleFrameBytes is the size up to which a message is neither timed nor scanned for its expansion.
	maxSingleFrameBytes = 16 << 10
	// requestOverheadBytes covers the stream and the goroutine of a request.
	requestOverheadBytes = 8 << 10
)

// messageStream is the part of gRPC's server stream that reads a message in two steps. gRPC has no public
// hook between the length prefix and the body (journal/request-admission.md). If a gRPC release changes these
// methods, every call fails, and so does every test of this package that uses gRPC.
type messageStream interface {
	RecvCompress() string
	ReadMessageHeader(header []byte) error
	Read(length int) (mem.BufferSlice, error)
	WriteStatus(status *status.Status) error
}

type admittingRegistrar struct {
	server grpc.ServiceRegistrar
	budget *MemoryBudget
}

// WrapRegistrar returns a registrar whose unary methods reserve memory before they read a request.
func (b *MemoryBudget) WrapRegistrar(server grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return admittingRegistrar{server, b}
}

func (r admittingRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			receiver := &messageReceiver{reservation: r.budget.NewReservation()}
			defer receiver.reservation.Release()
			if receiver.stream, _ = grpc.ServerTransportStreamFromContext(ctx).(messageStream); receiver.stream == nil {
				return nil, status.Error(codes.Internal, "the gRPC stream does not support admission control")
			}
			return method.Handler(service, ctx, receiver.receiveMessage, interceptor)
		}
	}
	r.server.RegisterService(&wrapped, implementation)
}

// messageReceiver reads the request of one unary call. It does not wait for the end of the stream, which the
// Node SDK omits from every retry.
type messageReceiver struct {
	stream      messageStream
	reservation Reservation
	// header is the compression flag and the big-endian length.
	header [5]byte
}

func (r *messageReceiver) receiveMessage(target any) error {
	if err := r.stream.ReadMessageHeader(r.header[:]); err != nil {
		return convertReadError(err)
	}
	length := int(binary.BigEndian.Uint32(r.header[1:]))
	if length > MaxRequestBytes {
		return status.Errorf(codes.ResourceExhausted, "the request has %d bytes, and the limit is %d", length, MaxRequestBytes)
	}
	// A client with an encoding may send a small message uncompressed; gRPC would then compress the response.
	if name := r.stream.RecvCompress(); r.header[0] != 0 || name != "" && name != encoding.Identity {
		return status.Error(codes.InvalidArgument, newUnsupportedError("gRPC compression").Error())
	}
	// At any time a request exists in two forms: frames and bytes, bytes and message, or message and records.
	if err := r.reserveMemory(requestOverheadBytes + 2*length); err != nil {
		return err
	}
	body, err := r.readBody(length)
	if err != nil {
		return convertReadError(err)
	}
	defer body.Free()
	return r.decodeMessage(body.ReadOnlyData(), target.(proto.Message))
}

func (r *messageReceiver) readBody(length int) (mem.Buffer, error) {
	if length > maxSingleFrameBytes {
		timer := time.AfterFunc(BodyTimeout, func() {
			_ = r.stream.WriteStatus(status.Newf(codes.Unavailable, "the request did not arrive within %v", BodyTimeout))
		})
		defer timer.Stop()
	}
	frames, err := r.stream.Read(length)
	if err != nil {
		return nil, err
	}
	defer frames.Free()
	return frames.MaterializeToBuffer(mem.DefaultBufferPool()), nil
}

func (r *messageReceiver) decodeMessage(encoded []byte, message proto.Message) error {
	if len(encoded) > maxSingleFrameBytes {
		if err := r.reserveMemory(estimateExpansion(message.ProtoReflect().Descriptor(), encoded, 0)); err != nil {
			return err
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request: %v", err)
	}
	return nil
}

func (r *messageReceiver) reserveMemory(byteCount int) error {
	switch err := r.reservation.Grow(byteCount); {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnavailable):
		return status.Error(codes.Unavailable, err.Error())
	default:
		return status.Error(codes.ResourceExhausted, err.Error())
	}
}

func convertReadError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Errorf(codes.Unavailable, "read the request: %v", err)
}
