package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// resentWrite is one combination of an SDK, an operation and a fault. It writes the row whose "cell" is its index.
type resentWrite struct {
	index          int64
	sdk, operation string
	hasKey         bool
	// isBehindBalancer makes the proxy see the response of the first attempt arrive.
	isBehindBalancer bool
}

func listResentWrites() (writes []resentWrite) {
	for _, sdk := range []string{"python", "java", "node", "go"} {
		for _, operation := range []string{"insert", "upsert", "partial upsert", "delete by key", "delete by filter"} {
			writes = append(writes,
				resentWrite{sdk: sdk, operation: operation},
				resentWrite{sdk: sdk, operation: operation, hasKey: true, isBehindBalancer: true})
			// The other resends behind a balancer equal new calls.
			if sdk == "go" || sdk == "node" && operation != "insert" {
				writes = append(writes, resentWrite{sdk: sdk, operation: operation, isBehindBalancer: true})
			}
		}
	}
	for index := range writes {
		writes[index].index = int64(index)
	}
	return writes
}

// resendTarget is the name and the partition of the writes, and the schema that their clients have cached.
type resendTarget struct {
	name, partitionName string
	schemaTimestamp     uint64
	// hasTierField is set if "tier" is no longer a dynamic key.
	hasTierField bool
}

func makeResentColumns(cells []int64, version float32, hasTierField bool) []*schemapb.FieldData {
	objects, vectors := &schemapb.JSONArray{}, &schemapb.FloatArray{}
	for _, cell := range cells {
		object := fmt.Sprintf(`{"cell":%d,"tier":%d}`, cell, cell)
		if hasTierField {
			object = fmt.Sprintf(`{"cell":%d}`, cell)
		}
		objects.Data, vectors.Data = append(objects.Data, []byte(object)), append(vectors.Data, float32(cell), version)
	}
	columns := []*schemapb.FieldData{
		makeInt64Field("id", cells),
		{FieldName: "vector", Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
			Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: vectors},
		}}},
		{IsDynamic: true, Field: &schemapb.FieldData_Scalars{Scalars: &schemapb.ScalarField{
			Data: &schemapb.ScalarField_JsonData{JsonData: objects},
		}}},
	}
	if hasTierField {
		columns = append(columns, makeInt64Field("tier", cells))
	}
	return columns
}

func (w resentWrite) sendAttempt(
	ctx context.Context, connection *grpc.ClientConn, target resendTarget, headers []string,
) (*milvuspb.MutationResult, error) {
	client, columns := milvuspb.NewMilvusServiceClient(connection),
		makeResentColumns([]int64{w.index}, 1, target.hasTierField)
	ctx = metadata.AppendToOutgoingContext(ctx, headers...)
	if w.hasKey {
		// The add-on of Node has another key for a request that the SDK builds again.
		key := fmt.Sprint(w.index, w.sdk == "node" && target.hasTierField)
		ctx = metadata.AppendToOutgoingContext(ctx, "idempotency-key", key)
	}
	deletion := &milvuspb.DeleteRequest{CollectionName: target.name, PartitionName: target.partitionName}
	switch w.operation {
	case "insert":
		return client.Insert(ctx, &milvuspb.InsertRequest{
			CollectionName: target.name, PartitionName: target.partitionName, SchemaTimestamp: target.schemaTimestamp,
			NumRows: 1, FieldsData: columns[1:],
		})
	case "delete by key":
		deletion.Expr = fmt.Sprintf("id in [%d]", w.index)
		return client.Delete(ctx, deletion)
	case "delete by filter":
		deletion.Expr = fmt.Sprintf("cell == %d or tier == 'none'", w.index)
		return client.Delete(ctx, deletion)
	}
	return client.Upsert(ctx, &milvuspb.UpsertRequest{
		CollectionName: target.name, PartitionName: target.partitionName, SchemaTimestamp: target.schemaTimestamp,
		NumRows: 1, FieldsData: columns, PartialUpdate: w.operation != "upsert",
	})
}

// resendRun sends every resentWrite to one collection before and after a change of the catalog.
type resendRun struct {
	*testCluster
	client milvuspb.MilvusServiceClient
	// name is that of the collection at its creation, and names has those of the run's existing collections.
	name   string
	names  []string
	writes []resentWrite
}

func (r *resendRun) changeCatalog(path, name, members string) {
	r.requireRESTData(path, "", fmt.Sprintf(`{"collectionName":%q%s}`, name, members))
}

func (r *resendRun) createTarget(name, partitionName string) {
	r.changeCatalog("collections/create", name, `,"dimension":2,"autoID":true,"params":{"shardsNum":2}`)
	if partitionName != "" {
		r.changeCatalog("partitions/create", name, fmt.Sprintf(`,"partitionName":%q`, partitionName))
	}
	r.names = append(r.names, name)
	r.upsertCells(name, partitionName, 0)
}

func (r *resendRun) upsertCells(name, partitionName string, version float32) {
	var cells []int64
	for _, write := range r.writes {
		cells = append(cells, write.index)
	}
	result, err := r.client.Upsert(r.ctx, &milvuspb.UpsertRequest{
		CollectionName: name, PartitionName: partitionName,
		NumRows: uint32(len(cells)), FieldsData: makeResentColumns(cells, version, false),
	})
	require.NoError(r.t, err)
	require.NoError(r.t, getStatusError(result.GetStatus()))
}

func (r *resendRun) readSchemaTimestamp(name string) uint64 {
	description, err := r.client.DescribeCollection(r.ctx, &milvuspb.DescribeCollectionRequest{CollectionName: name})
	assert.NoError(r.t, err)
	return description.GetUpdateTimestamp()
}

func (r *resendRun) readRows() (rows []string) {
	const query = `{"collectionName":%q,"filter":"id >= 0","limit":1000,"outputFields":["vector"],` +
		`"consistencyLevel":"Strong"}`
	for _, name := range r.names {
		rows = append(rows, r.requireRESTData("entities/query", "", fmt.Sprintf(query, name)))
	}
	return rows
}

func (r *resendRun) applyChange(change string) {
	switch change {
	case "field", "masking field":
		fieldName := map[string]string{"field": "other", "masking field": "tier"}[change]
		r.changeCatalog("collections/fields/add", r.name,
			fmt.Sprintf(`,"schema":{"fieldName":%q,"dataType":"Int64","nullable":true}`, fieldName))
	case "partition drop":
		r.changeCatalog("partitions/drop", r.name, `,"partitionName":"summer"`)
	case "release":
		r.changeCatalog("collections/release", r.name, "")
	case "rename":
		r.names[0] = r.name + "_renamed"
		r.changeCatalog("collections/rename", r.name, fmt.Sprintf(`,"newCollectionName":%q`, r.names[0]))
	case "drop":
		r.names = nil
		r.changeCatalog("collections/drop", r.name, "")
	case "creation":
		r.createTarget(r.name, "")
	case "alias move":
		r.createTarget(r.name+"_next", "")
		r.changeCatalog("aliases/alter", r.name+"_next", fmt.Sprintf(`,"aliasName":"%s_live"`, r.name))
	}
}

// sendFirstAttempts applies each write. It returns the results that have reached a balancer.
func (r *resendRun) sendFirstAttempts(target resendTarget) (results []*milvuspb.MutationResult) {
	for _, write := range r.writes {
		sdk := sdkProfiles[write.sdk]
		options, expectedCode := []grpc.DialOption{grpc.WithUserAgent(sdk.userAgent)}, codes.OK
		if !write.isBehindBalancer {
			options, expectedCode = append(options, withLostResponse), codes.Unavailable
		}
		result, err := write.sendAttempt(r.ctx, r.dialProxy(0, options...), target, sdk.firstHeaders)
		require.Equal(r.t, expectedCode, status.Code(err), "%+v: %v", write, err)
		require.NoError(r.t, getStatusError(result.GetStatus()), "%+v", write)
		results = append(results, result)
	}
	return results
}

// sendResend retries after UNAVAILABLE, and builds the request again after a schema mismatch, as the SDKs do.
func (r *resendRun) sendResend(
	write resentWrite, target resendTarget, hasTierField bool,
) (*milvuspb.MutationResult, error) {
	sdk := sdkProfiles[write.sdk]
	connection, headers := r.dialProxy(0, grpc.WithUserAgent(sdk.userAgent)), sdk.resendHeaders
	for isRebuilt := false; ; {
		result, err := write.sendAttempt(r.ctx, connection, target, headers)
		//nolint:staticcheck // The SDKs read ErrorCode.
		if result.GetStatus().GetErrorCode() == commonpb.ErrorCode_SchemaMismatch && !isRebuilt {
			target.schemaTimestamp, target.hasTierField = r.readSchemaTimestamp(target.name), hasTierField
			isRebuilt, headers = true, append(slices.Clip(sdk.firstHeaders), "client-request-unixmsec", "3")
		} else if status.Code(err) != codes.Unavailable {
			return result, err
		}
	}
}

func (r *resendRun) checkResends(changes []string) {
	target := resendTarget{name: r.name}
	if slices.Contains(changes, "partition drop") {
		target.partitionName = "summer"
	}
	r.createTarget(r.name, target.partitionName)
	if slices.Contains(changes, "alias move") {
		target.name += "_live"
		r.changeCatalog("aliases/create", r.name, fmt.Sprintf(`,"aliasName":%q`, target.name))
	}
	target.schemaTimestamp = r.readSchemaTimestamp(target.name)
	firstResults := r.sendFirstAttempts(target)
	r.upsertCells(r.name, "", 2)
	for _, change := range changes {
		r.applyChange(change)
	}
	isReleased := slices.Contains(changes, "release")
	if isReleased {
		r.changeCatalog("collections/load", r.name, "")
	}
	expectedRows := r.readRows()
	if isReleased {
		r.applyChange("release")
	}

	isMoved := slices.ContainsFunc(changes, func(change string) bool {
		return change == "alias move" || change == "rename" || change == "drop"
	})
	var resends sync.WaitGroup
	for index, write := range r.writes {
		resends.Go(func() {
			result, err := r.sendResend(write, target, slices.Contains(changes, "masking field") && !isMoved)
			// Rows match that filter again.
			if write.hasKey && !isMoved && write.operation != "delete by filter" {
				assert.NoError(r.t, err, "%+v", write)
			}
			if err != nil {
				assert.ErrorContains(r.t, err, "outcome unknown", "%+v", write)
			} else if assert.NoError(r.t, getStatusError(result.GetStatus()), "%+v", write) && write.hasKey {
				first := firstResults[index]
				assert.Equal(
					r.t,
					first.GetIDs().GetIntId().GetData(),
					result.GetIDs().GetIntId().GetData(),
					"%+v",
					write,
				)
				assert.Equal(r.t, first.GetDeleteCnt(), result.GetDeleteCnt(), "%+v", write)
			}
		})
	}
	resends.Wait()
	if isReleased {
		r.changeCatalog("collections/load", r.name, "")
	}
	assert.Equal(r.t, expectedRows, r.readRows())
}

func TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation, config.LogCount = localcluster.LatestGeneration, 2
	c := startCluster(t, config)
	var runs sync.WaitGroup
	for index, changes := range [][]string{
		{"none"}, {"field"}, {"masking field"}, {"partition drop"}, {"release"}, {"rename"}, {"drop"},
		{"rename", "creation"}, {"alias move"}, {"masking field", "alias move"}, {"masking field", "rename"},
	} {
		runs.Go(func() {
			t.Run(fmt.Sprint(changes), func(t *testing.T) {
				cluster := *c
				cluster.t = t
				run := &resendRun{
					testCluster: &cluster, client: milvuspb.NewMilvusServiceClient(cluster.dialProxy(0)),
					name: fmt.Sprint("items", index), writes: listResentWrites(),
				}
				run.checkResends(changes)
			})
		})
	}
	runs.Wait()
}

func TestKeyedResendIsFoundUnderANameThatWasLostBeforeTheProxyStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	const upsert = `{"collectionName":%q,"data":[{"id":1,"vector":[1,2]}]}`
	for _, name := range []string{"renamed", "dropped"} {
		c.requireRESTData("collections/create", "", fmt.Sprintf(`{"collectionName":%q,"dimension":2}`, name))
		c.requireRESTData("entities/upsert", "a", fmt.Sprintf(upsert, name))
	}
	c.requireRESTData("collections/rename", "", `{"collectionName":"renamed","newCollectionName":"other"}`)
	c.requireRESTData("collections/drop", "", `{"collectionName":"dropped"}`)
	c.restartNodes(localcluster.RoleProxy)
	for _, name := range []string{"renamed", "dropped"} {
		c.requireFormerTargetError("entities/upsert", "a", fmt.Sprintf(upsert, name))
		require.Equal(t, 100, c.startRESTCall("entities/upsert", "b", fmt.Sprintf(upsert, name))().Code)
	}
}

func TestRepeatedDeleteByFilterReturnsItsCountAlsoAfterARelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	c.requireRESTData("collections/create", "", `{"collectionName":"items","dimension":2}`)
	c.requireRESTData("entities/insert", "",
		`{"collectionName":"items","data":[{"id":1,"vector":[1,2]},{"id":2,"vector":[1,2]}]}`)
	for _, action := range []string{"load", "load", "release"} {
		c.requireRESTData("collections/"+action, "", `{"collectionName":"items"}`)
		result := c.requireRESTData("entities/delete", "a", `{"collectionName":"items","filter":"id > 0"}`)
		require.JSONEq(t, `{"deleteCount":2}`, result)
	}
}
