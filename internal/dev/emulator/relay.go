package emulator

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

// Partition selects the connections of a node that stall. Stalled bytes are delivered after the
// partition ends, as TCP would retransmit them.
type Partition struct {
	// Inbound stalls the connections that peers open to the node.
	Inbound bool `json:"inbound,omitempty"`
	// Outbound stalls the connections that the node opens to peers, etcd and the object store.
	Outbound bool `json:"outbound,omitempty"`
	// PeerRole, if set, stalls the connections of both kinds between the node and the nodes of that role.
	PeerRole string `json:"peer_role,omitempty"`
	// Delay is added to everything that the node sends, on connections of both kinds.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// DelayedAddress, if set, restricts Delay to the connections that the node opens to that advertised address.
	DelayedAddress string `json:"delayed_address,omitempty"`
}

// RelayedNode is a node whose traffic passes the relay. Addresses are HOST:PORT.
type RelayedNode struct {
	// The relay forwards AdvertisedAddress to Address.
	Address           string `json:"address"`
	AdvertisedAddress string `json:"advertised_address"`
	// DialProxyAddress is the HTTP CONNECT proxy of the node's outbound connections.
	DialProxyAddress string    `json:"dial_proxy_address"`
	Role             string    `json:"role"`
	Partition        Partition `json:"partition"`
}

func (n RelayedNode) isPartitionedFrom(peer RelayedNode) bool {
	return n.Partition.PeerRole != "" && n.Partition.PeerRole == peer.Role
}

type relay struct {
	ctx context.Context
	// sources maps the local address of each dialed connection to the advertised address of its node.
	sources sync.Map

	mutex sync.Mutex
	// nodes is keyed by advertised address.
	nodes map[string]RelayedNode
	// changed is closed and replaced when a partition changes.
	changed chan struct{}
}

// RunRelay serves the control endpoint of SetRelayedNodes on listener until ctx ends.
func RunRelay(ctx context.Context, listener net.Listener) error {
	handler := &relay{ctx: ctx, nodes: map[string]RelayedNode{}, changed: make(chan struct{})}
	server := http.Server{Handler: handler, ReadHeaderTimeout: controlTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// SetRelayedNodes adds or updates nodes in the relay whose control endpoint is address.
func SetRelayedNodes(ctx context.Context, address string, nodes []RelayedNode) error {
	return CallControl(ctx, http.MethodPut, "http://"+address, nodes, nil)
}

// GetConnectionSource returns the advertised address of the node for which the relay at address opened
// the connection that a server sees as remoteAddress. It returns "" for any other connection.
func GetConnectionSource(ctx context.Context, address, remoteAddress string) (source string, err error) {
	err = CallControl(ctx, http.MethodGet, "http://"+address+"?connection="+remoteAddress, nil, &source)
	return source, err
}

func (r *relay) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPut {
		source, _ := r.sources.Load(request.URL.Query().Get("connection"))
		_ = json.NewEncoder(response).Encode(source)
		return
	}
	var nodes []RelayedNode
	err := json.NewDecoder(io.LimitReader(request.Body, 1<<20)).Decode(&nodes)
	if err == nil {
		err = r.updateNodes(nodes)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
	}
}

func (r *relay) updateNodes(nodes []RelayedNode) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.changed)
	r.changed = make(chan struct{})
	for _, node := range nodes {
		id := node.AdvertisedAddress
		if _, known := r.nodes[id]; !known {
			if err := r.listen(id, func(client net.Conn) { r.forwardConnection(client, "", id, "") }); err != nil {
				return err
			}
			if err := r.listen(
				node.DialProxyAddress,
				func(client net.Conn) { r.serveConnect(client, id) },
			); err != nil {
				return err
			}
		}
		r.nodes[id] = node
	}
	return nil
}

func (r *relay) listen(address string, serve func(net.Conn)) error {
	if err := checkLoopback(address); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err == nil {
		go acceptConnections(r.ctx, listener, serve)
	}
	return err
}

func checkLoopback(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return fmt.Errorf("address %q is not a loopback IP address with a port", address)
	}
	return nil
}

func (r *relay) serveConnect(client net.Conn, source string) {
	// The client sends nothing more before the response, so the reader buffers no payload.
	request, err := http.ReadRequest(bufio.NewReader(client))
	if err == nil && request.Method == http.MethodConnect {
		r.forwardConnection(client, source, request.Host, "HTTP/1.1 200 OK\r\n\r\n")
	}
}

// waitUntilConnected blocks while a partition separates source from target. It returns the address to dial.
func (r *relay) waitUntilConnected(source, target string) (address string) {
	for {
		r.mutex.Lock()
		targetNode, relayed := r.nodes[target]
		sourceNode, changed := r.nodes[source], r.changed
		r.mutex.Unlock()
		stalled := sourceNode.Partition.Outbound || targetNode.Partition.Inbound ||
			sourceNode.isPartitionedFrom(targetNode) || targetNode.isPartitionedFrom(sourceNode)
		if stalled && r.ctx.Err() == nil {
			select {
			case <-changed:
			case <-r.ctx.Done():
			}
		} else if relayed {
			return targetNode.Address
		} else {
			return target
		}
	}
}

func (r *relay) getDelay(sender, target string) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if partition := r.nodes[sender].Partition; partition.DelayedAddress == "" || partition.DelayedAddress == target {
		return partition.Delay
	}
	return 0
}

func (r *relay) forwardConnection(client net.Conn, source, target, response string) {
	address := r.waitUntilConnected(source, target)
	if checkLoopback(address) != nil {
		return
	}
	server, err := net.DialTimeout("tcp", address, 5*time.Second)
	if err != nil {
		return
	}
	r.sources.Store(server.LocalAddr().String(), source)
	defer r.sources.CompareAndDelete(server.LocalAddr().String(), source)
	_, _ = io.WriteString(client, response)
	joinConnections(client, server, dialTimeout, func(destination, origin net.Conn) {
		buffer, sender, writer := make([]byte, 32<<10), target, delayedWriter{destination: destination}
		if origin == client {
			sender = source
		}
		defer writer.flushWrites()
		for {
			count, readErr := origin.Read(buffer)
			r.waitUntilConnected(source, target)
			if writer.writeAfter(buffer[:count], r.getDelay(sender, target)) != nil || readErr != nil {
				return
			}
		}
	})
}
