package membership

import (
	"context"
	"net"
	"sync"
)

type dialFunc = func(ctx context.Context, address string) (net.Conn, error)

// connectionSet holds the latest connection to each endpoint. gRPC keeps a connection for as long as its peer
// answers pings, which a replaced etcd and a member without a quorum also do.
type connectionSet struct {
	dial      dialFunc
	mutex     sync.Mutex
	byAddress map[string]net.Conn
}

func newConnectionSet(dial dialFunc) *connectionSet {
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return &connectionSet{dial: dial, byAddress: map[string]net.Conn{}}
}

func (s *connectionSet) dialEndpoint(ctx context.Context, address string) (net.Conn, error) {
	connection, err := s.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byAddress[address] = connection
	return connection, nil
}

// closeAll makes gRPC resolve and dial each endpoint again.
func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.byAddress {
		_ = connection.Close()
	}
	clear(s.byAddress)
}
