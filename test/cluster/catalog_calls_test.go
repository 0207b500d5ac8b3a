package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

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
		_, err = client.CreateCollection(c.ctx, &milvuspb.CreateCollectionRequest{CollectionName: "wide", Schema: schema})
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
func TestKnownBugDelayedRESTDropRemovesTheNextCollection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	connection, err := net.Dial("tcp", c.readState().Proxies[0])
	require.NoError(t, err)
	defer connection.Close()
	const body = `{"collectionName":"items"}`
	_, err = fmt.Fprintf(connection, "POST /v2/vectordb/collections/drop HTTP/1.1\r\nHost: segue\r\n"+
		"Connection: close\r\nContent-Length: %d\r\n\r\n", len(body))
	require.NoError(t, err)
	items.drop()
	c.createCollection("items", 1)
	_, err = io.WriteString(connection, body)
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NoError(t, err)

	exists, err := items.client.HasCollection(c.ctx, &milvuspb.HasCollectionRequest{CollectionName: "items"})
	items.requireSuccess(exists.GetStatus(), err)
	var violation error
	if !exists.GetValue() {
		violation = errors.New("a delayed REST drop removed a collection that was created after it was sent")
	}
	knownbug.ExpectFailure(t, "BUG-103", violation)
}
