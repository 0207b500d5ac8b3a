package framed

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/transport/clusterid"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/security"
)

// Protocol selects what the frames of a connection mean.
type Protocol int

// The protocols.
const (
	// Reads is that of a proxy and a query node.
	Reads Protocol = iota
	// ReadIndexes is that of a proxy and a log owner.
	ReadIndexes
)

// A preface precedes TLS. Its first byte starts no other preface, and neither HTTP/2 nor a TLS handshake.
var prefaces = [...]string{Reads: "SEGUE/READ/1\n", ReadIndexes: "LOG/SEGUE/READ-INDEX/1\n"}

// Handler serves one connection. ctx ends, and the connection is closed, when the handler returns or
// the listener is closed.
type Handler func(ctx context.Context, connection *Conn) error

type splitListener struct {
	net.Listener
	preface  string
	policy   *security.Policy
	cluster  *clusterid.Identity
	features feature.Set
	release  string
	handle   Handler
	logger   *slog.Logger
	ctx      context.Context
	cancel   context.CancelFunc
	others   chan net.Conn
}

// Serve passes the connections of listener that have protocol to handle, and returns a listener of all its
// other connections. Closing that closes listener and the framed connections. policy and cluster may be nil.
// The handshake tells each client that handle supports features, and is of release.
func Serve(
	listener net.Listener, protocol Protocol, policy *security.Policy, cluster *clusterid.Identity,
	features feature.Set, release string, logger *slog.Logger, handle Handler,
) net.Listener {
	l := &splitListener{
		Listener: listener, policy: policy, cluster: cluster, features: features, handle: handle, logger: logger,
		release: release, preface: prefaces[protocol], others: make(chan net.Conn),
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *splitListener) acceptConnections() {
	defer l.cancel()
	rawsocket.AcceptConnections(l.Listener, l.logger, l.routeConnection)
}

func (l *splitListener) routeConnection(connection net.Conn) {
	firstByte, err := peekFirstByte(connection)
	if err == nil && firstByte != l.preface[0] {
		select {
		case l.others <- connection:
			return
		case <-l.ctx.Done():
		}
	} else if err == nil {
		l.logger.Debug(
			"a read connection ended",
			"peer",
			connection.RemoteAddr(),
			"error",
			l.serveConnection(connection),
		)
	}
	_ = connection.Close()
}

func (l *splitListener) serveConnection(connection net.Conn) error {
	accepted, err := l.acceptConnection(connection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	context.AfterFunc(ctx, accepted.Close)
	return l.handle(ctx, accepted)
}

func peekFirstByte(connection net.Conn) (byte, error) {
	socket, err := rawsocket.New(connection)
	if err != nil {
		return 0, err
	}
	if err := connection.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return 0, err
	}
	firstByte, err := socket.PeekByte()
	return firstByte, errors.Join(err, connection.SetReadDeadline(time.Time{}))
}

func (l *splitListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.others:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *splitListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
