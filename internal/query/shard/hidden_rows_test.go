package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// damagedRow is also the key of that row. Its serial is 1 higher.
const damagedRow = 5001

const labelColumnIndex = 2

// damageFixture has one segment without scalar indexes, in which the blocks of damagedRow hold no row below 1000.
type damageFixture struct {
	*testCluster
	replica *shard.Replica
	view    *shard.View
}

func newDamageFixture(t *testing.T, version format.Version) damageFixture {
	return loadDamageFixture(t, newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64), version)
}

func newIndexedDamageFixture(t *testing.T, version format.Version) damageFixture {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(2000)
	return loadDamageFixture(t, c, version)
}

func loadDamageFixture(t *testing.T, c *testCluster, version format.Version) damageFixture {
	c.version = version
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 6000)})
	c.flushLog(c.getEndSequence())
	replica := c.loadWithoutUpdates()
	view := acquireView(t, replica)
	view.Parts[0].Table.Indexes.Retain(nil)
	return damageFixture{c, replica, view}
}

// damageValue changes the most significant byte of a number, or the last one of a string.
func (f damageFixture) damageValue(t *testing.T, columnIndex int) {
	value := f.view.Parts[0].GetValue(columnIndex, damagedRow)
	flipMappedBit(t, &value[len(value)-1])
	value[len(value)-1] ^= 0x70
}

func (f damageFixture) indexSerials(t *testing.T) {
	checkpoint := preempt.NewCheckpoint(t.Context())
	f.view.Parts[0].Table.BuildIndex(filter.GetFieldTarget(f.schema, serialFieldID), &checkpoint)
}

func (f damageFixture) executeRequest(t *testing.T, text string, request *seguepb.ReadRequest) *seguepb.ReadResponse {
	var err error
	request.Filter, err = filter.Parse(f.schema, text, nil)
	require.NoError(t, err)
	return executor.Execute(t.Context(), []*shard.View{f.view}, request)
}

func makeDamagedRowSearch(isExact bool) *seguepb.ReadRequest {
	return &seguepb.ReadRequest{Limit: 1, Search: &seguepb.Search{
		FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Exact: isExact,
		Vectors: column.Cast[byte](makeVector(damagedRow + 1)), MaxDistance: new(float32(1e-9)),
	}}
}

func TestReadFailsIfDamageHidesARow(t *testing.T) {
	const keyColumn, serialColumn, labelColumn = 0, 1, 2
	keyFilter := "id == " + newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64).formatKey(damagedRow)
	for name, test := range map[string]struct {
		columnIndex int
		text        string
		request     *seguepb.ReadRequest
		hasIndex    bool
	}{
		"get":              {keyColumn, keyFilter, &seguepb.ReadRequest{Limit: 1}, false},
		"filtered get":     {serialColumn, keyFilter + " and serial == 5002", &seguepb.ReadRequest{Limit: 1}, false},
		"integer count":    {serialColumn, "serial < 9000", &seguepb.ReadRequest{Count: true}, false},
		"string count":     {labelColumn, "label == 'label2'", &seguepb.ReadRequest{Count: true}, false},
		"indexed count":    {serialColumn, "serial == 5002", &seguepb.ReadRequest{Count: true}, true},
		"query":            {serialColumn, "serial == 5002", &seguepb.ReadRequest{Limit: 1}, false},
		"order of a query": {keyColumn, "serial in [1, 5002]", &seguepb.ReadRequest{Limit: 1}, false},
		"search":           {vectorColumnIndex, "", makeDamagedRowSearch(true), false},
		"filtered search":  {vectorColumnIndex, "serial in [1, 5002, 6000]", makeDamagedRowSearch(true), false},
		"search filter":    {serialColumn, "serial == 5002", makeDamagedRowSearch(true), false},
	} {
		for _, version := range []format.Version{1, 2} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				f := newDamageFixture(t, version)
				if test.hasIndex {
					f.indexSerials(t)
				}
				f.damageValue(t, test.columnIndex)
				response := f.executeRequest(t, test.text, test.request)
				require.Contains(t, response.GetErrorMessage(), filecache.ErrDamaged.Error(), "response: %v", response)
			})
		}
	}
}

func TestWriteFailsItsReplicaIfDamageHidesTheKey(t *testing.T) {
	for _, operation := range []record.Operation{record.Delete, record.Upsert} {
		f := newDamageFixture(t, 2)
		f.damageValue(t, 0)
		f.writeChunk(testWrite{operation, []int{damagedRow}})
		require.ErrorIs(t, f.replica.Apply(f.chunks[len(f.chunks)-1]), filecache.ErrDamaged)
	}
}

func TestLoadFailsIfDamageHidesAKeyFromATombstone(t *testing.T) {
	f := newDamageFixture(t, 2)
	f.damageValue(t, 0)
	f.writeChunk(testWrite{record.Delete, []int{damagedRow}})
	flushed := f.flushLog(f.getEndSequence())
	require.ErrorIs(t, f.replica.LoadManifest(t.Context(), flushed.collection, flushed.manifest), filecache.ErrDamaged)
}

func TestScalarIndexOfDamagedValuesFailsItsReplica(t *testing.T) {
	f := newDamageFixture(t, 2)
	f.damageValue(t, 1)
	f.indexSerials(t)
	require.ErrorIs(t, f.view.GetFiles().GetDamage(), filecache.ErrDamaged)
}

// damageCodes changes one bit in each block of the index's codes.
func (f damageFixture) damageCodes(t *testing.T) {
	codes := f.view.Parts[0].Vectors[vectorColumnIndex].Index.GetLayout().Codes
	for offset := 0; offset < len(codes); offset += filecache.BlockBytes {
		flipMappedBit(t, &codes[offset])
	}
}

func TestApproximateSearchFailsIfDamageHidesARow(t *testing.T) {
	// No merged index has the label, so a search that filters on it reads the segment's own index.
	for name, test := range map[string]struct {
		text   string
		damage func(damageFixture, *testing.T)
	}{
		"vector": {"", func(f damageFixture, t *testing.T) { f.damageValue(t, vectorColumnIndex) }},
		"filter": {"label < 'label9'", func(f damageFixture, t *testing.T) { f.damageValue(t, labelColumnIndex) }},
		"codes":  {"label < 'label9'", damageFixture.damageCodes},
	} {
		for _, version := range []format.Version{1, 2} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				f := newIndexedDamageFixture(t, version)
				request := makeDamagedRowSearch(false)
				request.Search.ProbeCount, request.Search.IsProbeCountFixed = 1, true
				require.Len(t, f.executeRequest(t, test.text, request).GetDistances(), 1)
				require.Positive(t, f.replica.GetSearchStatistics().ScannedCodes)
				test.damage(f, t)
				response := f.executeRequest(t, test.text, request)
				require.Contains(t, response.GetErrorMessage(), filecache.ErrDamaged.Error())
			})
		}
	}
}

func TestSearchFailsIfADamagedKeyLosesATie(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.lastSerial = firstDuplicateSerial
	f := loadDamageFixture(t, c, 2)
	f.damageValue(t, 0)
	request := &seguepb.ReadRequest{Limit: 1, Search: &seguepb.Search{
		FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](makeVector(0)),
	}}
	require.Contains(t, f.executeRequest(t, "", request).GetErrorMessage(), filecache.ErrDamaged.Error())
}

func TestMergeOfDamagedCodesFailsItsReplica(t *testing.T) {
	f := newIndexedDamageFixture(t, 2)
	f.damageCodes(t)
	// The merged index of the first load then has enough dead rows for a rebuild.
	f.writeChunk(testWrite{record.Delete, makeKeyRange(0, 2000)})
	require.NoError(t, f.replica.Apply(f.chunks[len(f.chunks)-1]))
	require.ErrorIs(t, f.indexes[f.replica].Update(t.Context(), f.replica), filecache.ErrDamaged)
}

func TestCopyOfADamagedColumnFailsItsReplica(t *testing.T) {
	f := newIndexedDamageFixture(t, 2)
	f.damageValue(t, labelColumnIndex)
	nodeindex.GetBinding(f.view).RecordUse(nil, filter.GetColumnSet(labelColumnIndex))
	require.ErrorIs(t, f.indexes[f.replica].Update(t.Context(), f.replica), filecache.ErrDamaged)
}
