package cluster

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// delayRelay is an HTTP CONNECT proxy to loopback ports that can hold the data of a node's connections.
type delayRelay struct {
	listener net.Listener
	delay    atomic.Pointer[relayDelay]
}

// relayDelay holds each connection from the first read that matches until release is called.
type relayDelay struct {
	matches        func(address string, isResponse bool, data []byte) bool
	started, ended chan struct{}
	start, release func()
}

func startDelayRelay(t *testing.T) *delayRelay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := &delayRelay{listener: listener}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay.serveConnection(client)
		}
	}()
	return relay
}

func (r *delayRelay) setDelay(matches func(address string, isResponse bool, data []byte) bool) *relayDelay {
	delay := &relayDelay{matches: matches, started: make(chan struct{}), ended: make(chan struct{})}
	delay.start = sync.OnceFunc(func() { close(delay.started) })
	delay.release = sync.OnceFunc(func() { close(delay.ended) })
	r.delay.Store(delay)
	return delay
}

func (r *delayRelay) serveConnection(client net.Conn) {
	defer client.Close()
	reader := bufio.NewReader(client)
	request, err := http.ReadRequest(reader)
	if err != nil {
		return
	}
	_, port, _ := net.SplitHostPort(request.Host)
	server, err := net.Dial("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		return
	}
	defer server.Close()
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		defer client.Close()
		r.copyData(client, server, request.Host, true)
	}()
	r.copyData(server, reader, request.Host, false)
}

func (r *delayRelay) copyData(destination io.Writer, source io.Reader, address string, isResponse bool) {
	for buffer := make([]byte, 64<<10); ; {
		byteCount, err := source.Read(buffer)
		if delay := r.delay.Load(); delay != nil && delay.matches(address, isResponse, buffer[:byteCount]) {
			delay.start()
			<-delay.ended
		}
		if _, writeError := destination.Write(buffer[:byteCount]); err != nil || writeError != nil {
			return
		}
	}
}
