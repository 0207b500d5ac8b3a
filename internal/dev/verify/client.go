package verify

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/history"
)

const (
	requestTimeout = 6 * time.Second
	// Half of the writes wait until the proxy itself states their outcome.
	longWriteTimeout = 40 * time.Second
)

var outputFields = []string{keyField, slotField, versionField, payloadField, vectorField}

// rowClient reads and writes rows through one protocol. Each method appends its call to operation.Detail, and stores
// its result in operation.
type rowClient interface {
	putRows(ctx context.Context, t table, operation *history.Operation, upsert bool) error
	deleteRows(ctx context.Context, t table, operation *history.Operation, filter string) error
	// queryRows performs a scan or a count.
	queryRows(ctx context.Context, t table, operation *history.Operation, filter string) error
	searchRows(ctx context.Context, t table, operation *history.Operation, filter string, query []float32) error
}

// clientConfig locates the proxies.
type clientConfig struct {
	endpoints []string
	token     string
	// tls is nil for plain connections.
	tls *tls.Config
}

// client calls the Milvus gRPC API. It never retries, so that each attempt has its own outcome.
type client struct {
	config      clientConfig
	connections []*grpc.ClientConn
	callCount   atomic.Uint64
}

func dialClient(config clientConfig, options ...grpc.DialOption) (*client, error) {
	transport := insecure.NewCredentials()
	if config.tls != nil {
		transport = credentials.NewTLS(config.tls)
	}
	reconnection := grpc.ConnectParams{
		Backoff: backoff.Config{
			BaseDelay:  50 * time.Millisecond,
			Multiplier: 1.6,
			MaxDelay:   250 * time.Millisecond,
		},
		MinConnectTimeout: requestTimeout,
	}
	options = append(options,
		grpc.WithTransportCredentials(transport), grpc.WithNoProxy(), grpc.WithConnectParams(reconnection),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	c := &client{config: config}
	for _, endpoint := range config.endpoints {
		connection, err := grpc.NewClient("passthrough:///"+endpoint, options...)
		if err != nil {
			c.close()
			return nil, fmt.Errorf("dial %s: %w", endpoint, err)
		}
		c.connections = append(c.connections, connection)
	}
	return c, nil
}

func (c *client) close() {
	for _, connection := range c.connections {
		connection.Close()
	}
}

// selectEndpoint returns a client that shares the connection to one endpoint.
func (c *client) selectEndpoint(index int) *client {
	config := c.config
	config.endpoints = config.endpoints[index : index+1]
	return &client{config: config, connections: c.connections[index : index+1]}
}

func getRequestTimeout(operation *history.Operation) time.Duration {
	if operation != nil && operation.IsWrite() && operation.Rows[0].Slot%2 == 0 {
		return longWriteTimeout
	}
	return requestTimeout
}

// selectConnection takes the established connections in turn, whether or not their proxy is ready.
func (c *client) selectConnection() (connection *grpc.ClientConn) {
	for range c.connections {
		connection = c.connections[c.callCount.Add(1)%uint64(len(c.connections))]
		if connection.GetState() == connectivity.Ready {
			break
		}
		connection.Connect()
	}
	return connection
}

// refusalError is a failure after which, by the documented protocol, a write is never applied.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

func isRefusal(err error) bool {
	_, isRefused := errors.AsType[refusalError](err)
	return isRefused
}

// callMethod calls method, a method expression of the service's client. It appends the endpoint to
// operation.Detail, unless operation is nil.
func callMethod[Request, Response any](
	ctx context.Context,
	c *client,
	operation *history.Operation,
	method func(milvuspb.MilvusServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, getRequestTimeout(operation))
	defer cancel()
	if c.config.token != "" {
		token := base64.StdEncoding.EncodeToString([]byte(c.config.token))
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", token)
	}
	connection := c.selectConnection()
	if operation != nil {
		operation.Detail += " via " + connection.Target()[len("passthrough:///"):]
	}
	var trailer metadata.MD
	var server peer.Peer
	response, err := method(
		milvuspb.NewMilvusServiceClient(connection),
		ctx,
		request,
		grpc.Trailer(&trailer),
		grpc.Peer(&server),
	)
	// A broken connection is UNAVAILABLE too, but it has a peer and no trailer.
	if status.Code(err) == codes.Unavailable && (len(trailer) > 0 || server.Addr == nil) {
		return response, refusalError{err}
	} else if err != nil {
		return response, err
	}
	result, isStatus := any(response).(*commonpb.Status)
	if !isStatus {
		result = any(response).(interface{ GetStatus() *commonpb.Status }).GetStatus()
	}
	if result.GetCode() != 0 {
		return response, refusalError{fmt.Errorf("code %d: %s", result.GetCode(), result.GetReason())}
	}
	return response, nil
}

func getOutcome(operation *history.Operation, err error) history.Outcome {
	if err == nil {
		return history.Succeeded
	}
	if isRefusal(err) || operation.IsRead() {
		return history.Refused
	}
	return history.Unknown
}

// bindRequest returns callMethod for a request whose response is not needed.
func bindRequest[Request, Response any](
	method func(milvuspb.MilvusServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) func(context.Context, *client) error {
	return func(ctx context.Context, c *client) error {
		_, err := callMethod(ctx, c, nil, method, request)
		return err
	}
}
