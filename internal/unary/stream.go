package unary

import (
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	maxStreamID = 1<<31 - 1
	// A message starts with a compression flag and a big-endian 32-bit length.
	prefixBytes = 5
)

// streamHandler is the call of a stream. All methods but finishReceiving are called with the session's mutex.
type streamHandler interface {
	// admitMessage is called before the buffer of the received message is allocated.
	admitMessage(messageBytes int) error
	// refuseMessage ends a stream whose data is invalid or was not admitted.
	refuseMessage(err error)
	// finishReceiving is called by the reading goroutine when the peer has ended the stream.
	finishReceiving()
	// finishSending queues the end of the stream, after the last byte of its message.
	finishSending(lastData []byte)
	// handleAbort is called when nothing more can be sent or received.
	handleAbort(err error)
}

// stream carries one message in each direction. The session's mutex guards it.
type stream struct {
	session *session
	handler streamHandler
	id      uint32
	// isReceiving is cleared at the end of the input. The reading goroutine then no longer uses the message.
	isReceiving, isAborted bool

	prefix       [prefixBytes]byte
	prefixLength int
	// message is nil until the prefix has arrived and has been admitted.
	message             *[]byte
	receivedBytes       int
	unacknowledgedBytes uint32

	// unsent is the part of outgoing that has not been queued.
	outgoing *[]byte
	unsent   []byte
	// sendCredit is the stream's send window, less the session's initialStreamWindow.
	sendCredit int64
}

func (s *stream) appendData(data []byte) error {
	if s.message == nil {
		copied := copy(s.prefix[s.prefixLength:], data)
		if s.prefixLength, data = s.prefixLength+copied, data[copied:]; s.prefixLength < prefixBytes {
			return nil
		}
		if s.prefix[0] != 0 {
			return status.Error(codes.InvalidArgument, "gRPC compression is not supported")
		}
		messageBytes := int(binary.BigEndian.Uint32(s.prefix[1:]))
		if err := s.handler.admitMessage(messageBytes); err != nil {
			return err
		}
		s.message = mem.DefaultBufferPool().Get(messageBytes)
	}
	if len(data) > len(*s.message)-s.receivedBytes {
		return status.Error(codes.InvalidArgument, "a unary call has a second message")
	}
	s.receivedBytes += copy((*s.message)[s.receivedBytes:], data)
	return nil
}

// decodeMessage passes the received message to decode, and frees it. The input must have ended.
func (s *stream) decodeMessage(decode func(encoded []byte) error) error {
	if s.message == nil || s.receivedBytes < len(*s.message) {
		return status.Error(codes.Internal, "the stream ended without a complete message")
	}
	message := s.message
	s.message = nil
	defer mem.DefaultBufferPool().Put(message)
	return decode(*message)
}

func (s *stream) abortStream(err error) {
	if !s.isAborted {
		s.isAborted = true
		s.session.cancelSending(s)
		s.handler.handleAbort(err)
	}
}

// encodeMessage returns message with its prefix, in a pooled buffer.
func encodeMessage(message any, maxBytes int) (*[]byte, error) {
	messageBytes := proto.Size(message.(proto.Message))
	if messageBytes > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "the message has %d bytes, and the limit is %d", messageBytes, maxBytes)
	}
	buffer := mem.DefaultBufferPool().Get(prefixBytes + messageBytes)
	prefix := binary.BigEndian.AppendUint32(append((*buffer)[:0], 0), uint32(messageBytes))
	var err error
	if *buffer, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(prefix, message.(proto.Message)); err != nil {
		return nil, status.Errorf(codes.Internal, "encode the message: %v", err)
	}
	return buffer, nil
}
