package milvusapi

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/transport/unary"
)

const (
	// BodyTimeout bounds how long a request that is still arriving holds its reservation.
	BodyTimeout = 60 * time.Second
	// maxUnscannedBytes is the size up to which a message is not scanned for its expansion.
	maxUnscannedBytes = 1 << 10
	// requestOverheadBytes covers the stream and the goroutine of a request.
	requestOverheadBytes = 8 << 10
)

// messageReservation is the memory of one gRPC request.
type messageReservation struct {
	Reservation
	call *unary.Call
}

// reserveMessage admits a gRPC request by its length prefix.
func (b *MemoryBudget) reserveMessage(
	call *unary.Call, messageBytes int, isCompressed bool,
) (unary.Reservation, error) {
	if messageBytes > MaxRequestBytes {
		return nil, status.Errorf(codes.ResourceExhausted,
			"the request has %d bytes, and the limit is %d", messageBytes, MaxRequestBytes)
	}
	// The Node SDK would turn Unimplemented, which gRPC specifies, into an empty success.
	if isCompressed {
		return nil, status.Error(codes.InvalidArgument, newUnsupportedError("gRPC compression").Error())
	}
	reservation := &messageReservation{b.NewReservation(), call}
	// At any time a request exists in two forms: frames and bytes, bytes and message, or message and records.
	return reservation, reservation.reserveMemory(requestOverheadBytes + 2*messageBytes)
}

func (r *messageReservation) DecodeMessage(encoded []byte, message proto.Message) error {
	if len(encoded) > maxUnscannedBytes {
		if err := r.reserveMemory(estimateExpansion(message.ProtoReflect().Descriptor(), encoded, 0)); err != nil {
			return err
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request: %v", err)
	}
	return nil
}

func (r *messageReservation) reserveMemory(byteCount int) error {
	switch err := r.Grow(byteCount); {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnavailable):
		return status.Error(getRefusalCode(r.call), err.Error())
	default:
		return status.Error(codes.ResourceExhausted, err.Error())
	}
}
