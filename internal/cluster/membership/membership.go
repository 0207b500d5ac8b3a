// Package membership keeps node registrations, the coordinator election and a few small values in etcd.
// Nothing here is durable: after etcd loses its data, every node writes its part again.
package membership

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	keyPrefix      = "/segue/"
	nodesPrefix    = keyPrefix + "nodes/"
	valuesPrefix   = keyPrefix + "values/"
	leaderKey      = keyPrefix + "leader"
	requestTimeout = 2 * time.Second
	retryDelay     = 200 * time.Millisecond
	// EtcdIDValue names the value that identifies an etcd.
	EtcdIDValue = "etcd-id"
)

// ErrOtherEtcd reports that the endpoints lead to an etcd that is not the cluster's.
var ErrOtherEtcd = errors.New("this etcd is not the one that the bucket names")

// Config locates etcd.
type Config struct {
	Endpoints []string
	// TLS and Dial are optional.
	TLS  *tls.Config
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// GetExpectedID is optional. While it returns an ID, an etcd with another EtcdIDValue is treated like an
	// unreachable one: elections, listings, GetValue and PutValue fail there with ErrOtherEtcd.
	GetExpectedID func() string
}

// Client is one process's connection to etcd. Methods without a loop make one attempt, bounded by a
// timeout of 2 s.
type Client struct {
	etcd          *clientv3.Client
	connections   *connectionSet
	getExpectedID func() string
	logger        *slog.Logger
	isRegistered  atomic.Bool
	// contactTime is when etcd last granted or renewed a lease.
	contactTime atomic.Pointer[time.Time]
}

// New returns a client. It does not wait for a connection.
func New(config Config, logger *slog.Logger) (*Client, error) {
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{
			BaseDelay:  50 * time.Millisecond,
			Multiplier: 1.6,
			Jitter:     0.2,
			MaxDelay:   time.Second,
		},
		MinConnectTimeout: requestTimeout,
	})}
	connections := newConnectionSet(config.Dial)
	options = append(
		options,
		grpc.WithContextDialer(connections.dialEndpoint),
		grpc.WithChainUnaryInterceptor(skipLeaderlessMembers),
	)
	if config.GetExpectedID == nil {
		config.GetExpectedID = func() string { return "" }
	}
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints: config.Endpoints, TLS: config.TLS, DialOptions: options, Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
	})
	if err != nil {
		return nil, fmt.Errorf("create the etcd client: %w", err)
	}
	return &Client{etcd: etcd, connections: connections, getExpectedID: config.GetExpectedID, logger: logger}, nil
}

// Close ends the connection.
func (c *Client) Close() error { return c.etcd.Close() }

// GetValue reads a value linearizably. It returns nil if the value is absent.
func (c *Client) GetValue(ctx context.Context, name string) ([]byte, error) {
	return c.get(ctx, valuesPrefix+name)
}

// GetUnboundValue is GetValue on whichever etcd the endpoints lead to.
func (c *Client) GetUnboundValue(ctx context.Context, name string) ([]byte, error) {
	return extractValue(c.runOperation(ctx, "", clientv3.OpGet(valuesPrefix+name)))
}

// PutValue stores a value.
func (c *Client) PutValue(ctx context.Context, name string, value []byte) error {
	_, err := c.runOperation(ctx, c.getExpectedID(), clientv3.OpPut(valuesPrefix+name, string(value)))
	return err
}

// SwapValue is PutValue that returns the value which it has replaced, or nil.
func (c *Client) SwapValue(ctx context.Context, name string, value []byte) (previous []byte, err error) {
	operation := clientv3.OpPut(valuesPrefix+name, string(value), clientv3.WithPrevKV())
	response, err := c.runOperation(ctx, c.getExpectedID(), operation)
	if replaced := response.GetResponsePut().GetPrevKv(); replaced != nil {
		previous = replaced.Value
	}
	return previous, err
}

// PutValueIfAbsent stores a value unless one exists, and returns the stored value. It accepts any etcd.
func (c *Client) PutValueIfAbsent(ctx context.Context, name string, value []byte) ([]byte, error) {
	stored, _, err := c.putIfAbsent(ctx, "", valuesPrefix+name, value, clientv3.NoLease)
	return stored, err
}

// runOperation applies operation if etcd has the ID expectedID, or if that is empty.
func (c *Client) runOperation(
	ctx context.Context, expectedID string, operation clientv3.Op,
) (*etcdserverpb.ResponseOp, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	transaction := c.etcd.Txn(ctx)
	if expectedID != "" {
		transaction = transaction.If(clientv3.Compare(clientv3.Value(valuesPrefix+EtcdIDValue), "=", expectedID))
	}
	response, err := transaction.Then(operation).Commit()
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, ErrOtherEtcd
	}
	return response.Responses[0], nil
}

func extractValue(response *etcdserverpb.ResponseOp, err error) ([]byte, error) {
	pairs := response.GetResponseRange().GetKvs()
	if len(pairs) == 0 {
		return nil, err
	}
	return pairs[0].Value, nil
}

func (c *Client) get(ctx context.Context, key string) ([]byte, error) {
	return extractValue(c.runOperation(ctx, c.getExpectedID(), clientv3.OpGet(key)))
}

// putIfAbsent returns the value that key has afterwards, and its lease.
func (c *Client) putIfAbsent(
	ctx context.Context, expectedID, key string, value []byte, lease clientv3.LeaseID,
) ([]byte, clientv3.LeaseID, error) {
	result, err := c.runOperation(ctx, expectedID, clientv3.OpTxn(
		[]clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(key), "=", 0)},
		[]clientv3.Op{clientv3.OpPut(key, string(value), clientv3.WithLease(lease))},
		[]clientv3.Op{clientv3.OpGet(key)}))
	if err != nil {
		return nil, clientv3.NoLease, err
	}
	response := result.GetResponseTxn()
	if response.Succeeded {
		return value, lease, nil
	}
	stored := response.Responses[0].GetResponseRange().Kvs[0]
	return stored.Value, clientv3.LeaseID(stored.Lease), nil
}

// lease is an etcd lease that is kept alive.
type lease struct {
	id clientv3.LeaseID
	// ctx ends when the lease may have expired.
	ctx context.Context
	// revoke removes the lease's keys at once, if etcd is reachable.
	revoke func()
}

func (c *Client) grantLease(ctx context.Context, ttlSeconds int64, renewalInterval time.Duration) (*lease, error) {
	grantContext, cancelGrant := context.WithTimeout(ctx, requestTimeout)
	defer cancelGrant()
	granted, err := c.etcd.Grant(grantContext, ttlSeconds)
	if err != nil {
		return nil, fmt.Errorf("grant an etcd lease: %w", err)
	}
	c.contactTime.Store(new(time.Now()))
	leaseContext, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		c.renewLease(leaseContext, granted.ID, time.Duration(granted.TTL)*time.Second, renewalInterval)
	}()
	return &lease{id: granted.ID, ctx: leaseContext, revoke: func() {
		cancel()
		c.revokeLease(context.WithoutCancel(ctx), granted.ID)
	}}, nil
}

// renewLease returns when the lease is lost, has not been renewed for ttl, or ctx ends. The etcd client's
// own loop has a fixed interval, and wakes three times a second. The client sends its calls to the members
// in turn, also to a paused or partitioned one, so a renewal is repeated after retryDelay without a response.
func (c *Client) renewLease(ctx context.Context, id clientv3.LeaseID, ttl, interval time.Duration) {
	expiry, results := time.Now().Add(ttl), make(chan error)
	renewOnce := func() {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_, err := c.etcd.KeepAliveOnce(callContext, id)
		select {
		case results <- err:
		case <-ctx.Done():
		}
	}
	timer := time.NewTimer(syncutil.GetTickDelay(interval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			timer.Reset(retryDelay)
			go renewOnce()
		case err := <-results:
			if err == nil {
				c.contactTime.Store(new(time.Now()))
				expiry = time.Now().Add(ttl)
				timer.Reset(syncutil.GetTickDelay(interval))
			} else if errors.Is(err, rpctypes.ErrLeaseNotFound) || time.Now().After(expiry) {
				return
			}
		}
	}
}

// revokeLease reports whether etcd has confirmed the revocation. Otherwise the lease expires.
func (c *Client) revokeLease(ctx context.Context, id clientv3.LeaseID) bool {
	ctx, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	_, err := c.etcd.Revoke(ctx, id)
	return err == nil
}
