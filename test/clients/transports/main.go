// Command transports times the same requests over gRPC and REST against one proxy, on Linux. Requests are encoded
// beforehand and responses are not decoded, so the client adds little.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

const (
	dimension   = 768
	rowCount    = 1000
	collection  = "transports"
	writeTarget = "transports_written"
)

type object = map[string]any

// request is one operation in both protocols.
type request struct {
	name, method, path string
	message            proto.Message
	body               object
}

// rawCodec sends and receives encoded messages.
type rawCodec struct{}

func (rawCodec) Marshal(value any) ([]byte, error) { return value.([]byte), nil }
func (rawCodec) Name() string                      { return "proto" }
func (rawCodec) Unmarshal(encoded []byte, target any) error {
	*target.(*[]byte) = encoded
	return nil
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func makeVectors(random *rand.Rand, count int) [][]float32 {
	vectors := make([][]float32, count)
	for index := range vectors {
		for range dimension {
			vectors[index] = append(vectors[index], float32(random.NormFloat64()/28))
		}
	}
	return vectors
}

func listKeys(count int) (keys []int64) {
	for key := range count {
		keys = append(keys, int64(key))
	}
	return keys
}

func makeSearch(vectors [][]float32) request {
	placeholder := &commonpb.PlaceholderValue{Type: commonpb.PlaceholderType_FloatVector}
	for _, vector := range vectors {
		placeholder.Values = append(placeholder.Values, column.Cast[byte](vector))
	}
	group := requireSuccess(
		proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{placeholder}}),
	)
	return request{fmt.Sprintf("search %d", len(vectors)), "Search", "entities/search", &milvuspb.SearchRequest{
		CollectionName:        collection,
		UseDefaultConsistency: true,
		SearchParams:          []*commonpb.KeyValuePair{{Key: "topk", Value: "10"}},
		SearchInput:           &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
	}, object{"collectionName": collection, "data": vectors, "limit": 10}}
}

func makeInsert(name string, vectors [][]float32) request {
	var rows []object
	for key, vector := range vectors {
		rows = append(rows, object{"id": key, "vector": vector})
	}
	keys := &schemapb.ScalarField{
		Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: listKeys(len(rows))}},
	}
	values := &schemapb.VectorField{
		Dim:  dimension,
		Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: slices.Concat(vectors...)}},
	}
	return request{fmt.Sprintf("insert %d", len(rows)), "Insert", "entities/insert", &milvuspb.InsertRequest{
		CollectionName: name, NumRows: uint32(len(rows)), FieldsData: []*schemapb.FieldData{
			{
				FieldName: "id",
				Field:     &schemapb.FieldData_Scalars{Scalars: keys},
			},
			{FieldName: "vector", Field: &schemapb.FieldData_Vectors{Vectors: values}},
		},
	}, object{"collectionName": name, "data": rows}}
}

func makeGet(keyCount int) request {
	keys := listKeys(keyCount)
	return request{fmt.Sprintf("get %d", keyCount), "Query", "entities/get", &milvuspb.QueryRequest{
		CollectionName:        collection,
		UseDefaultConsistency: true,
		OutputFields:          []string{"*"},
		Expr:                  "id in " + string(requireSuccess(json.Marshal(keys))),
	}, object{"collectionName": collection, "id": keys}}
}

type client struct {
	address    string
	connection *grpc.ClientConn
	response   bytes.Buffer
}

func (c *client) sendREST(path string, body []byte) {
	//nolint:bodyclose // It is closed below.
	response := requireSuccess(
		http.Post("http://"+c.address+"/v2/vectordb/"+path, "application/json", bytes.NewReader(body)),
	)
	defer response.Body.Close()
	c.response.Reset()
	requireSuccess(io.Copy(&c.response, response.Body))
	if !bytes.HasPrefix(c.response.Bytes(), []byte(`{"code":0,`)) {
		log.Panicf("%s: %.300s", path, c.response.Bytes())
	}
}

func (c *client) sendObject(path string, body object) {
	c.sendREST(path, requireSuccess(json.Marshal(body)))
}

func (c *client) sendGRPC(method string, message []byte) {
	var response []byte
	err := c.connection.Invoke(
		context.Background(),
		milvusapi.MethodPrefix+method,
		message,
		&response,
		grpc.ForceCodec(rawCodec{}),
	)
	// Field 1 is the status, which is empty on success.
	if err != nil || !bytes.HasPrefix(response, []byte{0x0a, 0}) {
		log.Panicf("%s: %v %.300q", method, err, response)
	}
}

// readCPUTime sums the run time of a process's threads.
func readCPUTime(pid int) (total time.Duration) {
	for _, path := range requireSuccess(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		total += time.Duration(
			requireSuccess(strconv.ParseInt(strings.Fields(string(requireSuccess(os.ReadFile(path))))[0], 10, 64)),
		)
	}
	return total
}

// measureCalls returns the median latency and the proxy's mean CPU time of sequential calls, in microseconds.
func measureCalls(pid int, duration time.Duration, sendRequest func()) (latency, cpuTime int64) {
	sendRequest()
	var latencies []time.Duration
	startCPUTime := readCPUTime(pid)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		startTime := time.Now()
		sendRequest()
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2].Microseconds(), (readCPUTime(pid) - startCPUTime).Microseconds() / int64(
		len(latencies),
	)
}

func main() {
	address := flag.String("address", "", "the public HOST:PORT of one proxy, without authentication")
	pid := flag.Int("pid", 0, "the proxy's process ID")
	duration := flag.Duration("duration", time.Second, "time per operation and protocol")
	flag.Parse()
	c := &client{
		address: *address,
		connection: requireSuccess(grpc.NewClient(*address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(milvusapi.MaxResponseBytes)))),
	}
	for _, name := range []string{collection, writeTarget} {
		c.sendObject("collections/create", object{"collectionName": name, "dimension": dimension})
		defer c.sendObject("collections/drop", object{"collectionName": name})
	}
	random := rand.New(rand.NewPCG(1, 2))
	c.sendObject("entities/insert", makeInsert(collection, makeVectors(random, rowCount)).body)
	c.sendObject("collections/flush", object{"collectionName": collection})
	fmt.Printf("%-12s %14s %14s %14s %14s\n", "microseconds", "gRPC latency", "REST latency", "gRPC CPU", "REST CPU")
	for _, r := range []request{
		makeSearch(makeVectors(random, 1)), makeSearch(makeVectors(random, 100)), makeGet(1), makeGet(rowCount),
		makeInsert(writeTarget, makeVectors(random, 1)), makeInsert(writeTarget, makeVectors(random, rowCount)),
	} {
		message, body := requireSuccess(proto.Marshal(r.message)), requireSuccess(json.Marshal(r.body))
		grpcLatency, grpcCPUTime := measureCalls(*pid, *duration, func() { c.sendGRPC(r.method, message) })
		restLatency, restCPUTime := measureCalls(*pid, *duration, func() { c.sendREST(r.path, body) })
		fmt.Printf("%-12s %14d %14d %14d %14d\n", r.name, grpcLatency, restLatency, grpcCPUTime, restCPUTime)
	}
}
