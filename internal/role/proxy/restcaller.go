package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

// HTTP/1 has no PING, so a proxy cannot ask whether a REST client still waits. It has two signs that the client may
// have left: a FIN in the socket, and a stall in the arrival of the request.

// minStallDuration is the pause in a request's arrival during which its client may have timed out.
const minStallDuration = 400 * time.Millisecond

// requestArrival describes the current request of one REST connection. Only its handler uses it.
type requestArrival struct {
	connection *prefixedConnection
	// acceptTime is zero after the first request. A pause between requests cannot be told from idleness.
	acceptTime time.Time
	// stallTime is the start of the request's first stall, or zero.
	stallTime time.Time
}

type requestArrivalKey struct{}

// newRESTConnectionContext is the ConnContext of the REST server.
func newRESTConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	accepted := connection.(*prefixedConnection)
	if socket, hasDescriptor := getSocket(accepted.Conn).(*rawsocket.Conn); hasDescriptor {
		ctx = unary.WithCallerCheck(ctx, socket.CheckPeerOpen)
	}
	return context.WithValue(ctx, requestArrivalKey{}, &requestArrival{connection: accepted, acceptTime: accepted.acceptTime})
}

// observeRESTConnectionState is the ConnState of the REST server.
func observeRESTConnectionState(connection net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		connection.(*prefixedConnection).firstByteTime.Store(nil)
	}
}

// observeArrival returns a copy of request whose stalls getStallTime reports.
func observeArrival(request *http.Request) *http.Request {
	arrival := request.Context().Value(requestArrivalKey{}).(*requestArrival)
	acceptTime := arrival.acceptTime
	*arrival = requestArrival{connection: arrival.connection}
	if !acceptTime.IsZero() {
		arrival.recordWait(acceptTime)
	} else if firstByteTime := arrival.connection.firstByteTime.Load(); firstByteTime != nil {
		arrival.recordWait(*firstByteTime)
	}
	observed := *request
	observed.Body = observedBody{request.Body, arrival}
	return &observed
}

func (a *requestArrival) recordWait(startTime time.Time) {
	if a.stallTime.IsZero() && time.Since(startTime) >= minStallDuration {
		a.stallTime = startTime
	}
}

type observedBody struct {
	io.ReadCloser
	arrival *requestArrival
}

func (b observedBody) Read(buffer []byte) (int, error) {
	defer b.arrival.recordWait(time.Now())
	return b.ReadCloser.Read(buffer)
}

// getStallTime returns the time since which the REST client of ctx may have abandoned its request, or zero.
func getStallTime(ctx context.Context) time.Time {
	if arrival, isREST := ctx.Value(requestArrivalKey{}).(*requestArrival); isREST {
		return arrival.stallTime
	}
	return time.Time{}
}

func clearStallTime(ctx context.Context) {
	if arrival, isREST := ctx.Value(requestArrivalKey{}).(*requestArrival); isREST {
		arrival.stallTime = time.Time{}
	}
}
