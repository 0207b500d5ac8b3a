package proxy

import (
	"context"
	"encoding/base64"
	"net"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

const testOperatorToken = "operator-token-0123456789"

// newSecureProxy returns a proxy with tokens, whose users and roles are in store.
func newSecureProxy(t *testing.T, store objstore.Store, config Config) *component {
	env := newTestEnv(t)
	t.Cleanup(env.Peers.Close)
	policy, err := security.NewPolicy(
		security.Config{OperatorTokens: []string{testOperatorToken}, NodeTokens: []string{"node-token-0123456789"}})
	require.NoError(t, err)
	env.Security, env.Catalog = policy, catalog.New(store)
	created, err := New(env, config)
	require.NoError(t, err)
	created.ApplyDirective(&seguepb.NodeDirective{Routing: &seguepb.Routing{}})
	return created.(*component)
}

// serveSecureProxy returns the address of a proxy that reads the users and roles only when a call needs that.
func serveSecureProxy(t *testing.T, store objstore.Store) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := newSecureProxy(t, store, Config{DrainTimeout: time.Millisecond})
	server := proxy.startPublicServer(listener)
	t.Cleanup(func() {
		server.drainConnections(0)
		proxy.backend.closeRoutes()
	})
	return listener.Addr().String()
}

func connectWithCredential(t *testing.T, address, credential string) (milvuspb.MilvusServiceClient, *grpc.ClientConn) {
	connection, err := grpc.NewClient(address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), security.WithToken(credential))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return milvuspb.NewMilvusServiceClient(connection), connection
}

func createTestUser(ctx context.Context, client milvuspb.MilvusServiceClient) (*commonpb.Status, error) {
	return client.CreateCredential(ctx, &milvuspb.CreateCredentialRequest{
		Username: "guest", Password: base64.StdEncoding.EncodeToString([]byte("password")),
	})
}

func dropTestUser(ctx context.Context, client milvuspb.MilvusServiceClient) (*commonpb.Status, error) {
	return client.DeleteCredential(ctx, &milvuspb.DeleteCredentialRequest{Username: "guest"})
}

func requireUserChange(
	t *testing.T, client milvuspb.MilvusServiceClient,
	change func(context.Context, milvuspb.MilvusServiceClient) (*commonpb.Status, error),
) {
	result, err := change(t.Context(), client)
	require.NoError(t, err)
	require.Zero(t, result.GetCode(), result.GetReason())
}

func TestResentCreationOfADroppedUserIsRefusedOnce(t *testing.T) {
	t.Parallel()
	bucket := objstore.NewMemory()
	store := bucket.NewClient()
	first, connection := connectWithCredential(t, serveSecureProxy(t, store), testOperatorToken)
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && request.Key == catalog.ShadowsPrefix+catalog.AccessKey {
			_ = connection.Close()
		}
		return apply()
	})
	_, err := createTestUser(t.Context(), first)
	require.Error(t, err)

	address := serveSecureProxy(t, bucket)
	other, _ := connectWithCredential(t, address, testOperatorToken)
	requireUserChange(t, other, dropTestUser)
	resending, _ := connectWithCredential(t, address, testOperatorToken)
	_, err = createTestUser(t.Context(), resending)
	require.Equal(t, codes.DeadlineExceeded, status.Code(err))
	require.ErrorContains(t, err, "may be the resend")
	// A connection's answered calls, and the delivered calls of others, cause no refusal.
	for range 2 {
		requireUserChange(t, resending, createTestUser)
		requireUserChange(t, resending, dropTestUser)
	}
}

func TestRequestHashIgnoresPasswords(t *testing.T) {
	computeHash := func(name, password string) [2]uint64 {
		creation, err := newClientCall(
			t.Context(),
			"",
			&milvuspb.CreateCredentialRequest{Username: name, Password: password},
		)
		require.NoError(t, err)
		update, err := newClientCall(t.Context(), "",
			&milvuspb.UpdateCredentialRequest{Username: name, OldPassword: password, NewPassword: password})
		require.NoError(t, err)
		return [2]uint64{creation.RequestHash, update.RequestHash}
	}
	assert.Equal(t, computeHash("guest", "first"), computeHash("guest", "second"))
	assert.NotEqual(t, computeHash("guest", "first"), computeHash("other", "first"))
}

func TestDrainingProxyAppliesARevocation(t *testing.T) {
	t.Parallel()
	bucket := objstore.NewMemory()
	operator, _ := connectWithCredential(t, serveSecureProxy(t, bucket), testOperatorToken)
	requireUserChange(t, operator, createTestUser)
	proxy := newSecureProxy(t, bucket, Config{PublicListenAddress: "127.0.0.1:0", DrainDelay: 2 * testTimeout})
	ctx, startDrain := context.WithCancel(t.Context())
	defer startDrain()
	runProxy(ctx, t, proxy)
	require.Eventually(t, proxy.listening.Load, testTimeout, time.Millisecond)
	isRefused := func() bool {
		_, err := proxy.guard.Authorize(t.Context(), security.EncodeToken("guest:password"), access.Login)
		return err != nil
	}
	require.False(t, isRefused())
	startDrain()
	requireUserChange(t, operator, dropTestUser)
	assert.Eventually(t, isRefused, testTimeout, 10*time.Millisecond)
}

func TestNewUserNeedsNoConnectOnAnotherProxy(t *testing.T) {
	t.Parallel()
	bucket := objstore.NewMemory()
	user, _ := connectWithCredential(t, serveSecureProxy(t, bucket), "guest:password")
	_, err := user.GetVersion(t.Context(), &milvuspb.GetVersionRequest{})
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	operator, _ := connectWithCredential(t, serveSecureProxy(t, bucket), testOperatorToken)
	requireUserChange(t, operator, createTestUser)
	_, err = user.GetVersion(t.Context(), &milvuspb.GetVersionRequest{})
	assert.NoError(t, err)
}

func TestWrongPasswordIsRefusedBeforeItsMessageArrives(t *testing.T) {
	t.Parallel()
	_, connection := connectWithCredential(t, serveSecureProxy(t, objstore.NewMemory()), "nobody:wrong")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, milvusapi.MethodPrefix+"Connect")
	require.NoError(t, err)
	assert.Equal(t, codes.Unauthenticated, status.Code(stream.RecvMsg(&milvuspb.ConnectResponse{})))
}

// accessPeer is a node that reaches the bucket.
type accessPeer struct {
	seguepb.UnimplementedPeerServer
	store objstore.Store
}

func (p accessPeer) ReadAccess(ctx context.Context, _ *seguepb.ReadAccessRequest) (*seguepb.AccessRecord, error) {
	record, _, err := catalog.New(p.store).ReadAccess(ctx, nil)
	return record, err
}

func TestProxyWithoutTheBucketReadsTheUsersThroughAQueryNode(t *testing.T) {
	t.Parallel()
	bucket := objstore.NewMemory()
	operator, _ := connectWithCredential(t, serveSecureProxy(t, bucket), testOperatorToken)
	requireUserChange(t, operator, createTestUser)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	seguepb.RegisterPeerServer(server, accessPeer{store: bucket})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	store := bucket.NewClient()
	store.SetInterceptor(func(context.Context, objstore.Request, func() error) error { return net.ErrClosed })
	proxy, collection := newSecureProxy(t, store, Config{}), makeCollection(startNodes(t, 1))
	defer proxy.backend.closeRoutes()
	collection.Shards[0].Addresses = []string{listener.Addr().String()}
	proxy.ApplyDirective(
		&seguepb.NodeDirective{Routing: &seguepb.Routing{Collections: []*milvusapi.Collection{collection}}})
	_, err = proxy.guard.Authorize(t.Context(), security.EncodeToken("guest:password"), access.Login)
	assert.NoError(t, err)
}
