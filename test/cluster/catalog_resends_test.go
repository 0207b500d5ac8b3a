package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/transport/security"
)

// lossyConnection breaks instead of reading the first response. It passes the PINGs that precede that.
type lossyConnection struct {
	net.Conn
	unread []byte
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		var err error
		if c.unread, err = readHTTP2Frame(c.Conn); err != nil {
			return 0, err
		}
		if http2.FrameType(c.unread[3]) == http2.FrameHeaders {
			return 0, errors.Join(errors.New("the response is lost"), c.Close())
		}
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

func readHTTP2Frame(reader io.Reader) ([]byte, error) {
	var frame bytes.Buffer
	header, err := http2.ReadFrameHeader(io.TeeReader(reader, &frame))
	if err == nil {
		_, err = io.CopyN(&frame, reader, int64(header.Length))
	}
	return frame.Bytes(), err
}

func (c *testCluster) dialProxy(index int, options ...grpc.DialOption) *grpc.ClientConn {
	return c.dial(c.readState().Proxies[index], "", security.TLSFiles{}, options...)
}

var withLostResponse = grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
	connection, err := net.Dial("tcp", address)
	return &lossyConnection{Conn: connection}, err
})

// sdkProfile is the headers with which an SDK sends a call and its resend.
type sdkProfile struct {
	userAgent                   string
	firstHeaders, resendHeaders []string
}

var (
	nodeHeaders = []string{"identifier", "5000000000", "client-request-unixmsec", "1"}
	sdkProfiles = map[string]sdkProfile{
		"python": {
			"grpc-python/1.76.0",
			[]string{"client-request-unixmsec", "1"},
			[]string{"client-request-unixmsec", "2"},
		},
		"java": {userAgent: "grpc-java-netty/1.59.1"},
		"node": {"grpc-node-js/1.14.0", nodeHeaders, nodeHeaders},
		"go": {
			"", []string{"client-request-unixmsec", "1"},
			[]string{"client-request-unixmsec", "2", "x-retry-attempty", "1"},
		},
	}
)

func (c *testCluster) sendDrop(connection *grpc.ClientConn, name string, headers ...string) error {
	ctx := metadata.AppendToOutgoingContext(c.ctx, headers...)
	request := &milvuspb.DropCollectionRequest{CollectionName: name}
	response, err := milvuspb.NewMilvusServiceClient(connection).DropCollection(ctx, request)
	return cmp.Or(err, getStatusError(response))
}

func requireRefusedResend(t *testing.T, err error) {
	require.Contains(t, []codes.Code{codes.DeadlineExceeded, codes.Unknown}, status.Code(err), err)
	require.ErrorContains(t, err, "it may be the resend of an equal call")
}

func TestResentCatalogCallKeepsALaterChange(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.CoordinatorCount, config.ProxyCount = 2, 2
	c := startCluster(t, config)
	collections := map[string]*collection{}
	for name, sdk := range sdkProfiles {
		c.createCollection(name, 1)
		err := c.sendDrop(
			c.dialProxy(0, grpc.WithUserAgent(sdk.userAgent), withLostResponse),
			name,
			sdk.firstHeaders...)
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		collections[name] = c.createCollection(name, 1)
	}
	// An idempotency key also counts after a delivery, which a load balancer may have confirmed for its client.
	keyedContext := metadata.AppendToOutgoingContext(c.ctx, "idempotency-key", "first")
	operator, snapshot := seguepb.NewAdminClient(c.dialProxy(0)), &seguepb.SnapshotRequest{Name: "daily"}
	require.NoError(t, c.admin.CreateSnapshot(c.ctx, "daily", "go"))
	_, err := operator.DropSnapshot(keyedContext, snapshot)
	require.NoError(t, err)
	require.NoError(t, c.admin.CreateSnapshot(c.ctx, "daily", "go"))

	require.NoError(t, c.admin.DrainNodes(c.ctx, []string{c.findLeader().ID}, nil))

	for range 2 {
		_, err = operator.DropSnapshot(keyedContext, snapshot)
		requireRefusedResend(t, err)
	}
	require.NoError(t, c.admin.DropSnapshot(c.ctx, "daily"))
	for name, sdk := range sdkProfiles {
		connection := c.dialProxy(1, grpc.WithUserAgent(sdk.userAgent))
		requireRefusedResend(t, c.sendDrop(connection, name, sdk.resendHeaders...))
		require.True(t, collections[name].isListed(), name)
		// The application repeats the call.
		require.NoError(t, c.sendDrop(connection, name, sdk.firstHeaders...))
		require.False(t, collections[name].isListed(), name)
	}
}

func TestEqualCatalogCallsWithoutALostResponseAllApply(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	setLabel := func(connection *grpc.ClientConn, value string, headers ...string) error {
		ctx := metadata.AppendToOutgoingContext(c.ctx, headers...)
		response, err := milvuspb.NewMilvusServiceClient(connection).
			AlterCollection(ctx, &milvuspb.AlterCollectionRequest{
				CollectionName: "items", Properties: []*commonpb.KeyValuePair{{Key: "label", Value: value}},
			})
		return cmp.Or(err, getStatusError(response))
	}
	var clients sync.WaitGroup
	// Node's headers are those of a frozen clock.
	for _, sdk := range sdkProfiles {
		connection := c.dialProxy(0, grpc.WithUserAgent(sdk.userAgent))
		clients.Go(func() {
			for index := range 10 {
				assert.NoError(t, setLabel(connection, fmt.Sprint(index%2), sdk.firstHeaders...), sdk.userAgent)
			}
		})
	}
	clients.Wait()

	// The Go SDK marks its resends, so its new calls also apply after a lost response.
	require.Error(t, c.sendDrop(c.dialProxy(0, withLostResponse), "items", sdkProfiles["go"].firstHeaders...))
	c.createCollection("items", 1)
	require.NoError(t, c.sendDrop(c.dialProxy(0), "items", sdkProfiles["go"].firstHeaders...))
	require.False(t, items.isListed())
}

func TestAppliedCatalogCallIsNotReportedAsRefusedAfterItsNameIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	c.createCollection("items", 1)
	request := &milvuspb.ReleaseCollectionRequest{CollectionName: "items"}
	_, err := milvuspb.NewMilvusServiceClient(c.dialProxy(0, withLostResponse)).ReleaseCollection(c.ctx, request)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.NoError(t, c.sendDrop(c.dialProxy(0), "items"))

	client := milvuspb.NewMilvusServiceClient(c.dialProxy(0))
	result, err := client.ReleaseCollection(c.ctx, request)
	require.Contains(t, fmt.Sprint(result.GetReason(), err), "may be the resend")
	// The application repeats the call.
	result, err = client.ReleaseCollection(c.ctx, request)
	require.NoError(t, err)
	require.EqualValues(t, 100, result.GetCode())
}
