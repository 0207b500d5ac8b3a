package proxy

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/role/proxy/writepath"
	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

const restRequest = "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n{}"

// connectREST returns a connection to a server that calls handle after it has read a request.
// It leaves the body of the path /unread to the HTTP server.
func connectREST(t *testing.T, handle func(context.Context)) net.Conn {
	return connectWrappedREST(t, func(listener net.Listener) net.Listener { return listener }, handle)
}

func connectWrappedREST(t *testing.T, wrap func(net.Listener) net.Listener, handle func(context.Context)) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{ConnContext: newRESTConnectionContext, ReadHeaderTimeout: time.Minute}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, request = observeArrival(writer, request); request.URL.Path != "/unread" {
			_, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
		}
		handle(request.Context())
	})
	queue := newConnectionQueue(listener.Addr())
	go func() { _ = server.Serve(queue) }()
	go demultiplexConnections(wrap(rawsocket.WrapListener(listener)), nil, queue, slog.Default())
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(connection.Close(), listener.Close(), server.Close()) })
	return connection
}

// sendRESTRequest returns after the response.
func sendRESTRequest(t *testing.T, connection net.Conn, request string) {
	_, err := io.WriteString(connection, request)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

// delayRESTUpsert upserts the value 1 for key 7 over REST, after earlierCount such requests on the same connection.
// The request stalls after sentBytes, while otherKey gets the value 2.
func delayRESTUpsert(f *writetest.LogFixture, earlierCount, sentBytes int, otherKey int64) error {
	config, err := Config{}.applyDefaults()
	require.NoError(f, err)
	w := writepath.NewWriter(writepath.Config{
		Logs:              f.AddClient(),
		AcquireGeneration: func(context.Context) (format.Generation, error) { return 2, nil },
		Codecs:            format.Codecs[record.Codec]{recordv2.Codec{}},
		Metrics:           newMetrics(nil).getWriteMetrics(),
		MaxWriteBytes:     config.MaxWriteBytes,
		RetryTimeout:      config.RetryTimeout,
	})
	upsertRow := func(ctx context.Context, value float32, key int64) error {
		mutation := record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(value, key)}
		_, err := w.Write(ctx, &milvusapi.WriteRequest{Collection: f.Collection, Mutation: mutation})
		return err
	}
	require.NoError(f, upsertRow(f.Context(), 3, 7))
	// The owner's history of tokens has a resolution of 10 ms.
	time.Sleep(50 * time.Millisecond)
	results := make(chan error)
	connection := connectREST(f.T, func(ctx context.Context) { results <- upsertRow(ctx, 1, 7) })
	sendText := func(text string) {
		_, err := io.WriteString(connection, text)
		require.NoError(f, err)
	}
	for range earlierCount {
		sendText(restRequest)
		require.NoError(f, <-results)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(f, err)
		require.NoError(f, response.Body.Close())
		// The earlier write must precede the stall by the resolution of the owner's history.
		time.Sleep(50 * time.Millisecond)
	}
	sendText(restRequest[:sentBytes])
	time.Sleep(3 * precondition.MinStallDuration)
	require.NoError(f, upsertRow(f.Context(), 2, otherKey))
	sendText(restRequest[sentBytes:])
	return <-results
}

func TestStalledRESTWriteDoesNotUndoALaterWrite(t *testing.T) {
	for _, test := range []struct{ earlierCount, sentBytes int }{{0, 0}, {1, 20}, {1, len(restRequest) - 1}} {
		f := writetest.StartLogFixture(t)
		require.ErrorIs(t, delayRESTUpsert(f, test.earlierCount, test.sentBytes, 7), milvusapi.ErrUnavailable)
		assert.EqualValues(t, 2, f.ReadValue(7))
	}
}

// splittingConnection pauses within each write while isStalling is set.
type splittingConnection struct {
	net.Conn
	isStalling bool
}

func (c *splittingConnection) Write(data []byte) (int, error) {
	if !c.isStalling {
		return c.Conn.Write(data)
	}
	firstCount, firstError := c.Conn.Write(data[:len(data)/2])
	time.Sleep(3 * precondition.MinStallDuration)
	secondCount, secondError := c.Conn.Write(data[len(data)/2:])
	return firstCount + secondCount, errors.Join(firstError, secondError)
}

func TestStallWithinATLSRecordOfALaterRequestIsDetected(t *testing.T) {
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	serverConfig, err := files.LoadServerConfig()
	require.NoError(t, err)
	clientConfig, err := files.LoadClientConfig()
	require.NoError(t, err)
	clientConfig.ServerName = "localhost"
	stallTimes := make(chan time.Time, 1)
	socket := &splittingConnection{Conn: connectWrappedREST(t,
		func(listener net.Listener) net.Listener { return tls.NewListener(listener, serverConfig) },
		func(ctx context.Context) { stallTimes <- precondition.GetStallTime(ctx) })}
	connection := tls.Client(socket, clientConfig)
	sendRequest := func() time.Time {
		sendRESTRequest(t, connection, restRequest)
		return <-stallTimes
	}
	sendRequest()
	time.Sleep(2 * precondition.MinStallDuration)
	socket.isStalling = true
	sendTime := time.Now()
	require.True(t, sendRequest().After(sendTime), "the stall begins with the request, and not with the idle time")
}

func TestIdleTimeAfterAnUnreadBodyIsNoStall(t *testing.T) {
	for _, unreadRequest := range []string{
		"POST /unread HTTP/1.1\r\nHost: test\r\nContent-Length: 2\r\n\r\n{}",
		"GET /unread HTTP/1.1\r\nHost: test\r\n\r\n",
	} {
		stallTimes := make(chan time.Time, 1)
		connection := connectREST(t, func(ctx context.Context) { stallTimes <- precondition.GetStallTime(ctx) })
		sendRESTRequest(t, connection, unreadRequest)
		<-stallTimes
		time.Sleep(2 * precondition.MinStallDuration)
		sendTime := time.Now()
		sendRESTRequest(t, connection, restRequest)
		stallTime := <-stallTimes
		assert.True(
			t,
			stallTime.IsZero() || stallTime.After(sendTime),
			"a stall precedes its request, after %q",
			unreadRequest,
		)
	}
}

func TestIdleTimeAfterAnOptionsRequestIsNoStall(t *testing.T) {
	stallTimes := make(chan time.Time, 1)
	connection := connectREST(t, func(ctx context.Context) { stallTimes <- precondition.GetStallTime(ctx) })
	// The HTTP server answers this request without its handler.
	sendRESTRequest(t, connection, "OPTIONS * HTTP/1.1\r\nHost: test\r\n\r\n")
	time.Sleep(2 * precondition.MinStallDuration)
	sendTime := time.Now()
	sendRESTRequest(t, connection, restRequest)
	stallTime := <-stallTimes
	assert.True(t, stallTime.IsZero() || stallTime.After(sendTime), "a stall precedes its request")
}

func TestKnownBugFirstRESTWriteOnASpareConnectionNeedsARedirect(t *testing.T) {
	err := delayRESTUpsert(writetest.StartLogFixture(t), 0, 0, 7)
	if err != nil {
		require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	}
	knownbug.ExpectFailure(t, "BUG-721", err)
}

func TestStalledRESTWriteSucceedsIfItsKeysAreUnchanged(t *testing.T) {
	f := writetest.StartLogFixture(t)
	require.NoError(t, delayRESTUpsert(f, 0, 0, 8))
	assert.EqualValues(t, 1, f.ReadValue(7))
}

func TestKnownBugWholeRESTRequestDelayedOnAReusedConnectionUndoesALaterWrite(t *testing.T) {
	f := writetest.StartLogFixture(t)
	var violation error
	if delayRESTUpsert(f, 1, 0, 7) == nil && f.ReadValue(7) != 2 {
		violation = errors.New("the delayed upsert has replaced the later one")
	}
	knownbug.ExpectFailure(t, "BUG-112", violation)
}

func TestRESTCallerIsNotConfirmedOnceItsFINHasArrived(t *testing.T) {
	contexts := make(chan context.Context)
	// The HTTP server cancels the context only after it has read the FIN, which can be too late.
	connection := connectREST(t, func(ctx context.Context) {
		contexts <- context.WithoutCancel(ctx)
		<-t.Context().Done()
	})
	_, err := io.WriteString(connection, restRequest)
	require.NoError(t, err)
	ctx := <-contexts
	require.NoError(t, unary.ConfirmCaller(ctx))
	require.NoError(t, connection.Close())
	require.Eventually(
		t,
		func() bool { return errors.Is(unary.ConfirmCaller(ctx), io.EOF) },
		time.Minute,
		time.Millisecond,
	)
}
