package unary

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

type panickingCodec struct{ Reservation }

func (panickingCodec) DecodeMessage([]byte, proto.Message) error { panic("injected") }

func (panickingCodec) AppendBinary([]byte) ([]byte, error) { panic("injected") }

func TestPanicInTheDecodingOrEncodingOfAnyMethodIsAnError(t *testing.T) {
	call := &Call{request: request{reservation: panickingCodec{}}}
	assert.Equal(t, codes.Internal, status.Code(call.decodeRequest(&emptypb.Empty{})))
	_, err := encodeMessage(nil, panickingCodec{}, maxTestRequestBytes)
	assert.Equal(t, codes.Internal, status.Code(err))
}
