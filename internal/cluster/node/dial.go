package node

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

const dialTimeout = 3 * time.Second

// newDialer returns a direct dialer, or one that tunnels through the HTTP CONNECT proxy at proxyAddress.
func newDialer(proxyAddress string) dialFunc {
	return addTunnel(newAddressDialer().dialName, proxyAddress)
}

// newEtcdDialer is newDialer, except that the next connection to a name goes to its next member. One that is paused or
// has no quorum still accepts connections.
func newEtcdDialer(proxyAddress string) dialFunc {
	dialer := newAddressDialer()
	dialer.rotatesAddresses = true
	return addTunnel(dialer.dialName, proxyAddress)
}

func addTunnel(dial dialFunc, proxyAddress string) dialFunc {
	if proxyAddress == "" {
		return dial
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, proxyAddress)
		if err != nil {
			return nil, err
		}
		tunnel := &tunnelConnection{connection, bufio.NewReader(connection)}
		if err := tunnel.connect(address); err != nil {
			connection.Close()
			return nil, fmt.Errorf("connect to %s through %s: %w", address, proxyAddress, err)
		}
		if tunnel.reader.Buffered() == 0 {
			return connection, nil // Package framed needs the descriptor; its servers never send first.
		}
		return tunnel, nil
	}
}

// tunnelConnection reads through the buffer that parsed the proxy's response, which may already hold
// the peer's first bytes.
type tunnelConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *tunnelConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *tunnelConnection) connect(address string) error {
	if err := c.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(c.Conn, "CONNECT %s HTTP/1.1\r\nHost: %s\r\n\r\n", address, address); err != nil {
		return err
	}
	//nolint:bodyclose // The body is the tunnel.
	response, err := http.ReadResponse(c.reader, &http.Request{Method: http.MethodConnect})
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", response.Status)
	}
	return c.SetDeadline(time.Time{})
}
