package ping

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// frameScanner follows the frame boundaries in one direction of an HTTP/2 connection.
type frameScanner struct {
	// prefix has the first prefixLength bytes of the current frame, or of the last one between frames.
	prefix       [frameHeaderBytes + len(payload)]byte
	prefixLength int
	// missingHeaderBytes and then remainingBytes are the rest of the current frame.
	missingHeaderBytes, remainingBytes int
}

// scanFrame returns the length of a prefix of data that does not extend beyond the current frame.
func (s *frameScanner) scanFrame(data []byte) int {
	if s.missingHeaderBytes == 0 && s.remainingBytes == 0 {
		s.prefixLength, s.missingHeaderBytes = 0, frameHeaderBytes
	}
	isHeader := s.missingHeaderBytes > 0
	part := &s.remainingBytes
	if isHeader {
		part = &s.missingHeaderBytes
	}
	byteCount := min(len(data), *part)
	*part -= byteCount
	s.prefixLength += copy(s.prefix[s.prefixLength:], data[:byteCount])
	if isHeader && s.missingHeaderBytes == 0 {
		s.remainingBytes = int(binary.BigEndian.Uint32(s.prefix[:]) >> 8)
	}
	return byteCount
}

func (s *frameScanner) getTypeAndFlags() (http2.FrameType, http2.Flags) {
	return http2.FrameType(s.prefix[3]), http2.Flags(s.prefix[4])
}

// isBetweenFrames reports whether any frame may follow. None may interrupt a header block.
func (s *frameScanner) isBetweenFrames() bool {
	frameType, flags := s.getTypeAndFlags()
	hasHeaders := frameType == http2.FrameHeaders || frameType == http2.FrameContinuation
	return s.missingHeaderBytes == 0 && s.remainingBytes == 0 && (!hasHeaders || flags.Has(http2.FlagHeadersEndHeaders))
}

// isPingAcknowledgement reports whether the last frame answers a PING of this package.
func (s *frameScanner) isPingAcknowledgement() bool {
	frameType, flags := s.getTypeAndFlags()
	return frameType == http2.FramePing && flags.Has(http2.FlagPingAck) &&
		string(s.prefix[frameHeaderBytes:s.prefixLength]) == payload
}
