package rest

import (
	"bytes"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// flushBytes is the size at which a response is sent in parts, so that its text is never whole in memory.
const flushBytes = 128 << 10

// encoder writes the JSON text of a response.
type encoder struct {
	output io.Writer
	text   []byte
	// quotesInt64 writes 64-bit integers as strings, for clients whose numbers have 53 bits.
	quotesInt64 bool
	// isNodeClient marks the HttpClient of the Node SDK, which misspells its header Content-Type.
	isNodeClient bool
	hasFailed    bool
}

// memberWriter writes the members of a successful response that follow "code".
type memberWriter func(*encoder)

func (e *encoder) writeRaw(text string) { e.text = append(e.text, text...) }

func (e *encoder) flushText() {
	if _, err := e.output.Write(e.text); err != nil {
		e.hasFailed = true
	}
	e.text = e.text[:0]
}

// writeArray calls writeElement for each index. It stops if the client is gone.
func (e *encoder) writeArray(length int, writeElement func(index int)) {
	e.writeRaw("[")
	for index := 0; index < length && !e.hasFailed; index++ {
		if len(e.text) >= flushBytes {
			e.flushText()
		}
		if index > 0 {
			e.writeRaw(",")
		}
		writeElement(index)
	}
	e.writeRaw("]")
}

func (e *encoder) writeInt(value int64) { e.text = strconv.AppendInt(e.text, value, 10) }

func (e *encoder) writeInt64(value int64) {
	if e.quotesInt64 {
		e.writeRaw(`"`)
		defer e.writeRaw(`"`)
	}
	e.writeInt(value)
}

// writeString writes value, which is valid UTF-8.
func (e *encoder) writeString(value string) { e.text = jsonvalue.AppendString(e.text, value) }

// writeKey starts a member of an open object.
func (e *encoder) writeKey(name string) {
	if e.text[len(e.text)-1] != '{' {
		e.writeRaw(",")
	}
	e.writeString(name)
	e.writeRaw(":")
}

func (e *encoder) writeVector(values []float32) {
	text := append(e.text, '[')
	for _, value := range values {
		text = append(appendFloat32(text, value), ',')
	}
	text[len(text)-1] = ']'
	e.text = text
}

// writeScore writes an overflowed score as the largest float32, since JSON has no infinity.
func (e *encoder) writeScore(score float32) {
	e.text = appendFloat32(e.text, max(min(score, math.MaxFloat32), -math.MaxFloat32))
}

func (e *encoder) writeID(ids *schemapb.IDs, index int) {
	if integers := ids.GetIntId(); integers != nil {
		e.writeInt64(integers.Data[index])
	} else {
		e.writeString(ids.GetStrId().Data[index])
	}
}

func (e *encoder) writeScalar(scalars *schemapb.ScalarField, index int) {
	switch data := scalars.GetData().(type) {
	case *schemapb.ScalarField_BoolData:
		e.text = strconv.AppendBool(e.text, data.BoolData.Data[index])
	case *schemapb.ScalarField_IntData:
		e.writeInt(int64(data.IntData.Data[index]))
	case *schemapb.ScalarField_LongData:
		e.writeInt64(data.LongData.Data[index])
	case *schemapb.ScalarField_FloatData:
		e.text = appendFloat32(e.text, data.FloatData.Data[index])
	case *schemapb.ScalarField_DoubleData:
		e.text = strconv.AppendFloat(e.text, data.DoubleData.Data[index], 'g', -1, 64)
	case *schemapb.ScalarField_StringData:
		e.writeString(data.StringData.Data[index])
	case *schemapb.ScalarField_JsonData:
		e.text = append(e.text, data.JsonData.Data[index]...)
	case *schemapb.ScalarField_ArrayData:
		elements := data.ArrayData.Data[index]
		e.writeArray(countScalars(elements), func(element int) { e.writeScalar(elements, element) })
	}
}

// countScalars adds the lengths of all types, of which at most one is present.
func countScalars(scalars *schemapb.ScalarField) int {
	return len(
		scalars.GetBoolData().GetData(),
	) + len(
		scalars.GetIntData().GetData(),
	) + len(
		scalars.GetLongData().GetData(),
	) +
		len(
			scalars.GetFloatData().GetData(),
		) + len(
		scalars.GetDoubleData().GetData(),
	) + len(
		scalars.GetStringData().GetData(),
	)
}

// writeFields writes one row of columns, but for the field skippedName, as members of an open object.
func (e *encoder) writeFields(columns []*schemapb.FieldData, row int, skippedName string) {
	for _, data := range columns {
		if data.FieldName == skippedName {
			continue
		}
		if data.IsDynamic {
			object := bytes.TrimSpace(data.GetScalars().GetJsonData().Data[row])
			if members := bytes.TrimSpace(object[1 : len(object)-1]); len(members) > 0 {
				if e.text[len(e.text)-1] != '{' {
					e.writeRaw(",")
				}
				e.text = append(e.text, members...)
			}
			continue
		}
		e.writeKey(data.FieldName)
		if sparse := data.GetVectors().GetSparseFloatVector(); sparse != nil {
			e.text = schema.AppendSparseJSON(e.text, sparse.Contents[row])
		} else if vectors := data.GetVectors(); vectors != nil {
			e.writeFieldVector(vectors, row)
		} else if len(data.ValidData) > 0 && !data.ValidData[row] {
			e.writeRaw("null")
		} else {
			e.writeScalar(data.GetScalars(), row)
		}
	}
}

// writeRows writes the result of a query, which always has a scalar column: the key or the count.
func (e *encoder) writeRows(columns []*schemapb.FieldData) {
	rowCount := 0
	for _, data := range columns {
		rowCount = max(rowCount, countScalars(data.GetScalars()))
	}
	e.writeKey("data")
	e.writeArray(rowCount, func(row int) {
		e.writeRaw("{")
		e.writeFields(columns, row, "")
		e.writeRaw("}")
	})
}

// scoreKey is the member of a hit that holds its score.
const scoreKey = "distance"

// checkScoreKey refuses hits that have a field or a dynamic key which their score would hide.
func checkScoreKey(results *schemapb.SearchResultData) error {
	hasScoreKey := func(object []byte) bool { return gjson.GetBytes(object, scoreKey).Exists() }
	isHidden := func(data *schemapb.FieldData) bool {
		return data.FieldName == scoreKey ||
			data.IsDynamic && slices.ContainsFunc(data.GetScalars().GetJsonData().GetData(), hasScoreKey)
	}
	if results.PrimaryFieldName == scoreKey || slices.ContainsFunc(results.FieldsData, isHidden) {
		return newInvalidError(
			"the score of a REST hit would hide the field %q; omit it from outputFields, or use gRPC",
			scoreKey,
		)
	}
	return nil
}

// isMisdividedByNode reports whether the Node SDK would give a query vector other hits. It takes the vector's index
// times its own hit count for the offset.
func isMisdividedByNode(hitCounts []int64) bool {
	var offset int64
	for index, hitCount := range hitCounts {
		if hitCount > 0 && offset != int64(index)*hitCount {
			return true
		}
		offset += hitCount
	}
	return false
}

// writeHits writes the hits of all query vectors as one array, which "topks" divides.
func (e *encoder) writeHits(results *schemapb.SearchResultData) {
	writeHit := func(row int) {
		e.writeRaw("{")
		e.writeKey(results.PrimaryFieldName)
		e.writeID(results.Ids, row)
		e.writeFields(results.FieldsData, row, results.PrimaryFieldName)
		e.writeKey(scoreKey)
		e.writeScore(results.Scores[row])
		e.writeRaw("}")
	}
	e.writeKey("data")
	if e.isNodeClient && isMisdividedByNode(results.Topks) {
		// Without "topks", that client returns the data unchanged.
		firstRow := 0
		e.writeArray(len(results.Topks), func(queryIndex int) {
			hitCount := int(results.Topks[queryIndex])
			e.writeArray(hitCount, func(index int) { writeHit(firstRow + index) })
			firstRow += hitCount
		})
		return
	}
	e.writeArray(len(results.Scores), writeHit)
	e.writeKey("topks")
	e.writeArray(len(results.Topks), func(index int) { e.writeInt(results.Topks[index]) })
}
