package framed

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/transport/clusterid"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	handshakeTimeout = 5 * time.Second
	// maxHandshakeBytes bounds what a peer without a token can make a server allocate.
	maxHandshakeBytes = 16 << 10
)

// ErrRefused reports that the server has refused the handshake.
var ErrRefused = errors.New("the connection was refused by the peer")

// Dialer opens connections to the internal ports of other nodes.
type Dialer struct {
	// DialTCP returns a connection that exposes its descriptor. If it is nil, Dial connects directly.
	DialTCP func(ctx context.Context, address string) (net.Conn, error)
	// Security and Cluster may be nil.
	Security *security.Policy
	Cluster  *clusterid.Identity
	// Protocol defaults to Reads.
	Protocol Protocol
}

// Dial returns a connection that the node at address has accepted.
func (d Dialer) Dial(ctx context.Context, address string) (*Conn, error) {
	if d.DialTCP == nil {
		d.DialTCP = func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
		}
	}
	connection, err := d.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return runHandshake(ctx, connection, func(c *Conn) error {
		if _, err := io.WriteString(c.socket, prefaces[d.Protocol]); err != nil {
			return err
		}
		if config := d.Security.NewNodeClientTLS(address); config != nil {
			c.stream = tls.Client(c.socket, config)
		}
		request := &seguepb.ReadHandshake{
			Authorization: d.Security.GetNodeAuthorization(),
			Cluster:       d.Cluster.GetName(),
		}
		response := &seguepb.ReadHandshake{}
		if err := c.writeHandshake(request); err != nil {
			return err
		} else if err := c.readHandshake(response); err != nil {
			return err
		} else if response.GetError() != "" {
			return fmt.Errorf("%w: %s", ErrRefused, response.GetError())
		}
		c.peerFeatures, c.peerRelease = feature.Set(response.GetFeatures()), response.GetRelease()
		return nil
	})
}

func (l *splitListener) acceptConnection(connection net.Conn) (*Conn, error) {
	return runHandshake(l.ctx, connection, func(c *Conn) error {
		received := make([]byte, len(l.preface))
		if _, err := io.ReadFull(c.socket, received); err != nil {
			return err
		} else if string(received) != l.preface {
			return fmt.Errorf("the preface is %q, expected %q", received, l.preface)
		}
		if config := l.policy.GetNodeServerTLS(); config != nil {
			c.stream = tls.Server(c.socket, config)
		}
		request := &seguepb.ReadHandshake{}
		if err := c.readHandshake(request); err != nil {
			return err
		}
		err := l.policy.Authorize(request.GetAuthorization(), security.AccessNode)
		if err == nil {
			err = l.cluster.CheckCaller(request.GetCluster())
		}
		if err != nil {
			return errors.Join(err, c.writeHandshake(&seguepb.ReadHandshake{Error: err.Error()}))
		}
		return c.writeHandshake(&seguepb.ReadHandshake{Features: uint64(l.features), Release: l.release})
	})
}

// runHandshake closes connection unless exchange succeeds in time.
func runHandshake(ctx context.Context, connection net.Conn, exchange func(*Conn) error) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	socket, err := rawsocket.New(connection)
	if err != nil {
		return nil, err
	}
	socket.EnableBacklog()
	c := &Conn{socket: socket, stream: socket}
	if err := exchange(c); err != nil {
		return nil, fmt.Errorf("handshake with %s: %w", connection.RemoteAddr(), err)
	} else if !stopClosing() {
		return nil, ctx.Err()
	}
	c.scheduleKeepalive()
	return c, nil
}

func (c *Conn) writeHandshake(message *seguepb.ReadHandshake) error {
	data, err := proto.MarshalOptions{}.MarshalAppend(
		binary.LittleEndian.AppendUint32(nil, uint32(proto.Size(message))),
		message,
	)
	if err == nil {
		_, err = c.stream.Write(data)
	}
	return err
}

func (c *Conn) readHandshake(message *seguepb.ReadHandshake) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(c.stream, header[:]); err != nil {
		return err
	}
	frameBytes := binary.LittleEndian.Uint32(header[:])
	if frameBytes > maxHandshakeBytes {
		return fmt.Errorf(
			"%w: the handshake has %d bytes, and the limit is %d",
			ErrFrameTooLarge,
			frameBytes,
			maxHandshakeBytes,
		)
	}
	data := make([]byte, frameBytes)
	if _, err := io.ReadFull(c.stream, data); err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}
