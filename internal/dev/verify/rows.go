package verify

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

const (
	keyField, slotField, versionField, payloadField, vectorField = "id", "slot", "version", "payload", "vector"

	dimension = 16
	// driftVersionCount is the number of versions after which new vectors have other cluster centers.
	driftVersionCount = 8192
	// The versions that are multiples of duplicateVersionStride have one vector, so that searches have ties.
	duplicateVersionStride = 16
)

// errWrongContent marks a response that contradicts itself or the content of the written rows.
var errWrongContent = errors.New("wrong content")

// keyType selects how a collection's primary key follows from the slot.
type keyType int

const (
	int64Key keyType = iota
	stringKey
	autoKey
)

// table is the name and the schema of a collection.
type table struct {
	name    string
	keyType keyType
}

func getVector(version int64) []float32 {
	if version%duplicateVersionStride == 0 {
		version = 0
	}
	noise := rand.New(rand.NewPCG(uint64(version), 1))
	center := rand.New(rand.NewPCG(uint64(version/driftVersionCount), 2+noise.Uint64N(24)))
	vector := make([]float32, dimension)
	for i := range vector {
		vector[i] = float32(2*center.NormFloat64() + noise.NormFloat64())
	}
	return vector
}

func getPayload(version int64) string {
	return strings.Repeat(strconv.FormatInt(version, 36), int(version%7))
}

func formatStringKey(slot int64) string { return "key-" + strconv.FormatInt(slot, 10) }

func (t table) buildSchema() *schemapb.CollectionSchema {
	maxLength := []*commonpb.KeyValuePair{{Key: "max_length", Value: "128"}}
	key := &schemapb.FieldSchema{Name: keyField, DataType: schemapb.DataType_Int64, IsPrimaryKey: true, AutoID: t.keyType == autoKey}
	if t.keyType == stringKey {
		key.DataType, key.TypeParams = schemapb.DataType_VarChar, maxLength
	}
	return &schemapb.CollectionSchema{Name: t.name, Fields: []*schemapb.FieldSchema{
		key,
		{Name: slotField, DataType: schemapb.DataType_Int64},
		{Name: versionField, DataType: schemapb.DataType_Int64},
		{Name: payloadField, DataType: schemapb.DataType_VarChar, TypeParams: maxLength},
		{Name: vectorField, DataType: schemapb.DataType_FloatVector, TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: strconv.Itoa(dimension)}}},
	}}
}

func newStringColumn(name string, values []string) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: schemapb.DataType_VarChar, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: values}}},
	}}
}

func (t table) encodeRows(rows []history.Row) []*schemapb.FieldData {
	var slots, versions []int64
	var stringKeys, payloads []string
	var vectors []float32
	for _, row := range rows {
		slots, versions = append(slots, row.Slot), append(versions, row.Version)
		stringKeys, payloads = append(stringKeys, formatStringKey(row.Slot)), append(payloads, getPayload(row.Version))
		vectors = append(vectors, getVector(row.Version)...)
	}
	columns := []*schemapb.FieldData{
		milvusrequest.NewInt64Column(slotField, slots), milvusrequest.NewInt64Column(versionField, versions), newStringColumn(payloadField, payloads),
		{FieldName: vectorField, Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
			Dim: dimension, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: vectors}},
		}}},
	}
	switch t.keyType {
	case int64Key:
		return append(columns, milvusrequest.NewInt64Column(keyField, slots))
	case stringKey:
		return append(columns, newStringColumn(keyField, stringKeys))
	}
	return columns
}

func findColumn(columns []*schemapb.FieldData, name string) *schemapb.FieldData {
	for _, column := range columns {
		if column.GetFieldName() == name {
			return column
		}
	}
	return nil
}

func getInt64Values(columns []*schemapb.FieldData, name string) []int64 {
	return findColumn(columns, name).GetScalars().GetLongData().GetData()
}

func getStringValues(columns []*schemapb.FieldData, name string) []string {
	return findColumn(columns, name).GetScalars().GetStringData().GetData()
}

// decodeRows returns errWrongContent unless each row's fields are those of its slot and version.
func (t table) decodeRows(int64Keys []int64, stringKeys []string, columns []*schemapb.FieldData) ([]history.Row, error) {
	slots, versions, payloads := getInt64Values(columns, slotField), getInt64Values(columns, versionField), getStringValues(columns, payloadField)
	vectors := findColumn(columns, vectorField).GetVectors().GetFloatVector().GetData()
	rowCount := len(int64Keys)
	if t.keyType == stringKey {
		rowCount = len(stringKeys)
	}
	if len(slots) != rowCount || len(versions) != rowCount || len(payloads) != rowCount || len(vectors) != rowCount*dimension {
		return nil, fmt.Errorf("%w: %d keys, %d slots, %d versions, %d payloads and %d vector components",
			errWrongContent, rowCount, len(slots), len(versions), len(payloads), len(vectors))
	}
	rows := make([]history.Row, rowCount)
	for i := range rows {
		rows[i] = history.Row{Slot: slots[i], Version: versions[i]}
		switch {
		case t.keyType == int64Key && int64Keys[i] != slots[i], t.keyType == stringKey && stringKeys[i] != formatStringKey(slots[i]):
			return nil, fmt.Errorf("%w: slot %d has the key of another slot", errWrongContent, slots[i])
		case versions[i] <= 0 || payloads[i] != getPayload(versions[i]) || !slices.Equal(vectors[i*dimension:][:dimension], getVector(versions[i])):
			return nil, fmt.Errorf("%w: the payload or vector of slot %d is not that of its version %d", errWrongContent, slots[i], versions[i])
		case t.keyType == autoKey:
			rows[i].AutoID = int64Keys[i]
		}
	}
	return rows, nil
}

// checkScores requires the exact squared distances of the rows, in ascending order.
func checkScores(query []float32, rows []history.Row, scores []float32) error {
	if len(scores) != len(rows) || !slices.IsSorted(scores) {
		return fmt.Errorf("%w: %d rows have %d scores, with sorted=%t", errWrongContent, len(rows), len(scores), slices.IsSorted(scores))
	}
	for i, row := range rows {
		var expected float32
		for j, component := range getVector(row.Version) {
			expected += (component - query[j]) * (component - query[j])
		}
		if tolerance := 1e-3 + 1e-4*expected; !(scores[i] >= expected-tolerance && scores[i] <= expected+tolerance) {
			return fmt.Errorf("%w: slot %d has the score %g, expected %g", errWrongContent, row.Slot, scores[i], expected)
		}
	}
	return nil
}

// formatKeyFilter selects rows by primary key. The rows of an autoKey table need their AutoID.
func (t table) formatKeyFilter(rows []history.Row) string {
	keys := make([]string, len(rows))
	for i, row := range rows {
		switch t.keyType {
		case int64Key:
			keys[i] = strconv.FormatInt(row.Slot, 10)
		case stringKey:
			keys[i] = strconv.Quote(formatStringKey(row.Slot))
		case autoKey:
			keys[i] = strconv.FormatInt(row.AutoID, 10)
		}
	}
	return keyField + " in [" + strings.Join(keys, ",") + "]"
}

func listSlots(firstSlot, endSlot int64) (rows []history.Row) {
	for slot := firstSlot; slot < endSlot; slot++ {
		rows = append(rows, history.Row{Slot: slot})
	}
	return rows
}

func formatRangeFilter(firstSlot, endSlot int64) string {
	return fmt.Sprintf("%s >= %d and %s < %d", slotField, firstSlot, slotField, endSlot)
}
