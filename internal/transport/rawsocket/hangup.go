package rawsocket

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"
)

// CheckPeerOpen returns io.EOF if the peer's FIN or reset has arrived, also behind unread input. It does not wait,
// and may be called during a Read.
func (c *Conn) CheckPeerOpen() error {
	var readyCount int
	var pollError error = unix.EINTR
	err := c.raw.Control(func(descriptor uintptr) {
		for errors.Is(pollError, unix.EINTR) {
			readyCount, pollError = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangupEvent}}, 0)
		}
	})
	if readyCount > 0 {
		return io.EOF
	}
	return errors.Join(err, pollError)
}
