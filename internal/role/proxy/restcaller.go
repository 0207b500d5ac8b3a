package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"time"

	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

// HTTP/1 has no PING, so a proxy cannot ask whether a REST client still waits. It has two signs that the client may
// have left: a FIN in the socket, and a stall in the arrival of the request.

// requestArrival describes the current request of one REST connection. Only its handler uses it.
type requestArrival struct {
	// socket is below TLS, which returns only whole records. It is nil for a connection without a descriptor.
	socket     *rawsocket.Conn
	connection restConnection
	stall      precondition.Stall
}

type requestArrivalKey struct{}

// restConnection makes the first byte after a response the start of the next request.
type restConnection struct{ *prefixedConnection }

// Write follows the last byte of a request, since the HTTP server discards an unread body before it responds.
func (c restConnection) Write(data []byte) (int, error) {
	c.acceptTime = time.Time{}
	if socket, hasDescriptor := getSocket(c.Conn).(*rawsocket.Conn); hasDescriptor {
		socket.ResetFirstByteTime()
	}
	return c.Conn.Write(data)
}

// newRESTConnectionContext is the ConnContext of the REST server.
func newRESTConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	accepted := connection.(restConnection)
	socket, hasDescriptor := getSocket(accepted.Conn).(*rawsocket.Conn)
	if hasDescriptor {
		ctx = unary.WithCallerCheck(ctx, socket.CheckPeerOpen)
	}
	arrival := &requestArrival{socket: socket, connection: accepted}
	return context.WithValue(precondition.WithStall(ctx, &arrival.stall), requestArrivalKey{}, arrival)
}

// observeArrival returns a copy of request whose stalls are recorded, and the writer of its response.
func observeArrival(writer http.ResponseWriter, request *http.Request) (http.ResponseWriter, *http.Request) {
	arrival := request.Context().Value(requestArrivalKey{}).(*requestArrival)
	arrival.stall = precondition.Stall{}
	if acceptTime := arrival.connection.acceptTime; !acceptTime.IsZero() {
		if arrival.stall.RecordWait(acceptTime); !arrival.stall.StartTime.IsZero() {
			writer = redirectingWriter{writer, arrival, request.URL}
		}
	} else if arrival.socket != nil && arrival.socket.GetFirstByteTime() != nil {
		arrival.stall.RecordWait(*arrival.socket.GetFirstByteTime())
	}
	observed := *request
	observed.Body = observedBody{request.Body, arrival}
	return writer, &observed
}

// redirectingWriter answers a first request that has come long after its connection, which may have been idle in its
// client's pool. It replaces the refusal after a conflict with a redirect: only a client that still waits follows it.
type redirectingWriter struct {
	http.ResponseWriter
	arrival    *requestArrival
	requestURL *url.URL
}

func (w redirectingWriter) WriteHeader(statusCode int) {
	if statusCode == http.StatusServiceUnavailable && w.arrival.stall.HasConflict {
		// A relative reference keeps the scheme, host and path prefix of a reverse proxy.
		location := url.URL{Path: path.Base(w.requestURL.Path), RawQuery: w.requestURL.RawQuery}
		w.Header().Set("Location", location.String())
		statusCode = http.StatusTemporaryRedirect
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Unwrap serves http.ResponseController.
func (w redirectingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type observedBody struct {
	io.ReadCloser
	arrival *requestArrival
}

func (b observedBody) Read(buffer []byte) (int, error) {
	defer b.arrival.stall.RecordWait(time.Now())
	return b.ReadCloser.Read(buffer)
}
