package milvusapi

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// rowBackend stores one vector for each key. A filter that lists no keys matches every row.
type rowBackend struct {
	*memoryBackend
	rowMutex      sync.Mutex
	vectors       map[int64][]byte
	contentHashes map[uint64]bool
	// deliversResponses gives each write its delivery notice. By default, every response counts as lost.
	deliversResponses bool
}

func newRowServer(t *testing.T, hasAutomaticKeys bool) (*Server, *rowBackend) {
	collectionSchema := &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]}
	collectionSchema.Fields[1].AutoID = hasAutomaticKeys
	_, memory := newTestServer(t, collectionSchema)
	backend := &rowBackend{memoryBackend: memory, vectors: map[int64][]byte{}, contentHashes: map[uint64]bool{}}
	return NewServer(backend), backend
}

func (b *rowBackend) AllocateIDs(ctx context.Context, count int) (int64, error) {
	b.rowMutex.Lock()
	defer b.rowMutex.Unlock()
	return b.memoryBackend.AllocateIDs(ctx, count)
}

func (b *rowBackend) Write(ctx context.Context, request *WriteRequest) (result WriteResult, err error) {
	blind := *request
	if request.CheckKeys != nil {
		err = request.CheckKeys(ctx, request.Rows.Keys())
	} else if request.ReadRows != nil {
		blind.ReadRows = nil
		blind.Rows, err = request.ReadRows(ctx)
	}
	if err != nil {
		return result, err
	}
	b.rowMutex.Lock()
	defer b.rowMutex.Unlock()
	if slices.ContainsFunc(request.ExcludedContentHashes, func(hash uint64) bool { return b.contentHashes[hash] }) {
		return result, ErrEqualWrite
	}
	if !b.deliversResponses || !request.NeedsDeliveryNotice {
		b.contentHashes[request.ContentHash] = true
	}
	b.mutations = nil
	result, err = b.memoryBackend.Write(ctx, &blind)
	for _, mutation := range b.mutations {
		for row, key := range column.Cast[int64](mutation.Rows.Keys().Data) {
			delete(b.vectors, key)
			if mutation.Operation != record.Delete {
				b.vectors[key] = slices.Clone(mutation.Rows[1].Bytes(row))
			}
		}
	}
	return result, err
}

func (*rowBackend) ListFormerTargets(context.Context, *Collection) ([]*Collection, error) {
	return nil, nil
}

func (b *rowBackend) FindWrite(_ context.Context, request *WriteRequest, _ string) (WriteResult, error) {
	b.rowMutex.Lock()
	defer b.rowMutex.Unlock()
	if result, isLogged := b.results[request.ResendID]; isLogged {
		return result, nil
	}
	return WriteResult{}, ErrWriteNotFound
}

func (b *rowBackend) Query(_ context.Context, collection *Collection, options ReadOptions) (column.Batch, error) {
	b.rowMutex.Lock()
	defer b.rowMutex.Unlock()
	keys, rows := slices.Sorted(maps.Keys(b.vectors)), schema.NewBatch(getSchema(collection))
	if listed, _, hasKeys := filter.SplitKeys(getSchema(collection), options.Filter); hasKeys {
		keys = column.Cast[int64](listed.Data)
	}
	for _, key := range keys {
		if vector := b.vectors[key]; vector != nil && rows.Len() < options.Limit {
			rows[0].AppendInt64(key)
			rows[1].Append(vector)
		}
	}
	return rows[:1+len(options.OutputFieldIDs)], nil
}

// countRows returns the number of rows whose vector has value.
func (b *rowBackend) countRows(value float32) (rowCount int) {
	b.rowMutex.Lock()
	defer b.rowMutex.Unlock()
	for _, vector := range b.vectors {
		if column.Cast[float32](vector)[0] == value {
			rowCount++
		}
	}
	return rowCount
}

// sdkClient is one connection of an SDK whose clock stands still.
type sdkClient struct {
	milvuspb.MilvusServiceClient
	ctx context.Context
}

func reconnectSDK(t *testing.T, server *Server, userAgent string) sdkClient {
	client := dialSDK(t, server, userAgent)
	_, err := client.Connect(client.ctx, &milvuspb.ConnectRequest{})
	require.NoError(t, err)
	return client
}

// connectWithIdentifier calls Connect, and sends the returned identifier with later calls, as the SDKs do.
func (c *sdkClient) connectWithIdentifier(t *testing.T) {
	response, err := c.Connect(t.Context(), &milvuspb.ConnectRequest{})
	require.NoError(t, err)
	c.ctx = metadata.AppendToOutgoingContext(t.Context(),
		"identifier", strconv.FormatInt(response.GetIdentifier(), 10), "client-request-unixmsec", "1")
}

// dialSDK opens a connection without a call of Connect.
func dialSDK(t *testing.T, server *Server, userAgent string) sdkClient {
	connection, err := grpc.NewClient(connectClient(t, server).Target(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithUserAgent(userAgent))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	ctx := metadata.AppendToOutgoingContext(t.Context(), "identifier", "4294967296", "client-request-unixmsec", "1")
	return sdkClient{milvuspb.NewMilvusServiceClient(connection), ctx}
}

// startSDK connects a new client, which has no cached schema.
func startSDK(t *testing.T, server *Server, userAgent string) sdkClient {
	client := reconnectSDK(t, server, userAgent)
	_, err := client.DescribeCollection(
		client.ctx,
		&milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName},
	)
	require.NoError(t, err)
	return client
}

func getMutationError(result *milvuspb.MutationResult, err error) error {
	if reason := result.GetStatus().GetReason(); reason != "" {
		return fmt.Errorf("status: %s", reason)
	}
	return err
}

func (c sdkClient) upsertRow(value float32) error {
	keys := &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: []int64{1}}}}
	fields := []*schemapb.FieldData{makeScalars("id", keys), makeVectors(2, value, 1)}
	request := &milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 1, FieldsData: fields}
	return getMutationError(c.Upsert(c.ctx, request))
}

func (c sdkClient) insertRow(value float32) error {
	fields := []*schemapb.FieldData{makeVectors(2, value, 1)}
	request := &milvuspb.InsertRequest{CollectionName: testCollectionName, NumRows: 1, FieldsData: fields}
	return getMutationError(c.Insert(c.ctx, request))
}

func (c sdkClient) deleteRows(expression string) error {
	return getMutationError(
		c.Delete(c.ctx, &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: expression}),
	)
}

func TestAutomaticKeysSkipSuppliedOnes(t *testing.T) {
	const suppliedCount = 5000
	server, backend := newRowServer(t, true)
	firstID, err := backend.AllocateIDs(t.Context(), 0)
	require.NoError(t, err)
	for offset := range int64(suppliedCount) {
		backend.vectors[firstID+offset] = column.Cast[byte]([]float32{2, 1})
	}
	require.NoError(t, startSDK(t, server, "grpc-go").insertRow(1))
	assert.Equal(t, []int{1, suppliedCount}, []int{backend.countRows(1), backend.countRows(2)})
}

func TestResendOfPymilvusChangesNoRow(t *testing.T) {
	server, backend := newRowServer(t, true)
	first, other := startSDK(t, server, "grpc-python"), startSDK(t, server, "grpc-python")
	reconnect := func() sdkClient { return reconnectSDK(t, server, "grpc-python") }
	require.NoError(t, first.upsertRow(1))
	require.NoError(t, reconnect().upsertRow(1), "the row is unchanged")
	require.NoError(t, other.upsertRow(2))
	require.Equal(t, codes.DeadlineExceeded, status.Code(reconnect().upsertRow(1)))
	require.Equal(t, 1, backend.countRows(2))

	require.NoError(t, first.deleteRows("id in [1]"))
	require.NoError(t, reconnect().deleteRows("id in [1]"), "the row is absent")
	require.Equal(t, codes.DeadlineExceeded, status.Code(reconnect().upsertRow(1)))
	require.NoError(t, other.upsertRow(5))
	require.Equal(t, codes.DeadlineExceeded, status.Code(reconnect().deleteRows("id in [1]")))

	first = reconnect()
	require.NoError(t, first.insertRow(4))
	require.NoError(t, first.insertRow(3))
	require.Equal(t, codes.DeadlineExceeded, status.Code(reconnect().insertRow(3)))
	assert.Equal(t, []int{0, 1, 1}, []int{backend.countRows(1), backend.countRows(5), backend.countRows(3)})
}

var userAgents = []string{"grpc-go", "grpc-java", "grpc-node-js", "grpc-python", "other"}

func TestEqualCallsWithDeliveredResponsesAllApply(t *testing.T) {
	for _, userAgent := range userAgents {
		server, backend := newRowServer(t, true)
		backend.deliversResponses = true
		client := startSDK(t, server, userAgent)
		for range 3 {
			require.NoError(t, client.insertRow(1))
			require.NoError(t, startSDK(t, server, userAgent).insertRow(2))
			require.NoError(t, reconnectSDK(t, server, userAgent).insertRow(3))
			require.NoError(t, dialSDK(t, server, userAgent).insertRow(4))
		}
		for value := float32(1); value <= 4; value++ {
			assert.Equal(t, 3, backend.countRows(value), userAgent)
		}
	}
}

// A Go program can exit before grpc-go has acknowledged the PING of its last response.
func TestGoCallThatEqualsAnUndeliveredWriteIsRefusedOnlyWithARetryHeader(t *testing.T) {
	server, backend := newRowServer(t, true)
	for range 3 {
		require.NoError(t, startSDK(t, server, "grpc-go").deleteRows("id > 0"))
		require.NoError(t, startSDK(t, server, "grpc-go").insertRow(1))
		require.NoError(t, startSDK(t, server, "grpc-go").insertRow(1))
		require.Equal(t, 2, backend.countRows(1))
	}
	for _, header := range []string{"x-retry-attempty", "grpc-previous-rpc-attempts"} {
		resender := startSDK(t, server, "grpc-go")
		resender.ctx = metadata.AppendToOutgoingContext(resender.ctx, header, "1")
		require.Equal(t, codes.DeadlineExceeded, status.Code(resender.deleteRows("id > 0")), header)
		require.Equal(t, codes.DeadlineExceeded, status.Code(resender.insertRow(1)), header)
		require.Equal(t, 2, backend.countRows(1), header)
	}
}

// No earlier call of either connection exempts a write. Only the Go SDK marks its resends.
func TestCallThatEqualsAnUndeliveredWriteIsRefusedOnceOnEachConnection(t *testing.T) {
	connectors := []func(*testing.T, *Server, string) sdkClient{dialSDK, reconnectSDK, startSDK}
	for _, userAgent := range userAgents {
		for _, connectFirst := range connectors {
			for _, connectSecond := range connectors {
				server, backend := newRowServer(t, true)
				require.NoError(t, connectFirst(t, server, userAgent).deleteRows("id > 0"))
				require.NoError(t, connectFirst(t, server, userAgent).insertRow(1))
				second := connectSecond(t, server, userAgent)
				resender := second
				if userAgent == "grpc-go" {
					resender.ctx = metadata.AppendToOutgoingContext(second.ctx, "x-retry-attempty", "1")
				}
				require.Equal(t, codes.DeadlineExceeded, status.Code(resender.deleteRows("id > 0")), userAgent)
				require.Equal(t, codes.DeadlineExceeded, status.Code(resender.insertRow(1)), userAgent)
				require.NoError(t, backend.checkSingleRow(), userAgent)
				require.NoError(t, second.insertRow(1), userAgent)
				require.Equal(t, 2, backend.countRows(1), userAgent)
			}
		}
	}
}

func TestSuccessfulEqualCallDoesNotExemptAResendOnItsConnection(t *testing.T) {
	server, backend := newRowServer(t, true)
	backend.deliversResponses = true
	successor := dialSDK(t, server, "grpc-java")
	require.NoError(t, successor.insertRow(1))
	backend.rowMutex.Lock()
	backend.deliversResponses = false
	backend.rowMutex.Unlock()
	require.NoError(t, startSDK(t, server, "grpc-java").insertRow(1))
	assert.Equal(t, codes.DeadlineExceeded, status.Code(successor.insertRow(1)))
	assert.Equal(t, 2, backend.countRows(1))
}

func TestMarkedResendIsCheckedAlsoAfterARefusalOnItsConnection(t *testing.T) {
	server, backend := newRowServer(t, true)
	require.NoError(t, startSDK(t, server, "grpc-go").insertRow(1))
	client := dialForResend(t, server, "grpc-go")
	for range 2 {
		assert.Equal(t, codes.DeadlineExceeded, status.Code(client.insertRow(1)))
	}
	assert.NoError(t, backend.checkSingleRow())
}

func TestRepeatedWritesOfNodeWithAFrozenClockAllApply(t *testing.T) {
	server, backend := newRowServer(t, false)
	client := startSDK(t, server, "grpc-node-js")
	for range 3 {
		require.NoError(t, client.upsertRow(1))
		require.Equal(t, 1, backend.countRows(1))
		require.NoError(t, client.deleteRows("id in [1]"))
		require.Zero(t, backend.countRows(1))
	}
}

func TestResendOfNodeChangesNoRowOnTheConnectionOfABalancer(t *testing.T) {
	server, backend := newRowServer(t, false)
	backend.deliversResponses = true
	client := startSDK(t, server, "grpc-node-js")
	require.NoError(t, client.upsertRow(1))
	require.NoError(t, startSDK(t, server, "grpc-go").upsertRow(2))
	assert.Equal(t, codes.DeadlineExceeded, status.Code(client.upsertRow(1)))
	assert.Equal(t, 1, backend.countRows(2))
}

func TestRepeatedWriteOfNodeWithAFrozenClockSucceedsOnlyIfItIsInEffect(t *testing.T) {
	server, backend := newRowServer(t, false)
	backend.deliversResponses = true
	client := startSDK(t, server, "grpc-node-js")
	require.NoError(t, client.upsertRow(1))
	require.NoError(t, dialSDK(t, server, "grpc-node-js").upsertRow(1), "the row is unchanged")
	require.NoError(t, client.deleteRows("id in [1]"))
	renewed := dialSDK(t, server, "grpc-node-js")
	require.Equal(t, codes.DeadlineExceeded, status.Code(renewed.upsertRow(1)))
	require.Zero(t, backend.countRows(1))
	require.NoError(t, renewed.upsertRow(1), "the application repeats the call")
	require.Equal(t, codes.DeadlineExceeded, status.Code(renewed.deleteRows("id in [1]")))
	assert.NoError(t, backend.checkSingleRow())
}

func (b *rowBackend) checkSingleRow() error {
	if rowCount := b.countRows(1); rowCount != 1 {
		return fmt.Errorf("the acknowledged write has %d rows, expected 1", rowCount)
	}
	return nil
}

// dialForResend returns the client with which an SDK repeats a call after a broken connection.
func dialForResend(t *testing.T, server *Server, userAgent string) sdkClient {
	if userAgent == "grpc-python" {
		return reconnectSDK(t, server, userAgent)
	}
	client := dialSDK(t, server, userAgent)
	if userAgent == "grpc-go" {
		client.ctx = metadata.AppendToOutgoingContext(client.ctx, "x-retry-attempty", "1")
	}
	return client
}

func TestUnkeyedResendOfGoOrPymilvusChangesNoRow(t *testing.T) {
	for _, userAgent := range []string{"grpc-go", "grpc-python"} {
		server, backend := newRowServer(t, true)
		client := startSDK(t, server, userAgent)
		require.NoError(t, client.insertRow(1))
		assert.Equal(
			t,
			codes.DeadlineExceeded,
			status.Code(dialForResend(t, server, userAgent).insertRow(1)),
			userAgent,
		)
		assert.NoError(t, backend.checkSingleRow(), userAgent)

		require.NoError(t, client.deleteRows("id > 0"))
		require.NoError(t, client.insertRow(2))
		err := dialForResend(t, server, userAgent).deleteRows("id > 0")
		assert.Equal(t, codes.DeadlineExceeded, status.Code(err), userAgent)
		assert.Equal(t, 1, backend.countRows(2), userAgent)
	}
}

func TestUnmarkedResendOnANewConnectionChangesNoRow(t *testing.T) {
	for _, userAgent := range []string{"grpc-java", "grpc-node-js", "grpc-python"} {
		server, backend := newRowServer(t, true)
		client := startSDK(t, server, userAgent)
		require.NoError(t, client.insertRow(1))
		require.NoError(t, client.deleteRows("id > 0"))
		require.NoError(t, client.insertRow(2))
		client = dialSDK(t, server, userAgent)
		require.NoError(t, client.insertRow(3))
		assert.Equal(t, codes.DeadlineExceeded, status.Code(client.insertRow(2)), userAgent)
		assert.Equal(t, codes.DeadlineExceeded, status.Code(client.deleteRows("id > 0")), userAgent)
		assert.Equal(t, []int{1, 1}, []int{backend.countRows(2), backend.countRows(3)}, userAgent)
		require.NoError(t, client.insertRow(2), "the application repeats the call")
		assert.Equal(t, 2, backend.countRows(2), userAgent)
	}
}

func TestKnownBugResendOfJavaOnTheConnectionOfABalancerAppliesTwice(t *testing.T) {
	server, backend := newRowServer(t, true)
	// The balancer acknowledges each response itself.
	backend.deliversResponses = true
	balancer := startSDK(t, server, "grpc-java")
	require.NoError(t, balancer.insertRow(1))
	_ = balancer.insertRow(1)
	knownbug.ExpectFailure(t, "BUG-111", backend.checkSingleRow())
}

func TestResendOfNodeAfterTheConnectOfAnotherClientChangesNoRow(t *testing.T) {
	server, backend := newRowServer(t, true)
	client := dialSDK(t, server, "grpc-node-js")
	client.connectWithIdentifier(t)
	require.NoError(t, client.insertRow(1))
	client.MilvusServiceClient = reconnectSDK(t, server, "grpc-node-js")
	assert.Equal(t, codes.DeadlineExceeded, status.Code(client.insertRow(1)))
	assert.NoError(t, backend.checkSingleRow())
}

func TestKeyedResendOfADeleteByFilterKeepsTheRowsThatHaveComeToMatch(t *testing.T) {
	server, backend := newRowServer(t, false)
	client := startSDK(t, server, "grpc-go")
	deleteWithKey := func(key string) error {
		keyed := sdkClient{client, metadata.AppendToOutgoingContext(client.ctx, "idempotency-key", key)}
		return keyed.deleteRows("id > 0")
	}
	require.NoError(t, client.upsertRow(1))
	require.NoError(t, deleteWithKey("a"))
	require.NoError(t, deleteWithKey("a"))
	require.NoError(t, client.upsertRow(2))
	require.Equal(t, codes.DeadlineExceeded, status.Code(deleteWithKey("a")))
	require.Equal(t, 1, backend.countRows(2))
	require.NoError(t, deleteWithKey("b"))
	assert.Zero(t, backend.countRows(2))
}

func TestRefusedChangeOfTheJavaSDKIsRetriedAndEndsWithACodeThatItThrows(t *testing.T) {
	for _, test := range []struct {
		userAgent, method string
		refusalCount      int
		expected          codes.Code
	}{
		{"grpc-java-netty/1.59", "Upsert", 70, codes.OK},
		{"grpc-java-netty/1.59", "Upsert", 1000, codes.DeadlineExceeded},
		{"grpc-java-netty/1.59", "AlterAlias", 1000, codes.DeadlineExceeded},
		{"grpc-java-netty/1.59", "Search", 1, codes.Unavailable},
		{"grpc-python/1.70", "Upsert", 1, codes.Unavailable},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			ctx, info := addHeaders(
				t,
				"user-agent="+test.userAgent,
			), &grpc.UnaryServerInfo{
				Server:     &Server{},
				FullMethod: MethodPrefix + test.method,
			}
			attemptCount := 0
			_, err := callInterceptor{}.interceptCall(
				ctx,
				&milvuspb.UpsertRequest{},
				info,
				func(context.Context, any) (any, error) {
					if attemptCount++; attemptCount <= test.refusalCount {
						return nil, ErrUnavailable
					}
					return newSuccess(), nil
				},
			)
			assert.Equal(t, test.expected, status.Code(err), "%+v", test)
		})
	}
}

func TestSuccessfulResendOfPymilvusIsLogged(t *testing.T) {
	server, backend := newRowServer(t, false)
	require.NoError(t, startSDK(t, server, "grpc-python").upsertRow(1))
	backend.rowMutex.Lock()
	backend.mutations = nil
	backend.rowMutex.Unlock()
	require.NoError(t, reconnectSDK(t, server, "grpc-python").upsertRow(1))
	backend.rowMutex.Lock()
	defer backend.rowMutex.Unlock()
	assert.Len(t, backend.mutations, 1, "only a logged write stops an abandoned attempt")
}

func TestResendOfNodeWithAnIdentifierOfTheFirstReleaseChangesNoRow(t *testing.T) {
	server, backend := newRowServer(t, true)
	for _, expected := range []codes.Code{codes.OK, codes.DeadlineExceeded} {
		client := dialSDK(t, server, "grpc-node-js")
		client.ctx = metadata.AppendToOutgoingContext(t.Context(), "identifier", "7", "client-request-unixmsec", "1")
		require.Equal(t, expected, status.Code(client.insertRow(1)))
	}
	assert.NoError(t, backend.checkSingleRow())
}

func TestHistoryOfALongLivedConnectionIsBounded(t *testing.T) {
	var history connectionHistory
	for hash := range uint64(2*maxHistorySetSize + 1) {
		history.recordRefusal(hash)
	}
	assert.True(t, history.hasRefusedHash(2*maxHistorySetSize))
	assert.LessOrEqual(t, len(history.refusedHashes), maxHistorySetSize)
}
