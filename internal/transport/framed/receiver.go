package framed

import (
	"encoding/binary"
	"fmt"
	"io"
)

// receiver splits a byte stream into frames. Its buffer grows only with the bytes that have arrived,
// whatever length a header announces.
type receiver struct {
	// buffer[start:end] has been read but not returned.
	buffer     []byte
	start, end int
	frames     [][]byte
}

// takeFrames returns the complete frames in the buffer, except the empty ones.
func (r *receiver) takeFrames() ([][]byte, error) {
	clear(r.frames)
	r.frames = r.frames[:0]
	for r.end-r.start >= headerBytes {
		frameBytes := binary.LittleEndian.Uint32(r.buffer[r.start:])
		if frameBytes > MaxFrameBytes {
			return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, frameBytes, MaxFrameBytes)
		}
		end := r.start + headerBytes + int(frameBytes)
		if end > r.end {
			break
		} else if frameBytes > 0 {
			r.frames = append(r.frames, r.buffer[r.start+headerBytes:end:end])
		}
		r.start = end
	}
	return r.frames, nil
}

// fillBuffer reads once. It invalidates the frames returned so far.
func (r *receiver) fillBuffer(stream io.Reader) error {
	unread, size := r.buffer[r.start:r.end], len(r.buffer)
	switch {
	case size == 0 || size > maxRetainedBytes && len(unread) < minBufferBytes:
		r.buffer = make([]byte, minBufferBytes)
	case r.end == size && (size < maxRetainedBytes || r.start == 0):
		r.buffer = make([]byte, 2*size)
	}
	if r.start > 0 || len(r.buffer) != size {
		r.start, r.end = 0, copy(r.buffer, unread)
	}
	byteCount, err := stream.Read(r.buffer[r.end:])
	if r.end += byteCount; byteCount > 0 {
		return nil
	}
	return err
}
