package emulator

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startEchoServer sends name to each connection and then echoes it.
func startEchoServer(t *testing.T, name string) net.Listener {
	listener := listenOnLoopback(t)
	go func() {
		acceptConnections(t.Context(), listener, func(connection net.Conn) {
			fmt.Fprint(connection, name)
			_, _ = io.Copy(connection, connection)
		})
	}()
	return listener
}

func dialAddress(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func readByte(connection net.Conn, timeout time.Duration) (string, error) {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	buffer := make([]byte, 1)
	_, err := connection.Read(buffer)
	return string(buffer), err
}

func expectByte(t *testing.T, connection net.Conn, expected string) {
	actual, err := readByte(connection, 10*time.Second)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestBalancerPrefersReadyBackendsAndSurvivesAFailedDial(t *testing.T) {
	var readyName atomic.Value
	readyName.Store("a")
	var backends []Backend
	listeners := map[string]net.Listener{}
	for _, name := range []string{"a", "b"} {
		readiness := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if readyName.Load() != name {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(readiness.Close)
		listeners[name] = startEchoServer(t, name)
		backends = append(backends, Backend{listeners[name].Addr().String(), readiness.Listener.Addr().String()})
	}
	front := listenOnLoopback(t)
	go RunBalancer(t.Context(), front, func() []Backend { return backends })
	established := dialAddress(t, front.Addr().String())
	expectByte(t, established, "a")

	readyName.Store("b")
	require.Eventually(t, func() bool {
		name, _ := readByte(dialAddress(t, front.Addr().String()), time.Second)
		return name == "b"
	}, 10*time.Second, probeInterval)
	fmt.Fprint(established, "x")
	expectByte(t, established, "x")

	listeners["b"].Close()
	expectByte(t, dialAddress(t, front.Addr().String()), "a")
}

func TestPartitionStallsOneDirectionUntilHealed(t *testing.T) {
	control := listenOnLoopback(t)
	go func() { _ = RunRelay(t.Context(), control) }()
	peer := startEchoServer(t, "p").Addr().String()
	node := RelayedNode{
		Address:           startEchoServer(t, "n").Addr().String(),
		AdvertisedAddress: getFreeAddress(t),
		DialProxyAddress:  getFreeAddress(t),
	}
	setPartition := func(partition Partition) {
		node.Partition = partition
		require.NoError(t, SetRelayedNodes(t.Context(), control.Addr().String(), []RelayedNode{node}))
	}
	setPartition(Partition{})
	inbound, outbound := dialAddress(t, node.AdvertisedAddress), dialAddress(t, node.DialProxyAddress)
	expectByte(t, inbound, "n")
	fmt.Fprintf(outbound, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", peer)
	response, err := bufio.NewReader(outbound).ReadString('p')
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 200 OK\r\n\r\np", response)

	for partition, connections := range map[Partition][2]net.Conn{{Inbound: true}: {inbound, outbound}, {Outbound: true}: {outbound, inbound}} {
		stalled, unaffected := connections[0], connections[1]
		setPartition(partition)
		fmt.Fprint(stalled, "s")
		fmt.Fprint(unaffected, "u")
		expectByte(t, unaffected, "u")
		_, err := readByte(stalled, 100*time.Millisecond)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		setPartition(Partition{})
		expectByte(t, stalled, "s")
	}
}

func TestPartitionFromARoleStallsOnlyItsConnections(t *testing.T) {
	control := listenOnLoopback(t)
	go func() { _ = RunRelay(t.Context(), control) }()
	var nodes []RelayedNode
	for _, role := range []string{"proxy", "coordinator", "query"} {
		nodes = append(nodes, RelayedNode{
			Role: role, Address: startEchoServer(t, "n").Addr().String(),
			AdvertisedAddress: getFreeAddress(t), DialProxyAddress: getFreeAddress(t),
		})
	}
	setPartition := func(partition Partition) {
		nodes[0].Partition = partition
		require.NoError(t, SetRelayedNodes(t.Context(), control.Addr().String(), nodes))
	}
	connectNodes := func(source, target RelayedNode) net.Conn {
		connection := dialAddress(t, source.DialProxyAddress)
		fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target.AdvertisedAddress)
		_, err := bufio.NewReader(connection).ReadString('n')
		require.NoError(t, err)
		return connection
	}
	setPartition(Partition{})
	unaffected := connectNodes(nodes[0], nodes[2])
	for _, stalled := range []net.Conn{connectNodes(nodes[0], nodes[1]), connectNodes(nodes[1], nodes[0])} {
		setPartition(Partition{PeerRole: "coordinator"})
		fmt.Fprint(stalled, "s")
		fmt.Fprint(unaffected, "u")
		expectByte(t, unaffected, "u")
		_, err := readByte(stalled, 100*time.Millisecond)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		setPartition(Partition{})
		expectByte(t, stalled, "s")
	}
}
