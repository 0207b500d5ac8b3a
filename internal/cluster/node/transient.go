package node

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// transientRetention is the time without a call after which a transient connection is closed.
const transientRetention = 5 * time.Second

// transientEntry is guarded by Peers.mutex.
type transientEntry struct {
	connection *grpc.ClientConn
	callCount  int
	// startedCount identifies the latest call, so that the timer of an earlier one closes nothing.
	startedCount uint64
}

type transientConnection struct {
	peers   *Peers
	address string
}

// GetTransientConnection returns a connection for unary calls that is open only while it is in use. The
// leader calls every node now and then, and a grpc.ClientConn keeps its goroutines even when it is idle.
func (p *Peers) GetTransientConnection(address string) grpc.ClientConnInterface {
	return transientConnection{p, address}
}

func (c transientConnection) Invoke(
	ctx context.Context,
	method string,
	request, response any,
	options ...grpc.CallOption,
) error {
	entry, err := c.acquireEntry()
	if err != nil {
		return err
	}
	defer c.releaseEntry(entry)
	return entry.connection.Invoke(ctx, method, request, response, options...)
}

func (transientConnection) NewStream(
	_ context.Context,
	_ *grpc.StreamDesc,
	method string,
	_ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "a transient connection cannot open the stream %s", method)
}

func (c transientConnection) acquireEntry() (*transientEntry, error) {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	entry := c.peers.transients[c.address]
	if entry == nil {
		connection, err := c.peers.createConnection(c.address)
		if err != nil {
			return nil, err
		}
		entry = &transientEntry{connection: connection}
		c.peers.transients[c.address] = entry
	}
	entry.callCount++
	entry.startedCount++
	return entry, nil
}

func (c transientConnection) releaseEntry(entry *transientEntry) {
	c.peers.mutex.Lock()
	defer c.peers.mutex.Unlock()
	if entry.callCount--; entry.callCount > 0 {
		return
	}
	startedCount := entry.startedCount
	time.AfterFunc(transientRetention, func() {
		c.peers.mutex.Lock()
		isUnused := entry.startedCount == startedCount
		if isUnused {
			delete(c.peers.transients, c.address)
		}
		c.peers.mutex.Unlock()
		if isUnused {
			_ = entry.connection.Close()
		}
	})
}
