package unary

import (
	"bytes"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// Response data is queued only while less than maxBulkBytes are unwritten, so that a large response delays others
	// little. The last frame of a response has the higher limit maxDataBytes.
	maxBulkBytes = 128 << 10
	maxDataBytes = 1 << 20
	// maxUnwrittenBytes ends the session of a client that causes acknowledgements or errors, and does not read them.
	maxUnwrittenBytes = 8 << 20
)

// output is the sending half of a session.
type output struct {
	// pending holds the frames of the next write.
	pending     bytes.Buffer
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	sendWindow, initialStreamWindow int64
	// blocked holds the calls with unsent data, in order. hasSendableData is set if a window may permit some of it.
	blocked         []*Call
	hasSendableData bool
	// isWriterRunning is set while writeBlockedData runs.
	isWriterRunning bool
}

func (s *session) getUnwrittenBytes() int { return s.pending.Len() + s.socket.GetBacklogBytes() }

// queueHeaders takes names and values in turn. Their encoding must fit in one frame.
func (s *session) queueHeaders(streamID uint32, endsStream bool, namesAndValues ...string) {
	if endsStream {
		s.queueGoAwayBeforeTrailers()
	}
	s.headerBlock.Reset()
	for index := 0; index < len(namesAndValues); index += 2 {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: s.headerBlock.Bytes(), EndStream: endsStream, EndHeaders: true,
	})
}

// queueBody queues body as the windows permit, and then ends the response of call.
func (s *session) queueBody(call *Call, body []byte) {
	call.unsent = body
	if !s.queueData(call) {
		s.blocked = append(s.blocked, call)
	}
}

// queueData reports whether the response of call is now queued completely.
func (s *session) queueData(call *Call) (isComplete bool) {
	for len(call.unsent) > 0 {
		byteCount := min(int64(len(call.unsent)), maxFrameBytes, s.sendWindow, s.initialStreamWindow+call.sendCredit)
		if byteCount <= 0 {
			return false
		}
		isLast := int(byteCount) == len(call.unsent)
		unwrittenBytes := s.getUnwrittenBytes()
		if unwrittenBytes >= maxDataBytes || unwrittenBytes >= maxBulkBytes && !isLast {
			s.hasSendableData = true
			return false
		}
		_ = s.framer.WriteData(call.id, isLast && !call.isGRPC, call.unsent[:byteCount])
		s.sendWindow -= byteCount
		call.sendCredit -= byteCount
		call.unsent = call.unsent[byteCount:]
	}
	if call.isGRPC {
		s.queuePingBeforeTrailers(call)
		s.queueHeaders(call.id, true, "grpc-status", "0")
		s.countSuccessfulCall(call)
	}
	call.closeStream()
	return true
}

func (s *session) addSendCredit(streamID uint32, byteCount int64) error {
	if streamID == 0 {
		s.sendWindow += byteCount
	} else if call := s.calls[streamID]; call != nil && !call.isClosed {
		call.sendCredit += byteCount
		if s.initialStreamWindow+call.sendCredit > maxWindowBytes {
			s.resetStream(streamID, http2.ErrCodeFlowControl)
		}
	}
	if s.sendWindow > maxWindowBytes {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	s.hasSendableData = len(s.blocked) > 0
	return nil
}

// flushFrames writes the pending frames without waiting for the client.
func (s *session) flushFrames() {
	s.queueDeliveryPing()
	s.queueGoAwayIfIdle()
	if s.pending.Len() > 0 && !s.isClosed && s.drain != drainLingering {
		_, err := s.stream.Write(s.pending.Bytes())
		if err != nil || s.socket.GetBacklogBytes() > maxUnwrittenBytes {
			s.closeSession()
		}
	}
	s.pending.Reset()
	if s.pending.Cap() > 4*maxBulkBytes {
		s.pending = bytes.Buffer{}
	}
	if s.hasSendableData && !s.isWriterRunning && !s.isClosed {
		s.isWriterRunning = true
		go s.writeBlockedData()
	}
	s.closeOutputIfDrained()
}

// writeBlockedData takes the mutex. It sends large responses, for which the reader has no time.
func (s *session) writeBlockedData() {
	for isRunning := true; isRunning; {
		s.socket.WaitForBacklog(0)
		isRunning = false
		s.runLocked(func() {
			s.hasSendableData = false
			s.blocked = slices.DeleteFunc(s.blocked, s.queueData)
			isRunning, s.isWriterRunning = s.hasSendableData, s.hasSendableData
		})
	}
}
