package loadclient

import (
	"encoding/binary"
	"net/url"
	"strconv"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// A message follows its compression flag and its length.
	messageHeaderBytes = 5
	maxResponseBytes   = 64 << 20
	maxPooledBytes     = 1 << 20
)

// call is one stream. The session's mutex guards it while it is open.
type call struct {
	// request and response have the message's header.
	request, response []byte
	// result receives one value for each attempt that the session has opened.
	result chan error

	id uint32
	// unsent is the end of request. sendCredit is the stream's window less the initial one.
	unsent     []byte
	sendCredit int64
}

var callPool = sync.Pool{New: func() any { return &call{result: make(chan error, 1)} }}

func acquireCall() *call { return callPool.Get().(*call) }

func (c *call) release() {
	if c.request = c.request[:0]; cap(c.request)+cap(c.response) <= maxPooledBytes {
		callPool.Put(c)
	}
}

func (c *call) decodeResponse(message proto.Message) error {
	if len(c.response) < messageHeaderBytes || c.response[0] != 0 ||
		int(binary.BigEndian.Uint32(c.response[1:])) != len(c.response)-messageHeaderBytes {
		return status.Errorf(
			codes.Internal,
			"the response of %d bytes is not one uncompressed message",
			len(c.response),
		)
	}
	if err := proto.Unmarshal(c.response[messageHeaderBytes:], message); err != nil {
		return status.Errorf(codes.Internal, "decode the response: %v", err)
	}
	return nil
}

// responseHeaders has the fields of one header block that determine the result of a call.
type responseHeaders struct{ httpStatus, code, message string }

// getError requires that the block has ended its stream, or that its httpStatus is no success.
func (h *responseHeaders) getError() error {
	if h.code == "0" {
		return nil
	}
	if code, err := strconv.ParseUint(h.code, 10, 32); err == nil {
		if message, err := url.PathUnescape(h.message); err == nil {
			h.message = message
		}
		return status.Error(codes.Code(code), h.message)
	}
	switch h.httpStatus {
	case "429", "502", "503", "504":
		return status.Errorf(codes.Unavailable, "HTTP status %s", h.httpStatus)
	}
	return status.Errorf(codes.Internal, "the response has HTTP status %q and grpc-status %q", h.httpStatus, h.code)
}
