package loadclient

import (
	"errors"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// input is the part of a session that only its reader uses.
type input struct {
	decoder *hpack.Decoder
	// headers and endsStream describe the header block that is being received.
	headers    responseHeaders
	endsStream bool
	// unacknowledgedBytes have been received since the last update of the session's window.
	unacknowledgedBytes uint32
}

func (s *session) exchangeSettings() error {
	s.mutex.Lock()
	s.pending.WriteString(http2.ClientPreface)
	_ = s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})
	_ = s.framer.WriteWindowUpdate(0, receiveWindowBytes-defaultWindowBytes)
	s.flushAndUnlock(false)
	frame, err := s.framer.ReadFrame()
	if err != nil {
		return err
	}
	if frame.Header().Type != http2.FrameSettings {
		return errors.New("the server's first frame is not SETTINGS")
	}
	return s.processFrame(frame)
}

func (s *session) readFrames() {
	for {
		frame, err := s.framer.ReadFrame()
		if err == nil {
			err = s.processFrame(frame)
		}
		if err != nil {
			s.closeSession(err)
			return
		}
	}
}

func (s *session) processFrame(frame http2.Frame) error {
	s.mutex.Lock()
	defer s.flushAndUnlock(false)
	c := s.calls[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		s.headers, s.endsStream = responseHeaders{}, frame.StreamEnded()
		return s.processHeadersLocked(c, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return s.processHeadersLocked(c, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		s.processDataLocked(c, frame)
	case *http2.RSTStreamFrame:
		if c != nil && frame.ErrCode == http2.ErrCodeRefusedStream {
			s.finishCallLocked(c, errRefused)
		} else if c != nil {
			s.finishCallLocked(c, status.Errorf(codes.Internal, "the server has reset the stream: %s", frame.ErrCode))
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			s.sendWindow += int64(frame.Increment)
		} else if c != nil {
			c.sendCredit += int64(frame.Increment)
		}
		s.blocked = slices.DeleteFunc(s.blocked, s.queueDataLocked)
	case *http2.SettingsFrame:
		s.processSettingsLocked(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = s.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		s.stopNewCallsLocked()
		for id, unprocessed := range s.calls {
			if id > frame.LastStreamID {
				s.finishCallLocked(unprocessed, errRefused)
			}
		}
	}
	return nil
}

func (s *session) addHeader(field hpack.HeaderField) {
	switch field.Name {
	case ":status":
		s.headers.httpStatus = field.Value
	case "grpc-status":
		s.headers.code = field.Value
	case "grpc-message":
		s.headers.message = field.Value
	}
}

// processHeadersLocked also decodes the headers of a finished call, for which c is nil, since they change the table.
func (s *session) processHeadersLocked(c *call, fragment []byte, isLast bool) error {
	if _, err := s.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	if c != nil && (s.endsStream || s.headers.httpStatus != "200") {
		s.endStreamLocked(c, s.endsStream, s.headers.getError())
	}
	return s.decoder.Close()
}

func (s *session) processDataLocked(c *call, frame *http2.DataFrame) {
	if s.unacknowledgedBytes += frame.Length; s.unacknowledgedBytes >= receiveWindowBytes/4 {
		_ = s.framer.WriteWindowUpdate(0, s.unacknowledgedBytes)
		s.unacknowledgedBytes = 0
	}
	if c == nil {
		return
	}
	if c.response = append(c.response, frame.Data()...); frame.StreamEnded() {
		s.endStreamLocked(c, true, status.Error(codes.Internal, "the response has no trailers"))
	} else if len(c.response) > maxResponseBytes {
		s.endStreamLocked(
			c,
			false,
			status.Errorf(codes.ResourceExhausted, "the response exceeds %d bytes", maxResponseBytes),
		)
	}
}

// endStreamLocked resets the stream unless both sides have ended it.
func (s *session) endStreamLocked(c *call, hasServerEnded bool, err error) {
	if !hasServerEnded || len(c.unsent) > 0 {
		_ = s.framer.WriteRSTStream(c.id, http2.ErrCodeCancel)
	}
	s.finishCallLocked(c, err)
}

func (s *session) processSettingsLocked(frame *http2.SettingsFrame) {
	if frame.IsAck() {
		return
	}
	if value, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
		s.initialStreamWindow = int64(value)
	}
	if value, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
		s.encoder.SetMaxDynamicTableSizeLimit(value)
	}
	if value, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
		s.maxCallCount = int(value)
		s.wakeWaitersLocked(s.maxCallCount - len(s.calls))
	}
	_ = s.framer.WriteSettingsAck()
	s.blocked = slices.DeleteFunc(s.blocked, s.queueDataLocked)
}
