package node

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	maxMessageBytes = 1 << 30
	// A fixed flow-control window turns off gRPC's bandwidth probes, which cost a ping per round trip.
	windowBytes = 8 << 20
	// transferBytes lets one system call move a typical batch or push of a log. Idle connections hold no buffer.
	transferBytes    = 128 << 10
	keepaliveTimeout = 5 * time.Second
	connectTimeout   = 2 * time.Second
)

// Peers keeps one connection to each node that this process calls.
type Peers struct {
	options     []grpc.DialOption
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
	transients  map[string]*transientEntry
}

// NewPeers returns an empty pool. options override the defaults, which include plaintext.
func NewPeers(options ...grpc.DialOption) *Peers {
	return &Peers{
		connections: map[string]*grpc.ClientConn{},
		transients:  map[string]*transientEntry{},
		options: append([]grpc.DialOption{
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithNoProxy(),
			grpc.WithDisableRetry(),
			grpc.WithDisableServiceConfig(),
			grpc.WithStaticStreamWindowSize(windowBytes),
			grpc.WithStaticConnWindowSize(4 * windowBytes),
			grpc.WithWriteBufferSize(transferBytes),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: keepaliveTimeout}),
			grpc.WithIdleTimeout(time.Minute),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff: backoff.Config{
					BaseDelay:  20 * time.Millisecond,
					Multiplier: 1.5,
					Jitter:     0.2,
					MaxDelay:   50 * time.Millisecond,
				},
				MinConnectTimeout: connectTimeout,
			}),
		}, options...),
	}
}

// GetConnection returns the shared connection to address without waiting for it. Callers never close it.
func (p *Peers) GetConnection(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection := p.connections[address]; connection != nil {
		return connection, nil
	}
	connection, err := p.createConnection(address)
	if err == nil {
		p.connections[address] = connection
	}
	return connection, err
}

func (p *Peers) createConnection(address string) (*grpc.ClientConn, error) {
	connection, err := grpc.NewClient("passthrough:///"+address, p.options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return connection, nil
}

// Close closes every connection.
func (p *Peers) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.Close()
	}
	for _, entry := range p.transients {
		_ = entry.connection.Close()
	}
}

// NewServer returns a server with the settings of the internal port.
func NewServer(options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.ChainUnaryInterceptor(refuseUnknownFields),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(4 * windowBytes),
		grpc.WriteBufferSize(transferBytes),
		grpc.KeepaliveEnforcementPolicy(
			keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true},
		),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: keepaliveTimeout}),
	}, options...)...)
}

// dialFunc opens a TCP connection to address.
type dialFunc func(ctx context.Context, address string) (net.Conn, error)
