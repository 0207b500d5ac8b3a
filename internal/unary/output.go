package unary

import (
	"bytes"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/mem"
)

const (
	// A message of several frames is queued only while less than maxBulkBytes are pending, so that it delays
	// other messages little.
	maxBulkBytes = 128 << 10
	// A session is not read while more than maxPendingBytes of its output are pending.
	maxPendingBytes = 4 << 20
)

// output is the sending half of a session. The session's mutex guards it.
type output struct {
	// pending holds the frames of the next write. spare is the buffer of the previous one.
	pending, spare bytes.Buffer
	isWriting      bool
	written        sync.Cond
	isOutputClosed bool

	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	sendWindow, initialStreamWindow int64
	// blocked holds the streams with unsent data, in order.
	blocked []*stream
}

// queueHeaders takes names and values in turn.
func (s *session) queueHeaders(streamID uint32, endsStream bool, namesAndValues ...string) {
	s.headerBlock.Reset()
	for index := 0; index < len(namesAndValues); index += 2 {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	fragment := s.headerBlock.Next(maxFrameBytes)
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: endsStream, EndHeaders: s.headerBlock.Len() == 0})
	for s.headerBlock.Len() > 0 {
		fragment = s.headerBlock.Next(maxFrameBytes)
		_ = s.framer.WriteContinuation(streamID, s.headerBlock.Len() == 0, fragment)
	}
}

// queueMessage takes over a result of encodeMessage, and queues it as the windows permit.
func (s *session) queueMessage(target *stream, message *[]byte) {
	if target.outgoing, target.unsent = message, *message; !s.queueData(target) {
		s.blocked = append(s.blocked, target)
	}
}

// queueData reports whether the message of target is now queued completely.
func (s *session) queueData(target *stream) (isComplete bool) {
	for len(target.unsent) <= maxFrameBytes || s.pending.Len() < maxBulkBytes {
		byteCount := min(int64(len(target.unsent)), maxFrameBytes, s.sendWindow, s.initialStreamWindow+target.sendCredit)
		if byteCount <= 0 {
			break
		}
		s.sendWindow, target.sendCredit = s.sendWindow-byteCount, target.sendCredit-byteCount
		data := target.unsent[:byteCount]
		if target.unsent = target.unsent[byteCount:]; len(target.unsent) > 0 {
			_ = s.framer.WriteData(target.id, false, data)
			continue
		}
		target.handler.finishSending(data)
		mem.DefaultBufferPool().Put(target.outgoing)
		target.outgoing, target.unsent = nil, nil
		return true
	}
	return false
}

func (s *session) queueBlockedData() { s.blocked = slices.DeleteFunc(s.blocked, s.queueData) }

func (s *session) cancelSending(target *stream) {
	if target.outgoing != nil {
		s.blocked = slices.DeleteFunc(s.blocked, func(other *stream) bool { return other == target })
		target.outgoing, target.unsent = nil, nil
	}
}

func (s *session) addSendCredit(streamID uint32, byteCount int64) error {
	window := int64(0)
	if streamID == 0 {
		s.sendWindow += byteCount
		window = s.sendWindow
	} else if target := s.streams[streamID]; target != nil {
		target.sendCredit += byteCount
		window = s.initialStreamWindow + target.sendCredit
	}
	if window > maxWindowBytes {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	s.queueBlockedData()
	return nil
}

// Flush writes the pending frames without waiting for the peer.
func (s *session) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOutputClosed {
		s.pending.Reset()
	}
	for isFirstWrite := true; !s.isWriting && s.pending.Len() > 0; isFirstWrite = false {
		data := s.startWrite()
		if s.rawSocket != nil && isFirstWrite {
			s.mutex.Unlock()
			// Write repeats an error.
			writtenCount, _ := s.rawSocket.TryWrite(data)
			data = data[writtenCount:]
			s.mutex.Lock()
		}
		if len(data) > 0 {
			go s.writeBlocking(data)
			return
		}
		s.finishWrite()
	}
}

// writeBlocking completes a write that has been started, and then writes until nothing is pending.
func (s *session) writeBlocking(data []byte) {
	for len(data) > 0 {
		if _, err := s.socket.Write(data); err != nil {
			s.closeSession()
			return
		}
		s.mutex.Lock()
		if data = nil; s.finishWrite() {
			data = s.startWrite()
		}
		s.mutex.Unlock()
	}
}

func (s *session) startWrite() []byte {
	s.isWriting, s.pending, s.spare = true, s.spare, s.pending
	return s.spare.Bytes()
}

// finishWrite reports whether more frames are pending.
func (s *session) finishWrite() (isPending bool) {
	if s.spare.Reset(); s.spare.Cap() > 4*maxBulkBytes {
		s.spare = bytes.Buffer{}
	}
	s.isWriting = false
	s.queueBlockedData()
	s.written.Broadcast()
	if s.pending.Len() == 0 && len(s.streams) == 0 {
		s.endpoint.handleIdle()
	}
	return s.pending.Len() > 0
}

// waitForOutput stops a peer that sends requests or pings and does not read.
func (s *session) waitForOutput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isWriting && s.pending.Len() > maxPendingBytes && !s.isClosed {
		s.written.Wait()
	}
}
