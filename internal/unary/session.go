// Package unary is a gRPC transport for unary calls, on the HTTP/2 framer and HPACK codec of x/net.
//
// Unlike grpc-go, it has no goroutine between the socket and a call: a short call runs as a task of package
// inline on the goroutine that has read it, and a sender writes by itself. The server also admits a message
// by its length, before it buffers the body (journal/public-transport.md).
package unary

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/inline"
	"github.com/segue-db/segue/internal/rawsocket"
)

const (
	// The initial values of HTTP/2's settings. Frames never exceed maxFrameBytes in either direction.
	maxFrameBytes           = 16 << 10
	defaultWindowBytes      = 65535
	defaultHeaderTableBytes = 4096
	maxWindowBytes          = 1<<31 - 1

	// Received data is stored in admitted messages or discarded, so the windows bound no memory.
	streamWindowBytes  = 4 << 20
	sessionWindowBytes = 16 << 20
	// windowUpdateBytes is the received size after which a window is restored.
	windowUpdateBytes = 1 << 20
	// maxHeaderBytes bounds the decoded and the encoded size of a header block.
	maxHeaderBytes  = 64 << 10
	readBufferBytes = 32 << 10
)

var errSessionClosed = status.Error(codes.Unavailable, "the connection is closed")

// endpoint is the side of a session. Its methods are called with the session's mutex.
type endpoint interface {
	// receiveHeaders returns the stream that the header block belongs to, or nil to ignore it.
	receiveHeaders(streamID uint32, fields []hpack.HeaderField) (*stream, error)
	receiveGoAway(lastStreamID uint32)
	receivePingAck(data [8]byte)
	// handleIdle is called when the last stream has been removed, and when all output has been written.
	handleIdle()
}

// session is one HTTP/2 connection.
type session struct {
	endpoint endpoint
	socket   net.Conn
	// rawSocket is socket, or nil if that cannot be written without waiting.
	rawSocket *rawsocket.Conn
	// silentIntervals is reset by each read.
	silentIntervals atomic.Int32

	// Only the reading goroutine uses these.
	input    *bufio.Reader
	decoder  *hpack.Decoder
	runner   inline.Runner
	readTime time.Time
	// The header block in progress.
	fields           []hpack.HeaderField
	headerBytes      int
	headersEndStream bool
	// isLastData is set while the DATA frame that ends a stream is processed.
	isLastData bool
	// unacknowledgedBytes have been received since the last update of the session's window.
	unacknowledgedBytes uint32

	mutex sync.Mutex
	// framer reads from input without the mutex, and writes to output with it.
	framer   *http2.Framer
	streams  map[uint32]*stream
	isClosed bool
	output
}

func (s *session) initialize(endpoint endpoint, socket net.Conn) {
	s.endpoint, s.socket, s.streams = endpoint, rawsocket.Wrap(socket), map[uint32]*stream{}
	s.rawSocket, _ = s.socket.(*rawsocket.Conn)
	s.input = bufio.NewReaderSize(readerFunc(s.readSocket), readBufferBytes)
	s.framer = http2.NewFramer(&s.pending, s.input)
	s.framer.SetMaxReadFrameSize(maxFrameBytes)
	s.framer.SetReuseFrames()
	s.decoder = hpack.NewDecoder(defaultHeaderTableBytes, func(field hpack.HeaderField) {
		if s.headerBytes += int(field.Size()); s.headerBytes <= maxHeaderBytes {
			s.fields = append(s.fields, field)
		}
	})
	s.decoder.SetMaxStringLength(maxHeaderBytes)
	s.encoder, s.written.L = hpack.NewEncoder(&s.headerBlock), &s.mutex
	s.sendWindow, s.initialStreamWindow = defaultWindowBytes, defaultWindowBytes
}

func (s *session) queueSettings(settings ...http2.Setting) {
	_ = s.framer.WriteSettings(append(settings, http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})...)
	_ = s.framer.WriteWindowUpdate(0, sessionWindowBytes-defaultWindowBytes)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// readSocket first writes the output that the frames of the previous read have caused.
func (s *session) readSocket(buffer []byte) (int, error) {
	s.runner.Flush()
	s.Flush()
	s.waitForOutput()
	byteCount, err := s.socket.Read(buffer)
	s.readTime = time.Now()
	s.silentIntervals.Store(0)
	return byteCount, err
}

// readFrames serves the session until it fails, and then closes it.
func (s *session) readFrames() {
	defer s.runner.Flush()
	defer s.closeSession()
	for {
		frame, err := s.framer.ReadFrame()
		var received *stream
		s.mutex.Lock()
		if err == nil {
			received, err = s.processFrame(frame)
		}
		if err != nil {
			s.reportError(err)
		}
		s.mutex.Unlock()
		if err != nil {
			s.Flush()
			return
		} else if received != nil {
			received.handler.finishReceiving()
		}
	}
}

// reportError queues a GOAWAY if err is a violation of the protocol.
func (s *session) reportError(err error) {
	code := http2.ErrCodeFrameSize
	if failure, isConnectionError := errors.AsType[http2.ConnectionError](err); isConnectionError {
		code = http2.ErrCode(failure)
	} else if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		// The frame may have held headers, whose loss would corrupt the HPACK table.
		code = failure.Code
	} else if !errors.Is(err, http2.ErrFrameTooLarge) {
		return
	}
	// Any stream may have been processed, so the peer must retry none.
	_ = s.framer.WriteGoAway(maxStreamID, code, nil)
}

// processFrame returns the stream that frame has ended, if any.
func (s *session) processFrame(frame http2.Frame) (*stream, error) {
	if s.isClosed {
		return nil, errSessionClosed
	}
	streamID := frame.Header().StreamID
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		clear(s.fields)
		s.fields, s.headerBytes, s.headersEndStream = s.fields[:0], 0, frame.StreamEnded()
		return s.processHeaders(streamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		// This also bounds the number of empty frames.
		s.headerBytes += maxFrameBytes / 16
		return s.processHeaders(streamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return s.processData(frame), nil
	case *http2.WindowUpdateFrame:
		return nil, s.addSendCredit(streamID, int64(frame.Increment))
	case *http2.RSTStreamFrame:
		if target := s.streams[streamID]; target != nil {
			target.abortStream(convertResetCode(frame.ErrCode))
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			err := frame.ForeachSetting(s.applySetting)
			if err == nil {
				_ = s.framer.WriteSettingsAck()
				s.queueBlockedData()
			}
			return nil, err
		}
	case *http2.PingFrame:
		if frame.IsAck() {
			s.endpoint.receivePingAck(frame.Data)
		} else {
			_ = s.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		s.endpoint.receiveGoAway(frame.LastStreamID)
	case *http2.PushPromiseFrame:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil, nil
}

func (s *session) applySetting(setting http2.Setting) error {
	switch err := setting.Valid(); {
	case err != nil:
		return err
	case setting.ID == http2.SettingInitialWindowSize:
		s.initialStreamWindow = int64(setting.Val)
	case setting.ID == http2.SettingHeaderTableSize:
		s.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}

func (s *session) processHeaders(streamID uint32, fragment []byte, isLast bool) (*stream, error) {
	_, err := s.decoder.Write(fragment)
	if err == nil && isLast {
		err = s.decoder.Close()
	}
	switch {
	case err != nil:
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	case s.headerBytes > maxHeaderBytes:
		return nil, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	case !isLast:
		return nil, nil
	}
	target, err := s.endpoint.receiveHeaders(streamID, s.fields)
	if target == nil || !target.isReceiving || !s.headersEndStream {
		return nil, err
	}
	target.isReceiving = false
	return target, nil
}

func (s *session) processData(frame *http2.DataFrame) *stream {
	s.acknowledgeData(0, &s.unacknowledgedBytes, frame.Length)
	target := s.streams[frame.StreamID]
	if target == nil || !target.isReceiving {
		return nil
	}
	s.isLastData = frame.StreamEnded()
	if err := target.appendData(frame.Data()); err != nil {
		target.handler.refuseMessage(err)
		return nil
	}
	if !s.isLastData {
		s.acknowledgeData(target.id, &target.unacknowledgedBytes, frame.Length)
		return nil
	}
	target.isReceiving = false
	return target
}

func (s *session) acknowledgeData(streamID uint32, unacknowledgedBytes *uint32, byteCount uint32) {
	if *unacknowledgedBytes += byteCount; *unacknowledgedBytes >= windowUpdateBytes {
		_ = s.framer.WriteWindowUpdate(streamID, *unacknowledgedBytes)
		*unacknowledgedBytes = 0
	}
}

func (s *session) removeStream(target *stream) {
	if delete(s.streams, target.id); len(s.streams) == 0 {
		s.endpoint.handleIdle()
	}
}

// closeSession aborts every stream. It must be called without the mutex.
func (s *session) closeSession() {
	s.mutex.Lock()
	s.isClosed = true
	for _, target := range s.streams {
		target.abortStream(errSessionClosed)
	}
	s.written.Broadcast()
	s.mutex.Unlock()
	_ = s.socket.Close()
}
