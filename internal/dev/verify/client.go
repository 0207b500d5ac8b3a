package verify

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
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
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

const (
	requestTimeout = 6 * time.Second
	// Half of the writes wait until the proxy itself states their outcome.
	longWriteTimeout = 40 * time.Second
)

var outputFields = []string{keyField, slotField, versionField, payloadField, vectorField}

// client calls the Milvus gRPC API. It never retries, so that each attempt has its own outcome.
type client struct {
	connections []*grpc.ClientConn
	token       string
	callCount   atomic.Uint64
}

func dialClient(endpoints []string, token string, tlsConfig *tls.Config) (*client, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	c := &client{token: base64.StdEncoding.EncodeToString([]byte(token))}
	for _, endpoint := range endpoints {
		connection, err := grpc.NewClient("passthrough:///"+endpoint,
			grpc.WithTransportCredentials(transport), grpc.WithNoProxy(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, MaxDelay: 250 * time.Millisecond},
				MinConnectTimeout: requestTimeout,
			}))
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

// callMethod calls method, a method expression of the service's client. It appends the endpoint to
// operation.Detail, unless operation is nil.
func callMethod[Request, Response any](ctx context.Context, c *client, operation *history.Operation,
	method func(milvuspb.MilvusServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	timeout := requestTimeout
	if operation != nil && operation.IsWrite() && operation.Rows[0].Slot%2 == 0 {
		timeout = longWriteTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", c.token)
	}
	connection := c.selectConnection()
	if operation != nil {
		operation.Detail += " via " + connection.Target()[len("passthrough:///"):]
	}
	var trailer metadata.MD
	var server peer.Peer
	response, err := method(milvuspb.NewMilvusServiceClient(connection), ctx, request, grpc.Trailer(&trailer), grpc.Peer(&server))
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
	if _, refused := errors.AsType[refusalError](err); refused || operation.IsRead() {
		return history.Refused
	}
	return history.Unknown
}

// createCollection is idempotent.
func (c *client) createCollection(ctx context.Context, t table, shardCount int) error {
	schema, err := proto.Marshal(t.buildSchema())
	if err == nil {
		_, err = callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.CreateCollection, &milvuspb.CreateCollectionRequest{
			CollectionName: t.name, Schema: schema, ShardsNum: int32(shardCount), ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
		})
	}
	if err == nil {
		_, err = callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.CreateIndex, &milvuspb.CreateIndexRequest{
			CollectionName: t.name, FieldName: vectorField,
			ExtraParams: []*commonpb.KeyValuePair{{Key: "index_type", Value: "AUTOINDEX"}, {Key: "metric_type", Value: "L2"}},
		})
	}
	return err
}

func (c *client) dropCollection(ctx context.Context, name string) error {
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.DropCollection, &milvuspb.DropCollectionRequest{CollectionName: name})
	return err
}

func (c *client) listCollections(ctx context.Context) ([]string, error) {
	response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.ShowCollections, &milvuspb.ShowCollectionsRequest{})
	return response.GetCollectionNames(), err
}

func (c *client) getShardCount(ctx context.Context, name string) (int, error) {
	response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.DescribeCollection, &milvuspb.DescribeCollectionRequest{CollectionName: name})
	return int(response.GetShardsNum()), err
}

// putRows writes operation.Rows, and stores their automatic keys there.
func (c *client) putRows(ctx context.Context, t table, operation *history.Operation, upsert bool) error {
	columns, rowCount := t.encodeRows(operation.Rows), uint32(len(operation.Rows))
	if upsert {
		operation.Detail = "Upsert"
		_, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Upsert, &milvuspb.UpsertRequest{CollectionName: t.name, NumRows: rowCount, FieldsData: columns})
		return err
	}
	operation.Detail = "Insert"
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Insert, &milvuspb.InsertRequest{CollectionName: t.name, NumRows: rowCount, FieldsData: columns})
	if err != nil || t.keyType != autoKey {
		return err
	}
	autoIDs := response.GetIDs().GetIntId().GetData()
	if len(autoIDs) != len(operation.Rows) {
		return fmt.Errorf("%w: %d keys for %d rows", errWrongContent, len(autoIDs), rowCount)
	}
	for i, autoID := range autoIDs {
		operation.Rows[i].AutoID = autoID
	}
	return nil
}

func (c *client) deleteRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	_, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Delete,
		&milvuspb.DeleteRequest{CollectionName: t.name, Expr: filter, ConsistencyLevel: commonpb.ConsistencyLevel_Strong})
	return err
}

// queryRows stores the result of a scan or a count in operation.
func (c *client) queryRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	request := &milvuspb.QueryRequest{CollectionName: t.name, Expr: filter, OutputFields: outputFields}
	if request.ConsistencyLevel, request.GuaranteeTimestamp = milvusrequest.GetConsistency(operation.Strong); operation.Kind == history.KindCount {
		request.OutputFields = []string{"count(*)"}
	}
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Query, request)
	if err != nil {
		return err
	}
	columns := response.GetFieldsData()
	if operation.Kind == history.KindScan {
		operation.Rows, err = t.decodeRows(getInt64Values(columns, keyField), getStringValues(columns, keyField), columns)
		return err
	}
	counts := getInt64Values(columns, "count(*)")
	if len(counts) != 1 {
		return fmt.Errorf("%w: count(*) has %d values", errWrongContent, len(counts))
	}
	operation.Count = counts[0]
	return nil
}

// searchRows stores the result of a search in operation.
func (c *client) searchRows(ctx context.Context, t table, operation *history.Operation, filter string, query []float32) error {
	var vector []byte
	for _, component := range query {
		vector = binary.LittleEndian.AppendUint32(vector, math.Float32bits(component))
	}
	placeholders, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{vector}},
	}})
	if err != nil {
		return err
	}
	request := &milvuspb.SearchRequest{
		CollectionName: t.name, Dsl: filter, DslType: commonpb.DslType_BoolExprV1, Nq: 1, OutputFields: outputFields,
		SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: placeholders},
		SearchParams: []*commonpb.KeyValuePair{
			{Key: "anns_field", Value: vectorField}, {Key: "topk", Value: strconv.FormatInt(operation.Limit, 10)}, {Key: "params", Value: "{}"},
		},
	}
	request.ConsistencyLevel, request.GuaranteeTimestamp = milvusrequest.GetConsistency(operation.Strong)
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Search, request)
	if err != nil {
		return err
	}
	results := response.GetResults()
	if operation.Rows, err = t.decodeRows(results.GetIds().GetIntId().GetData(), results.GetIds().GetStrId().GetData(), results.GetFieldsData()); err != nil {
		return err
	}
	return checkScores(query, operation.Rows, results.GetScores())
}
