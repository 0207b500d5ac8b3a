package emulator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	probeInterval = 100 * time.Millisecond
	// A backend that does not answer a probe within probeTimeout loses its connections.
	probeTimeout = 2 * time.Second
	dialTimeout  = time.Second
	// lingerTimeout lets a slow client read a draining proxy's last response. It exceeds the proxy's own wait.
	lingerTimeout = 10 * time.Second
)

// Backend is a proxy behind the balancer. Addresses are HOST:PORT.
type Backend struct {
	Address string
	// HTTPAddress serves /readyz.
	HTTPAddress string
}

type backendState struct {
	Backend
	ready, probing bool
	// clients are the open connections to this backend.
	clients map[net.Conn]struct{}
}

type balancer struct {
	probeClient *http.Client

	mutex    sync.Mutex
	backends []*backendState
}

// RunBalancer forwards each connection of listener to the ready backend with the fewest connections,
// until ctx ends. It calls listBackends before each round of probes.
func RunBalancer(ctx context.Context, listener net.Listener, listBackends func() []Backend) {
	server := balancer{probeClient: &http.Client{Transport: &http.Transport{}}}
	defer server.probeClient.CloseIdleConnections()
	server.probeBackends(ctx, listBackends())
	go func() {
		for ctx.Err() == nil {
			time.Sleep(probeInterval)
			server.probeBackends(ctx, listBackends())
		}
	}()
	acceptConnections(ctx, listener, server.forwardConnection)
}

// acceptConnections runs serve for each connection. It closes the connection when serve returns or ctx ends.
func acceptConnections(ctx context.Context, listener net.Listener, serve func(net.Conn)) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	rawsocket.AcceptConnections(listener, slog.Default(), func(connection net.Conn) {
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		defer connection.Close()
		serve(connection)
	})
}

func (b *balancer) probeBackends(ctx context.Context, listed []Backend) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var backends []*backendState
	for _, backend := range listed {
		state := &backendState{Backend: backend, clients: map[net.Conn]struct{}{}}
		if index := slices.IndexFunc(
			b.backends,
			func(known *backendState) bool { return known.Backend == backend },
		); index >= 0 {
			state = b.backends[index]
		}
		backends = append(backends, state)
		if !state.probing {
			state.probing = true
			go b.probeBackend(ctx, state)
		}
	}
	b.backends = backends
}

func (b *balancer) probeBackend(ctx context.Context, backend *backendState) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := callWithClient(ctx, b.probeClient, http.MethodGet, "http://"+backend.HTTPAddress+"/readyz", nil, nil)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	backend.ready, backend.probing = err == nil, false
	if errors.Is(err, context.DeadlineExceeded) {
		for client := range backend.clients {
			client.Close()
		}
	}
}

// attachClient assigns client to the best backend outside tried. A backend that is not ready is a
// last resort, since the probe may be 100 ms old.
func (b *balancer) attachClient(client net.Conn, tried []*backendState) *backendState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	candidates := slices.DeleteFunc(
		slices.Clone(b.backends),
		func(backend *backendState) bool { return slices.Contains(tried, backend) },
	)
	if len(candidates) == 0 {
		return nil
	}
	getCost := func(backend *backendState) int {
		if backend.ready {
			return len(backend.clients)
		}
		return 1 << 30
	}
	best := slices.MinFunc(candidates, func(a, b *backendState) int { return cmp.Compare(getCost(a), getCost(b)) })
	best.clients[client] = struct{}{}
	return best
}

func (b *balancer) forwardConnection(client net.Conn) {
	var tried []*backendState
	for backend := b.attachClient(client, tried); backend != nil; backend = b.attachClient(client, tried) {
		server, err := net.DialTimeout("tcp", backend.Address, dialTimeout)
		if err == nil {
			// For small messages, splice(2) costs more than a copy (journal/search/read-transport.md).
			joinConnections(client, server, lingerTimeout, func(destination, source net.Conn) {
				_, _ = io.Copy(rawsocket.Wrap(destination), rawsocket.Wrap(source))
			})
		}
		b.mutex.Lock()
		delete(backend.clients, client)
		b.mutex.Unlock()
		if err == nil {
			return
		}
		tried = append(tried, backend)
	}
}

// joinConnections copies in both directions. When one direction ends, the other has halfCloseTimeout to finish.
func joinConnections(
	client, server net.Conn,
	halfCloseTimeout time.Duration,
	copyData func(destination, source net.Conn),
) {
	defer server.Close()
	copyDirection := func(destination, source net.Conn) {
		copyData(destination, source)
		if connection, isTCP := destination.(*net.TCPConn); isTCP {
			_ = connection.CloseWrite()
		}
		_ = destination.SetReadDeadline(time.Now().Add(halfCloseTimeout))
	}
	var upstream sync.WaitGroup
	upstream.Go(func() { copyDirection(server, client) })
	copyDirection(client, server)
	upstream.Wait()
}
