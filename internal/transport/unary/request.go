package unary

import (
	"encoding/binary"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const (
	// A message starts with a compression flag and a big-endian 32-bit length.
	prefixBytes = 5
	// maxInlineBytes is the largest request of an InlineHandler. A larger one is stored in chunks of maxChunkBytes.
	maxInlineBytes = 16 << 10
	maxChunkBytes  = 32 << 10
	notGRPCMessage = "an HTTP/2 request must be a POST of " + contentType + "; the REST API uses HTTP/1.1\n"
)

// request is the receiving half of a call. The call starts after its first message, without waiting for the end of
// the stream, which the Node SDK omits from every retry. Later data is discarded.
type request struct {
	// isInputEnded is set by END_STREAM, and isComplete once no more data is stored.
	isInputEnded, isComplete bool
	// contentLength is the declared size of all data, or -1.
	contentLength, receivedBytes int64
	unacknowledgedBytes          uint32

	prefix       [prefixBytes]byte
	prefixLength int
	// An admitted message is in smallMessage or in chunks. unfilled is the free end of its last buffer.
	smallMessage []byte
	chunks       mem.BufferSlice
	unfilled     []byte
	missingBytes int
	reservation  Reservation
	bodyTimer    *time.Timer
}

func (s *session) openCall(frame *http2.MetaHeadersFrame) {
	c := &Call{session: s, id: frame.StreamID, headers: frame.Fields, isGRPC: isGRPCRequest(frame.Fields)}
	s.calls[c.id] = c
	c.isInputEnded, c.contentLength = frame.StreamEnded(), -1
	if text := c.getHeader("content-length"); text != "" {
		length, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			s.resetStream(c.id, http2.ErrCodeProtocol)
			return
		}
		c.contentLength = int64(length)
	}
	if c.isGRPC {
		if err := c.applyHeaders(); err != nil {
			c.queueError(err)
			return
		}
	} else {
		// The request has not been authorized, so it may retain little memory.
		c.isHead, c.headers = c.getHeader(":method") == "HEAD", nil
	}
	c.checkEndOfInput()
}

func (c *Call) applyHeaders() (err error) {
	server, fullMethod, needsVerification := c.session.server, c.getHeader(":path"), false
	if authorize := server.config.Authorize; authorize != nil {
		if needsVerification, err = authorize(c, fullMethod); err != nil {
			return err
		}
	}
	c.method = server.methods[fullMethod]
	if c.method == nil && needsVerification {
		return c.startVerification()
	} else if c.method == nil {
		return server.config.RefuseMethod(fullMethod)
	}
	if text := c.getHeader("grpc-timeout"); text != "" {
		timeout, err := parseTimeout(text)
		if err != nil {
			return err
		}
		if c.method.traits.UsesDelivery {
			timeout -= computeDeliveryMargin(timeout)
		}
		c.deadline = time.Now().Add(timeout)
	}
	if needsVerification {
		return c.startVerification()
	}
	return nil
}

// acceptInput resets the stream if the client has already ended it.
func (c *Call) acceptInput(endsStream bool) (isAccepted bool) {
	if c.isInputEnded && !c.isClosed {
		c.session.resetStream(c.id, http2.ErrCodeStreamClosed)
	}
	c.isInputEnded = endsStream
	return !c.isClosed
}

func (c *Call) receiveTrailers(frame *http2.MetaHeadersFrame) {
	switch {
	case !c.acceptInput(frame.StreamEnded()):
	case !c.isInputEnded || len(frame.PseudoFields()) > 0:
		c.session.resetStream(c.id, http2.ErrCodeProtocol)
	default:
		c.checkEndOfInput()
	}
}

// receiveData returns c if frame has completed its message.
func (c *Call) receiveData(frame *http2.DataFrame) *Call {
	if !c.acceptInput(frame.StreamEnded()) {
		return nil
	}
	c.receivedBytes += int64(len(frame.Data()))
	if c.verification != nil {
		c.unacknowledgedBytes += frame.Length
		c.storeUnverifiedData(frame.Data())
		return nil
	}
	if !c.isInputEnded {
		c.session.acknowledgeData(c.id, &c.unacknowledgedBytes, frame.Length)
	}
	wasComplete := c.isComplete
	if c.isGRPC && !wasComplete {
		if err := c.storeData(frame.Data()); err != nil {
			c.queueError(err)
			return nil
		}
	}
	c.checkEndOfInput()
	if c.isClosed || !c.isGRPC || wasComplete || !c.isComplete {
		return nil
	}
	c.isRunning = true
	return c
}

func (c *Call) checkEndOfInput() {
	switch {
	case !c.isInputEnded || c.verification != nil:
	case c.contentLength >= 0 && c.contentLength != c.receivedBytes:
		c.session.resetStream(c.id, http2.ErrCodeProtocol)
	case !c.isGRPC:
		c.session.queueHeaders(c.id, c.isHead, ":status", "415", "content-type", "text/plain")
		if c.isHead {
			c.closeStream()
		} else {
			c.session.queueBody(c, []byte(notGRPCMessage))
		}
	case !c.isComplete:
		c.queueError(status.Error(codes.Internal, "the stream ended without a complete message"))
	}
}

func (c *Call) storeData(data []byte) error {
	if c.prefixLength < prefixBytes {
		copiedBytes := copy(c.prefix[c.prefixLength:], data)
		c.prefixLength, data = c.prefixLength+copiedBytes, data[copiedBytes:]
		if c.prefixLength < prefixBytes {
			return nil
		}
		if err := c.admitMessage(len(data)); err != nil {
			return err
		}
	}
	for len(data) > 0 && c.missingBytes > 0 {
		if len(c.unfilled) == 0 {
			chunk := mem.DefaultBufferPool().Get(min(c.missingBytes, maxChunkBytes))
			c.chunks, c.unfilled = append(c.chunks, mem.NewBuffer(chunk, mem.DefaultBufferPool())), *chunk
		}
		copiedBytes := copy(c.unfilled, data)
		c.unfilled, data = c.unfilled[copiedBytes:], data[copiedBytes:]
		c.missingBytes -= copiedBytes
	}
	c.isComplete = c.missingBytes == 0
	if c.isComplete && c.bodyTimer != nil {
		c.bodyTimer.Stop()
	}
	return nil
}

// admitMessage requires the prefix, which availableBytes of the message follow.
func (c *Call) admitMessage(availableBytes int) error {
	config, encoding := &c.session.server.config, c.getHeader("grpc-encoding")
	c.missingBytes = int(binary.BigEndian.Uint32(c.prefix[1:]))
	reservation, err := config.Reserve(c, c.missingBytes, c.prefix[0] != 0 || encoding != "" && encoding != "identity")
	if err != nil {
		return err
	}
	c.reservation = reservation
	if c.missingBytes <= maxInlineBytes && c.method.inlineHandler != nil {
		c.smallMessage = make([]byte, c.missingBytes)
		c.unfilled = c.smallMessage
	}
	if availableBytes < c.missingBytes {
		c.bodyTimer = c.session.runAfter(config.BodyTimeout, func() {
			if !c.isComplete && !c.isClosed {
				c.queueError(
					status.Errorf(c.getRefusalCode(), "the request did not arrive within %v", config.BodyTimeout),
				)
			}
		})
	}
	return nil
}

func (r *request) freeChunks() {
	r.chunks.Free()
	r.chunks = nil
}

// releaseRequest must not be called while a handler runs.
func (r *request) releaseRequest() {
	r.freeChunks()
	if r.bodyTimer != nil {
		r.bodyTimer.Stop()
	}
	if r.reservation != nil {
		r.reservation.Release()
		r.reservation = nil
	}
}
