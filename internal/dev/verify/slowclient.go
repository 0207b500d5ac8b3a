package verify

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
)

// slowClient has a connection of its own, on a network that delays bytes but keeps their order.
type slowClient struct {
	*client
	// sendDelay is the time.Duration after which a written byte is sent.
	sendDelay atomic.Int64
	// The client receives nothing while receiveMutex is locked.
	receiveMutex sync.RWMutex
}

// dialSlowClient connects to one endpoint. The delay starts after the handshake.
func (c *client) dialSlowClient(ctx context.Context, index int, sendDelay time.Duration) (*slowClient, error) {
	slow := &slowClient{}
	var err error
	slow.client, err = dialClient(c.selectEndpoint(index).config, grpc.WithContextDialer(slow.dialConnection))
	if err != nil {
		return nil, err
	}
	_, err = callMethod(ctx, slow.client, nil, milvuspb.MilvusServiceClient.GetVersion, &milvuspb.GetVersionRequest{})
	if err != nil {
		slow.close()
		return nil, err
	}
	slow.sendDelay.Store(int64(sendDelay))
	return slow, nil
}

func (c *slowClient) dialConnection(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &slowConnection{Conn: connection, client: c}, nil
}

type slowConnection struct {
	net.Conn
	client *slowClient

	mutex sync.Mutex
	// lastDone is closed when the last scheduled action has run. It is nil before the first.
	lastDone chan struct{}
}

// scheduleAction runs action after the send delay, and after all earlier actions.
func (c *slowConnection) scheduleAction(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousDone, done := c.lastDone, make(chan struct{})
	c.lastDone = done
	time.AfterFunc(time.Duration(c.client.sendDelay.Load()), func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		action()
	})
}

// Write never fails. Read reports a broken connection.
func (c *slowConnection) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	c.scheduleAction(func() { _, _ = c.Conn.Write(data) })
	return len(data), nil
}

func (c *slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.client.receiveMutex.RLock()
	defer c.client.receiveMutex.RUnlock()
	return count, err
}

// Close follows the written bytes.
func (c *slowConnection) Close() error {
	c.scheduleAction(func() { c.Conn.Close() })
	return nil
}

// SetWriteDeadline has no effect: TLS sets a deadline when it closes, which would discard the delayed bytes.
func (c *slowConnection) SetWriteDeadline(time.Time) error { return nil }
