package unary

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// halfClosedTimeout is the time that a client has to end its stream after the response.
	halfClosedTimeout = 5 * time.Second
	// maxHalfClosedStreams leaves most of maxStreams to new calls, since the client counts these streams too.
	maxHalfClosedStreams = maxStreams / 4
)

// scheduleReset resets a stream whose response is complete, unless the client ends it within halfClosedTimeout.
// HAProxy forwards an immediate reset as CANCEL, after which grpc-js never completes a successful call.
// The stream is not in calls, so it delays no drain.
func (s *session) scheduleReset(streamID uint32) {
	if len(s.resetTimers) >= maxHalfClosedStreams {
		s.resetStream(streamID, http2.ErrCodeNo)
		return
	}
	s.highestResetID = max(s.highestResetID, streamID)
	s.resetTimers[streamID] = s.runAfter(halfClosedTimeout, func() {
		if s.resetTimers[streamID] != nil {
			s.resetStream(streamID, http2.ErrCodeNo)
		}
	})
}

func (s *session) cancelScheduledReset(streamID uint32) {
	if timer := s.resetTimers[streamID]; timer != nil {
		timer.Stop()
		delete(s.resetTimers, streamID)
	}
}
