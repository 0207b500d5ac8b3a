package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestConcurrentAndRepeatedCatalogCalls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	client := items.client

	t.Run("only the last rename can be repeated", func(t *testing.T) {
		for _, step := range []struct {
			oldName, newName string
			expectedCode     int32
		}{{"items", "a", 0}, {"items", "a", 0}, {"other", "a", 100}, {"a", "b", 0}, {"items", "b", 100}} {
			request := &milvuspb.RenameCollectionRequest{OldName: step.oldName, NewName: step.newName}
			status, err := client.RenameCollection(c.ctx, request)
			require.NoError(t, err)
			require.Equal(t, step.expectedCode, status.GetCode(), step)
		}
	})

	t.Run("one of the concurrent indexes of each field is created", func(t *testing.T) {
		fields := []*schemapb.FieldSchema{{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true}}
		for index := range 4 {
			fields = append(fields, &schemapb.FieldSchema{
				Name: fmt.Sprint("vector", index), DataType: schemapb.DataType_FloatVector,
				TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}},
			})
		}
		schema, err := proto.Marshal(&schemapb.CollectionSchema{Fields: fields})
		require.NoError(t, err)
		_, err = client.CreateCollection(
			c.ctx,
			&milvuspb.CreateCollectionRequest{CollectionName: "wide", Schema: schema},
		)
		require.NoError(t, err)
		var calls sync.WaitGroup
		createdNames := make(chan string, 3*len(fields))
		for _, field := range fields[1:] {
			for _, metric := range []string{"L2", "IP", "COSINE"} {
				calls.Go(func() {
					status, err := client.CreateIndex(c.ctx, &milvuspb.CreateIndexRequest{
						CollectionName: "wide", FieldName: field.GetName(), IndexName: field.GetName() + metric,
						ExtraParams: []*commonpb.KeyValuePair{{Key: "metric_type", Value: metric}},
					})
					if assert.NoError(t, err) && status.GetCode() == 0 {
						createdNames <- field.GetName()
					}
				})
			}
		}
		calls.Wait()
		close(createdNames)
		var fieldNames []string
		for name := range createdNames {
			fieldNames = append(fieldNames, name)
		}
		require.ElementsMatch(t, []string{"vector0", "vector1", "vector2", "vector3"}, fieldNames)
	})
}

// The connection stands for one whose request and FIN the network has delayed beyond the client's timeout.
// restStallDuration exceeds the pause in a request's arrival that a proxy takes for a stall.
const restStallDuration = time.Second

func (c *collection) isListed() bool {
	exists, err := c.client.HasCollection(c.ctx, &milvuspb.HasCollectionRequest{CollectionName: c.name})
	c.requireSuccess(exists.GetStatus(), err)
	return exists.GetValue()
}

func TestStalledRESTCatalogCallDoesNotFollowALaterCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	c.createCollection("blue", 1)
	c.requireRESTData("aliases/create", "", `{"collectionName":"blue","aliasName":"live"}`)
	finishDrop := c.startRESTCall("collections/drop", "", `{"collectionName":"items"}`)
	finishAlter := c.startRESTCall("aliases/alter", "", `{"collectionName":"items","aliasName":"live"}`)
	// This request makes several catalog calls, and no other call concerns its name.
	finishCreate := c.startRESTCall("collections/create", "", `{"collectionName":"other","dimension":2}`)
	time.Sleep(restStallDuration)
	items.drop()
	c.createCollection("items", 1)
	c.requireRESTData("aliases/alter", "", `{"collectionName":"blue","aliasName":"live"}`)

	require.Contains(t, finishDrop().Message, "the request has stalled")
	require.True(t, items.isListed())
	require.Contains(t, finishAlter().Message, "the request has stalled")
	require.Contains(t, c.requireRESTData("aliases/describe", "", `{"aliasName":"live"}`), `"blue"`)
	require.Zero(t, finishCreate().Code)
	c.requireRESTCount(0, "other", "")
}

func TestKnownBugWholeRESTDropDelayedOnAReusedConnectionRemovesTheNextCollection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	connection, err := net.Dial("tcp", c.readState().Proxies[0])
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	deliverRequest := func(path string) {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://segue/v2/vectordb/"+path,
			strings.NewReader(`{"collectionName":"items"}`))
		require.NoError(t, err)
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(reader, request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	deliverRequest("collections/has")
	// The network holds the drop, which the client has sent at this point and then repeats over gRPC.
	items.drop()
	c.createCollection("items", 1)
	deliverRequest("collections/drop")

	var violation error
	if !items.isListed() {
		violation = errors.New("a delayed REST drop removed a collection that was created after it was sent")
	}
	knownbug.ExpectFailure(t, "BUG-103", violation)
}
