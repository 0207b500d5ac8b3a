package framed

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

// backlogSocket is a connection whose Write never waits. Data that the socket's buffer does not take
// goes to a backlog, which a goroutine drains.
type backlogSocket struct {
	*rawsocket.Conn
	// backlogBytes includes the chunk that is being written. It changes under mutex.
	backlogBytes atomic.Int64

	mutex   sync.Mutex
	drained sync.Cond
	backlog [][]byte
	err     error
}

func newBacklogSocket(connection net.Conn) (*backlogSocket, error) {
	raw, err := rawsocket.New(connection)
	if err != nil {
		return nil, err
	}
	socket := &backlogSocket{Conn: raw}
	socket.drained.L = &socket.mutex
	return socket, nil
}

func (s *backlogSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenCount := 0
	if s.err == nil && s.backlogBytes.Load() == 0 {
		if writtenCount, s.err = s.TryWrite(data); s.err == nil && writtenCount < len(data) {
			go s.drainBacklog()
		}
	}
	if s.err != nil {
		return writtenCount, s.err
	}
	if rest := data[writtenCount:]; len(rest) > 0 {
		s.backlog = append(s.backlog, slices.Clone(rest))
		s.backlogBytes.Add(int64(len(rest)))
	}
	return len(data), nil
}

func (s *backlogSocket) drainBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 && s.err == nil {
		chunk := s.backlog[0]
		s.backlog[0], s.backlog = nil, s.backlog[1:]
		s.mutex.Unlock()
		_, err := s.Conn.Write(chunk)
		s.mutex.Lock()
		s.err = err
		s.backlogBytes.Add(-int64(len(chunk)))
		s.drained.Broadcast()
	}
	if s.backlog = nil; s.err != nil {
		_ = s.Close()
	}
}

func (s *backlogSocket) waitForBacklog(maxBytes int) {
	if s.backlogBytes.Load() <= int64(maxBytes) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes.Load() > int64(maxBytes) && s.err == nil {
		s.drained.Wait()
	}
}
