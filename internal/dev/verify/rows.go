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
	largePayloadBytes      = 60_000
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
	// hasLargeRows selects payloads of about largePayloadBytes.
	hasLargeRows bool
	// hasFeatures adds the fields of features.go, which need generation 3.
	hasFeatures bool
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

func (t table) getPayload(version int64) string {
	text := strconv.FormatInt(version, 36)
	if t.hasLargeRows {
		return strings.Repeat(text, largePayloadBytes/len(text))
	}
	return strings.Repeat(text, int(version%7))
}

func formatStringKey(slot int64) string { return "key-" + strconv.FormatInt(slot, 10) }

func (t table) buildSchema() *schemapb.CollectionSchema {
	maxLength := []*commonpb.KeyValuePair{{Key: "max_length", Value: "128"}}
	if t.hasLargeRows {
		maxLength[0].Value = strconv.Itoa(largePayloadBytes)
	}
	key := &schemapb.FieldSchema{
		Name:         keyField,
		DataType:     schemapb.DataType_Int64,
		IsPrimaryKey: true,
		AutoID:       t.keyType == autoKey,
	}
	if t.keyType == stringKey {
		key.DataType, key.TypeParams = schemapb.DataType_VarChar, maxLength
	}
	collection := &schemapb.CollectionSchema{Name: t.name, Fields: []*schemapb.FieldSchema{
		key,
		{Name: slotField, DataType: schemapb.DataType_Int64},
		{Name: versionField, DataType: schemapb.DataType_Int64},
		{Name: payloadField, DataType: schemapb.DataType_VarChar, TypeParams: maxLength},
		{
			Name:       vectorField,
			DataType:   schemapb.DataType_FloatVector,
			TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: strconv.Itoa(dimension)}},
		},
	}}
	if t.hasFeatures {
		addFeatureFields(collection)
	}
	return collection
}

func (t table) encodeRows(rows []history.Row) []*schemapb.FieldData {
	var slots, versions []int64
	var stringKeys, payloads []string
	var vectors []float32
	for _, row := range rows {
		slots, versions = append(slots, row.Slot), append(versions, row.Version)
		stringKeys, payloads = append(
			stringKeys,
			formatStringKey(row.Slot),
		), append(
			payloads,
			t.getPayload(row.Version),
		)
		vectors = append(vectors, getVector(row.Version)...)
	}
	columns := []*schemapb.FieldData{
		milvusrequest.NewInt64Column(
			slotField,
			slots,
		),
		milvusrequest.NewInt64Column(versionField, versions),
		milvusrequest.NewStringColumn(payloadField, payloads),
		{
			FieldName: vectorField,
			Type:      schemapb.DataType_FloatVector,
			Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
				Dim:  dimension,
				Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: vectors}},
			}},
		},
	}
	if t.hasFeatures {
		columns = append(columns, encodeFeatureColumns(rows)...)
	}
	switch t.keyType {
	case int64Key:
		return append(columns, milvusrequest.NewInt64Column(keyField, slots))
	case stringKey:
		return append(columns, milvusrequest.NewStringColumn(keyField, stringKeys))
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

// rowContent is a returned row. It has the key of its table's type.
type rowContent struct {
	int64Key      int64
	stringKey     string
	slot, version int64
	payload       string
	vector        []float32
}

// checkContent returns errWrongContent unless the fields are those of their slot and version.
func (t table) checkContent(content rowContent) (history.Row, error) {
	row := history.Row{Slot: content.slot, Version: content.version}
	hasWrongKey := t.keyType == int64Key && content.int64Key != row.Slot ||
		t.keyType == stringKey && content.stringKey != formatStringKey(row.Slot)
	switch {
	case hasWrongKey:
		return row, fmt.Errorf("%w: slot %d has the key of another slot", errWrongContent, row.Slot)
	case row.Version <= 0 || content.payload != t.getPayload(row.Version) ||
		!slices.Equal(content.vector, getVector(row.Version)):
		return row, fmt.Errorf("%w: the payload or vector of slot %d is not that of its version %d",
			errWrongContent, row.Slot, row.Version)
	case t.keyType == autoKey:
		row.AutoID = content.int64Key
	}
	return row, nil
}

// decodeRows checks and returns the rows of a gRPC response.
func (t table) decodeRows(
	int64Keys []int64, stringKeys []string, columns []*schemapb.FieldData,
) (rows []history.Row, err error) {
	slots, versions := getInt64Values(columns, slotField), getInt64Values(columns, versionField)
	payloads := getStringValues(columns, payloadField)
	vectors := findColumn(columns, vectorField).GetVectors().GetFloatVector().GetData()
	rowCount := len(int64Keys)
	if t.keyType == stringKey {
		rowCount = len(stringKeys)
	}
	hasAllScalars := len(slots) == rowCount && len(versions) == rowCount && len(payloads) == rowCount
	if !hasAllScalars || len(vectors) != rowCount*dimension {
		return nil, fmt.Errorf("%w: %d keys, %d slots, %d versions, %d payloads and %d vector components",
			errWrongContent, rowCount, len(slots), len(versions), len(payloads), len(vectors))
	}
	rows = make([]history.Row, rowCount)
	for i := range rows {
		content := rowContent{slot: slots[i], version: versions[i], payload: payloads[i]}
		content.vector = vectors[i*dimension:][:dimension]
		if t.keyType == stringKey {
			content.stringKey = stringKeys[i]
		} else {
			content.int64Key = int64Keys[i]
		}
		rows[i], err = t.checkContent(content)
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// storeAutoIDs copies the keys of an insert's response to its rows.
func storeAutoIDs(rows []history.Row, autoIDs []int64) error {
	if len(autoIDs) != len(rows) {
		return fmt.Errorf("%w: %d keys for %d rows", errWrongContent, len(autoIDs), len(rows))
	}
	for i, autoID := range autoIDs {
		rows[i].AutoID = autoID
	}
	return nil
}

// checkScores requires the exact squared distances of the rows, in ascending order.
func checkScores(
	query []float32,
	rows []history.Row,
	scores []float32,
	getStoredVector func(version int64) []float32,
) error {
	if len(scores) != len(rows) || !slices.IsSorted(scores) {
		return fmt.Errorf(
			"%w: %d rows have %d scores, with sorted=%t",
			errWrongContent,
			len(rows),
			len(scores),
			slices.IsSorted(scores),
		)
	}
	for i, row := range rows {
		var expected float32
		for j, component := range getStoredVector(row.Version) {
			expected += (component - query[j]) * (component - query[j])
		}
		if tolerance := 1e-3 + 1e-4*expected; !(scores[i] >= expected-tolerance && scores[i] <= expected+tolerance) {
			return fmt.Errorf(
				"%w: slot %d has the score %g, expected %g",
				errWrongContent,
				row.Slot,
				scores[i],
				expected,
			)
		}
	}
	return nil
}

// formatKey returns the primary key as a literal of a filter. A row of an autoKey table needs its AutoID.
func (t table) formatKey(row history.Row) string {
	switch t.keyType {
	case stringKey:
		return strconv.Quote(formatStringKey(row.Slot))
	case autoKey:
		return strconv.FormatInt(row.AutoID, 10)
	}
	return strconv.FormatInt(row.Slot, 10)
}

// formatKeyFilter selects rows by primary key.
func (t table) formatKeyFilter(rows []history.Row) string {
	keys := make([]string, len(rows))
	for i, row := range rows {
		keys[i] = t.formatKey(row)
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
