package node

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

// nextAddressDelay is how long a connection attempt runs alone, as RFC 8305 recommends.
const nextAddressDelay = 250 * time.Millisecond

// addressDialer connects to a name with several addresses. net.Dialer gives each address of a family at least 2 s,
// which is the whole timeout of most callers, so a dead first address would hide the others.
type addressDialer struct {
	lookUpHost  func(ctx context.Context, host string) ([]string, error)
	dialAddress dialFunc
	// rotatesAddresses starts each dial of a name at its next address. It is for a caller that dials again only
	// after a failure, which can be that of a server that still accepts connections.
	rotatesAddresses bool

	mutex sync.Mutex
	// dialCounts is indexed by address, and used only with rotatesAddresses.
	dialCounts map[string]int
}

func newAddressDialer() *addressDialer {
	return &addressDialer{
		lookUpHost: net.DefaultResolver.LookupHost,
		dialAddress: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		dialCounts: map[string]int{},
	}
}

func (d *addressDialer) dialName(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return d.dialAddress(ctx, address)
	}
	hosts, err := d.lookUpHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if d.rotatesAddresses {
		firstIndex := d.countDial(address) % len(hosts)
		hosts = slices.Concat(hosts[firstIndex:], hosts[:firstIndex])
	}
	return d.dialHosts(ctx, hosts, port)
}

// countDial returns the number of earlier dials of address.
func (d *addressDialer) countDial(address string) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dialCounts[address]++
	return d.dialCounts[address] - 1
}

// dialHosts starts the next attempt after each failure or nextAddressDelay. It returns the first connection or the
// first error. The caller must then cancel ctx.
func (d *addressDialer) dialHosts(ctx context.Context, hosts []string, port string) (net.Conn, error) {
	type attemptResult struct {
		connection net.Conn
		err        error
	}
	results, finished := make(chan attemptResult), make(chan struct{})
	defer close(finished)
	var firstError error
	for startedCount, failedCount := 0, 0; failedCount < len(hosts); {
		var nextAttempt <-chan time.Time
		if startedCount < len(hosts) {
			address := net.JoinHostPort(hosts[startedCount], port)
			startedCount, nextAttempt = startedCount+1, time.After(nextAddressDelay)
			go func() {
				connection, err := d.dialAddress(ctx, address)
				select {
				case results <- attemptResult{connection, err}:
				case <-finished:
					if err == nil {
						connection.Close()
					}
				}
			}()
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			firstError, failedCount = cmp.Or(firstError, result.err), failedCount+1
		}
	}
	return nil, firstError
}
