package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// The points at which a call waits while another client moves rows, changes the catalog, and moves more rows.
const (
	pointToken    = "before one log's token"
	pointRead     = "in its read"
	pointAppend   = "before one log's append"
	pointResend   = "between a lost response and the resend"
	pointFlush    = "in its flush"
	orderKeyCount = 48
	// firstOrderKey has the bytes orderKeyMarker, by which the relay recognizes rows.
	firstOrderKey  = 0x1A2B3C4D5E00
	orderKeyMarker = "\x5E\x4D\x3C\x2B\x1A"
	// maxHoldDuration ends a delay for which the other client's calls wait. The model accepts either order.
	maxHoldDuration = time.Second
)

type orderCase struct{ call, point, change string }

func listOrderCases() (cases []orderCase) {
	blind, reading := []string{pointToken, pointAppend, pointResend}, []string{pointRead, pointAppend, pointResend}
	for _, call := range []struct {
		name   string
		points []string
	}{
		{callInsert, blind}, {callUpsertInPartition, blind}, {callDeleteByKeys, blind},
		{callPartialUpsert, reading}, {callPartialMove, reading}, {callDeleteByFilter, reading},
		{callDeleteInPartition, append(blind, pointRead)}, {callSnapshot, []string{pointFlush}},
		{callExport, []string{pointToken}},
	} {
		for _, point := range call.points {
			for _, change := range []string{
				changeDropSource, changeDropTarget, changeCreatePartition, changeMaskingField, changeOtherField,
				changeTTL, changeAlias, changeRelease,
			} {
				cases = append(cases, orderCase{call.name, point, change})
			}
		}
	}
	return cases
}

// orderCluster has a second proxy, whose connections to other nodes pass through relay.
type orderCluster struct {
	*testCluster
	relay  *delayRelay
	random *rand.Rand
	// caseCount counts the cases that have run, and heldCount those whose call has waited at its point.
	caseCount, heldCount int
}

func startOrderCluster(t *testing.T, binaries map[uint32]string, seed uint64) *orderCluster {
	config := localcluster.Config{
		Generation: localcluster.LatestGeneration,
		ProxyCount: 1,
		LogCount:   2,
		Binaries:   binaries,
	}
	c := &orderCluster{
		testCluster: startCluster(t, config),
		relay:       startDelayRelay(t),
		random:      rand.New(rand.NewPCG(seed, 1)),
	}
	require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) {
		config.Binaries = nil
		config.ServerFlags = map[string][]string{
			localcluster.RoleProxy: {"--dial-proxy=" + c.relay.listener.Addr().String()},
		}
	}))
	_, err := c.AddNode(c.ctx, localcluster.RoleProxy, localcluster.NodeOptions{})
	require.NoError(t, err)
	require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) { config.ServerFlags = nil }))
	return c
}

// listAddresses returns the internal addresses of the nodes of role. It omits stream nodes without a log.
func (c *orderCluster) listAddresses(role string) (addresses []string) {
	cluster, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for _, node := range c.readState().Nodes {
		ownsLog := slices.ContainsFunc(cluster.GetNodes(), func(other *seguepb.NodeStatus) bool {
			return other.GetRegistration().GetId() == node.ID && len(other.GetLogs()) > 0
		})
		if node.Role == role && (ownsLog || role != localcluster.RoleStream) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// orderRun is one orderCase, in a collection of its own. The delayed call uses alias.
type orderRun struct {
	*orderCluster
	orderCase
	name, alias, sourcePartition string
	// steps has the other client's calls, by the index of the key.
	steps [orderKeyCount][]modelStep
}

func (r *orderRun) postCatalogCall(path, members string) {
	r.requireRESTData(path, "", fmt.Sprintf(`{"collectionName":%q%s}`, r.name, members))
}

func (r *orderRun) putRows(version int, partition string, indexes []int) {
	var rows []string
	for _, index := range indexes {
		rows = append(rows, fmt.Sprintf(`{"id":%d,"vector":[1,2],"version":%d,"note":%[2]d,"tier":%[2]d}`,
			firstOrderKey+index, version))
		r.steps[index] = append(r.steps[index], func(state *modelState) bool {
			state.putRow(version, partition)
			return true
		})
	}
	r.postCatalogCall(
		"entities/upsert",
		fmt.Sprintf(`,"partitionName":%q,"data":[%s]`, partition, strings.Join(rows, ",")),
	)
}

func (r *orderRun) decodeRows(text string) (rows [orderKeyCount]modelRow) {
	var decoded []struct {
		ID json.Number
		modelRow
	}
	require.NoError(r.t, json.Unmarshal([]byte(text), &decoded))
	for _, row := range decoded {
		key, err := row.ID.Int64()
		require.NoError(r.t, err)
		require.Zero(r.t, rows[key-firstOrderKey], "key %d occurs twice", key)
		rows[key-firstOrderKey] = row.modelRow
	}
	return rows
}

func (r *orderRun) readRows(name string) [orderKeyCount]modelRow {
	return r.decodeRows(r.requireRESTData("entities/query", "", fmt.Sprintf(`{"collectionName":%q,"filter":"id > 0",`+
		`"limit":1000,"outputFields":["version","note","tier"],"consistencyLevel":"Strong"}`, name)))
}

func (r *orderRun) recordRead() [orderKeyCount]modelRow {
	rows := r.readRows(r.name)
	for index, row := range rows {
		r.steps[index] = append(r.steps[index], func(state *modelState) bool { return state.row == row })
	}
	return rows
}

func (r *orderRun) createCollection() {
	r.postCatalogCall("collections/create", `,"dimension":2,"params":{"shardsNum":4}`)
	r.postCatalogCall("aliases/create", fmt.Sprintf(`,"aliasName":%q`, r.alias))
	r.sourcePartition = defaultPartition
	if r.change == changeDropSource {
		r.sourcePartition = "spring"
		r.postCatalogCall("partitions/create", `,"partitionName":"spring"`)
	}
	if r.change == changeDropTarget || r.call == callUpsertInPartition || r.call == callPartialMove {
		r.postCatalogCall("partitions/create", fmt.Sprintf(`,"partitionName":%q`, targetPartition))
	}
	r.putRows(1, r.sourcePartition, r.random.Perm(orderKeyCount))
}

// runOtherClient returns the rows that it has read. Each of its writes has a third of the keys.
func (r *orderRun) runOtherClient() (reads [][orderKeyCount]modelRow) {
	indexes, laterPartition := r.random.Perm(orderKeyCount), defaultPartition
	r.putRows(2, defaultPartition, indexes[:orderKeyCount/3])
	switch r.change {
	case changeDropSource, changeDropTarget:
		partition := map[string]string{changeDropSource: r.sourcePartition, changeDropTarget: targetPartition}[r.change]
		r.postCatalogCall("partitions/drop", fmt.Sprintf(`,"partitionName":%q`, partition))
	case changeCreatePartition:
		laterPartition = "autumn"
		r.postCatalogCall("partitions/create", `,"partitionName":"autumn"`)
	case changeMaskingField, changeOtherField:
		r.postCatalogCall(
			"collections/fields/add",
			fmt.Sprintf(`,"schema":{"fieldName":%q,"dataType":"Int64","nullable":true}`,
				map[string]string{changeMaskingField: "tier", changeOtherField: "other"}[r.change]),
		)
	case changeTTL:
		r.postCatalogCall("collections/alter_properties", `,"properties":{"collection.ttl.seconds":86400}`)
	case changeAlias:
		r.requireRESTData("collections/create", "", fmt.Sprintf(`{"collectionName":"%s_next","dimension":2}`, r.name))
		r.requireRESTData(
			"aliases/alter",
			"",
			fmt.Sprintf(`{"collectionName":"%s_next","aliasName":%q}`, r.name, r.alias),
		)
	case changeRelease:
		r.postCatalogCall("collections/release", "")
		r.postCatalogCall("collections/load", "")
	}
	for index := range r.steps {
		r.steps[index] = append(r.steps[index], func(state *modelState) bool {
			state.applyChange(r.change)
			return true
		})
	}
	reads = append(reads, r.recordRead())
	r.putRows(3, laterPartition, indexes[orderKeyCount/3:2*orderKeyCount/3])
	return append(reads, r.recordRead())
}

func (r *orderRun) sendWrite(ctx context.Context, connection *grpc.ClientConn) (*milvuspb.MutationResult, error) {
	keys, objects, vectors := make([]int64, orderKeyCount), &schemapb.JSONArray{}, &schemapb.FloatArray{}
	isPartial := r.call == callPartialUpsert || r.call == callPartialMove
	for index := range keys {
		object := fmt.Sprintf(`{"version":%d,"tier":%[1]d,"note":%[1]d}`, delayedVersion)
		if isPartial {
			object = fmt.Sprintf(`{"version":%d,"tier":%[1]d}`, delayedVersion)
		}
		keys[index], objects.Data = int64(firstOrderKey+index), append(objects.Data, []byte(object))
		vectors.Data = append(vectors.Data, 1, 2)
	}
	columns := []*schemapb.FieldData{
		makeInt64Field("id", keys),
		{IsDynamic: true, Field: &schemapb.FieldData_Scalars{Scalars: &schemapb.ScalarField{
			Data: &schemapb.ScalarField_JsonData{JsonData: objects},
		}}},
	}
	if !isPartial {
		columns = append(columns, &schemapb.FieldData{FieldName: "vector", Field: &schemapb.FieldData_Vectors{
			Vectors: &schemapb.VectorField{Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: vectors}},
		}})
	}
	client := milvuspb.NewMilvusServiceClient(connection)
	upsert := &milvuspb.UpsertRequest{
		CollectionName: r.alias,
		NumRows:        orderKeyCount,
		FieldsData:     columns,
		PartialUpdate:  isPartial,
	}
	deletion := &milvuspb.DeleteRequest{
		CollectionName: r.alias,
		Expr:           "id in " + strings.ReplaceAll(fmt.Sprint(keys), " ", ","),
	}
	switch r.call {
	case callInsert:
		return client.Insert(
			ctx,
			&milvuspb.InsertRequest{CollectionName: r.alias, NumRows: orderKeyCount, FieldsData: columns},
		)
	case callUpsertInPartition, callPartialMove:
		upsert.PartitionName = targetPartition
		return client.Upsert(ctx, upsert)
	case callPartialUpsert:
		return client.Upsert(ctx, upsert)
	case callDeleteInPartition:
		deletion.PartitionName = r.sourcePartition
	case callDeleteByFilter:
		deletion.Expr = "tier == 1"
	}
	return client.Delete(ctx, deletion)
}

// orderResult has the last answer to a write, or the rows of a snapshot or an export.
type orderResult struct {
	mayApply, mayBeAbsent bool
	rows                  *[orderKeyCount]modelRow
	err                   error
}

// runWrite repeats a call after UNAVAILABLE, as pymilvus does.
func (r *orderRun) runWrite(connection *grpc.ClientConn) orderResult {
	for {
		ctx := metadata.AppendToOutgoingContext(r.ctx, "client-request-unixmsec", fmt.Sprint(time.Now().UnixMilli()))
		response, err := r.sendWrite(ctx, connection)
		switch refusal := getStatusError(response.GetStatus()); {
		case status.Code(err) == codes.Unavailable:
		case err != nil:
			assert.ErrorContains(r.t, err, "outcome unknown")
			return orderResult{mayApply: true, mayBeAbsent: true, err: err}
		default:
			return orderResult{mayApply: refusal == nil, mayBeAbsent: refusal != nil, err: refusal}
		}
	}
}

func (r *orderRun) runExport() orderResult {
	path := filepath.Join(r.t.TempDir(), "rows.jsonl")
	arguments := []string{"export", path, "--collection", r.name, "--endpoint", r.readState().Proxies[1]}
	if output, err := r.trySeguectl(arguments...); err != nil {
		// The file has one schema, and a released collection cannot be read.
		assert.Contains(r.t, []string{changeMaskingField, changeOtherField, changeRelease}, r.change, output)
		return orderResult{mayBeAbsent: true, err: err}
	}
	text, err := os.ReadFile(path)
	assert.NoError(r.t, err)
	return orderResult{
		rows: new(r.decodeRows("[" + strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", ",") + "]")),
	}
}

func (r *orderRun) setDelay() *relayDelay {
	owners, queryNodes := r.listAddresses(localcluster.RoleStream), r.listAddresses(localcluster.RoleQuery)
	owner := owners[r.random.IntN(len(owners))]
	return r.relay.setDelay(func(address string, isResponse bool, data []byte) bool {
		hasRows := bytes.Contains(data, []byte(orderKeyMarker))
		switch {
		case r.call == callExport:
			return !isResponse && slices.Contains(queryNodes, address)
		case r.point == pointRead:
			return isResponse && hasRows && slices.Contains(queryNodes, address)
		}
		return !isResponse && address == owner && (r.point == pointToken || r.point == pointAppend && hasRows)
	})
}

// startCall returns when the call waits at its point, or has ended. release lets it continue.
func (r *orderRun) startCall() (results chan orderResult, release func()) {
	results = make(chan orderResult, 1)
	userAgent := grpc.WithUserAgent(sdkProfiles["python"].userAgent)
	connection := r.dialProxy(1, userAgent)
	// The second proxy learns the collection and its routes.
	_, err := milvuspb.NewMilvusServiceClient(connection).Query(r.ctx,
		&milvuspb.QueryRequest{CollectionName: r.alias, Expr: "id == 0"})
	require.NoError(r.t, err)
	switch r.point {
	case pointResend:
		_, err := r.sendWrite(r.ctx, r.dialProxy(1, userAgent, withLostResponse))
		require.Equal(r.t, codes.Unavailable, status.Code(err))
		r.heldCount++
		return results, sync.OnceFunc(func() { results <- r.runWrite(connection) })
	case pointFlush:
		assert.NoError(r.t, r.SetStoreConditions(r.ctx, emulator.Conditions{RefusedUploadKeyPart: "/data/"}))
		go func() { results <- orderResult{err: r.admin.CreateSnapshot(r.ctx, r.name, r.name)} }()
		time.Sleep(maxHoldDuration / 2)
		r.heldCount++
		return results, sync.OnceFunc(
			func() { assert.NoError(r.t, r.SetStoreConditions(r.ctx, emulator.Conditions{})) },
		)
	}
	delay, ended := r.setDelay(), make(chan struct{})
	go func() {
		defer close(ended)
		if r.call == callExport {
			results <- r.runExport()
		} else {
			results <- r.runWrite(connection)
		}
	}()
	select {
	case <-delay.started:
		r.heldCount++
		// The parts of the other logs arrive meanwhile.
		time.Sleep(maxHoldDuration / 20)
	case <-ended:
	}
	return results, delay.release
}

func (c *orderCluster) checkCase(test orderCase) {
	c.caseCount++
	r := &orderRun{
		orderCluster: c,
		orderCase:    test,
		name:         fmt.Sprint("rows", c.caseCount),
		alias:        fmt.Sprint("live", c.caseCount),
	}
	r.createCollection()
	results, release := r.startCall()
	defer release()
	if r.point != pointResend {
		defer time.AfterFunc(maxHoldDuration, release).Stop()
	}
	reads := r.runOtherClient()
	release()
	result := <-results
	reads = append(reads, r.recordRead())
	if r.call == callSnapshot {
		require.NoError(c.t, result.err, "%+v", test)
		require.NoError(c.t, c.admin.RestoreSnapshot(c.ctx, r.name, r.name+"_restored"))
		r.requireRESTData("collections/load", "", fmt.Sprintf(`{"collectionName":"%s_restored"}`, r.name))
		result.rows = new(r.readRows(r.name + "_restored"))
	}
	for index, steps := range r.steps {
		state := modelState{sourcePartition: r.sourcePartition}
		steps[0](&state)
		delayed := func(state *modelState) bool { return state.applyWrite(r.call) }
		if result.rows != nil {
			// A masked key is in no field, whichever schema the rows have.
			delayed = func(state *modelState) bool {
				return state.row.Version == result.rows[index].Version && state.row.Note == result.rows[index].Note
			}
		}
		isExplained := result.mayBeAbsent && explainsSteps(state, steps[1:]) ||
			(result.mayApply || result.rows != nil) && hasPositionFor(state, steps[1:], delayed)
		if !assert.True(
			c.t,
			isExplained,
			"%+v: no order explains key %d; the reads had %v, %v and %v; the call ended with %v",
			test,
			index,
			reads[0][index],
			reads[1][index],
			reads[2][index],
			result.err,
		) {
			break
		}
	}
	r.requireRESTData("aliases/drop", "", fmt.Sprintf(`{"aliasName":%q}`, r.alias))
	r.postCatalogCall("collections/drop", "")
}

func TestEachCallHasOneOrderWithEachCatalogChange(t *testing.T) {
	t.Parallel()
	const clusterCount = 6
	for seed := range clusterCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startOrderCluster(t, nil, uint64(seed))
			require.Eventually(t, func() bool { return len(c.listAddresses(localcluster.RoleStream)) == 2 },
				time.Minute, 100*time.Millisecond, "each log has an owner of its own")
			for index, test := range listOrderCases() {
				if index%clusterCount == seed {
					c.checkCase(test)
				}
			}
			assert.Greater(t, c.heldCount, c.caseCount*3/4, "too few calls have waited at their point")
			t.Logf("%d of %d calls have waited at their point", c.heldCount, c.caseCount)
		})
	}
}

// The second proxy is of this checkout throughout. Snapshots are omitted, since a previous leader loses their rows.
func TestEachWriteHasOneOrderInARestartFromAPreviousReleaseAndBack(t *testing.T) {
	directory := getPreviousDirectory(t)
	if !hasGeneration3(directory) {
		t.Skip("that release lacks these changes of the catalog")
	}
	t.Parallel()
	previous := map[uint32]string{
		localcluster.LatestGeneration: getServerPath(directory, localcluster.LatestGeneration),
	}
	c := startOrderCluster(t, previous, 1)
	cases := slices.DeleteFunc(listOrderCases(), func(test orderCase) bool { return test.call == callSnapshot })
	c.random.Shuffle(len(cases), func(left, right int) { cases[left], cases[right] = cases[right], cases[left] })
	for _, binaries := range []map[uint32]string{nil, previous} {
		require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) { config.Binaries = binaries }))
		for _, node := range c.readState().Nodes {
			if node.Role == localcluster.RoleProxy {
				continue
			}
			require.NoError(t, c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}))
			c.checkCase(cases[c.caseCount])
			c.checkCase(cases[c.caseCount])
		}
	}
}
