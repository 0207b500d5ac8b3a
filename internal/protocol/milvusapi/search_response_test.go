package milvusapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func appendRandomValue(random *rand.Rand, field *seguepb.Field, values *column.Column) {
	text := strings.Repeat("né", random.IntN(100))
	switch dataType := field.GetType(); {
	case field.GetNullable() && random.IntN(3) == 0:
		values.AppendNull()
	case dataType == schema.TypeBool:
		values.AppendBool(random.IntN(2) == 0)
	case dataType == schema.TypeInt64:
		values.AppendInt64(int64(random.Uint64()) >> random.IntN(64))
	case dataType == schema.TypeFloat || dataType == schema.TypeDouble:
		values.AppendFloat64(random.NormFloat64())
	case dataType == schema.TypeString:
		values.Append([]byte(text))
	case dataType == schema.TypeJSON:
		values.Append(fmt.Appendf(nil, `{"color":%q,"weight":1}`, text))
	case dataType == schema.TypeArray:
		values.Append([]byte("[1,-2]"))
	case dataType == schema.TypeVector:
		values.Append(column.Cast[byte]([]float32{random.Float32(), random.Float32()}))
	case dataType == schema.TypeSparse:
		values.Append(schema.AppendSparseElement(nil, random.Uint32N(9), random.Float32()))
	default:
		values.AppendInt64(int64(int8(random.Uint32())))
	}
}

func TestSearchResponseEncodesTheMessageOfEncodeResult(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		fields := []*seguepb.Field{
			{Name: "id", Type: []seguepb.DataType{schema.TypeInt64, schema.TypeString}[seed%2], PrimaryKey: true},
			{Name: dynamicFieldName, Type: schema.TypeJSON, Dynamic: true},
			{Name: "vector", Type: schema.TypeVector, Dimension: 2, Metric: seguepb.Metric_METRIC_COSINE},
		}
		for number := range int32(len(seguepb.DataType_name)) {
			if dataType := seguepb.DataType(number); number > 0 && dataType != schema.TypeVector {
				fields = append(fields, &seguepb.Field{
					Name:        dataType.String(),
					Type:        dataType,
					ElementType: schema.TypeInt64,
					Nullable:    random.IntN(2) == 0,
				})
			}
		}
		result := SearchResult{HitCounts: []uint32{random.Uint32N(3), random.Uint32N(2) * random.Uint32N(200)}}
		for range result.HitCounts[0] + result.HitCounts[1] {
			result.Distances = append(result.Distances, random.Float32())
		}
		request := makeSearch(t, nil, "anns_field", "vector", "round_decimal", strconv.Itoa(random.IntN(4)-1))
		request.OutputFields = []string{"color"}
		for index, field := range fields {
			field.Id = uint32(100 + index)
			values := schema.NewColumn(field)
			for range result.Distances {
				appendRandomValue(random, field, &values)
			}
			result.Rows = append(result.Rows, values)
			if random.IntN(2) == 0 {
				request.OutputFields = append(request.OutputFields, field.Name)
			}
		}
		collection := &Collection{
			Name:       "products",
			Collection: &seguepb.CollectionRecord{Schema: &seguepb.Schema{Fields: fields}},
		}
		var plan searchPlan
		require.NoError(t, plan.parseSettings(collection, request))

		copied := result
		copied.Distances = slices.Clone(result.Distances)
		expected, err := plan.encodeResult(copied)
		require.NoError(t, err)
		var response searchResponse
		require.NoError(t, response.setResult(&plan, result))
		encoded, err := response.AppendBinary([]byte("prefix"))
		require.NoError(t, err)
		actual := &milvuspb.SearchResults{}
		require.NoError(t, proto.Unmarshal(encoded[len("prefix"):], actual))
		require.True(t, proto.Equal(expected, actual), "seed %d", seed)
	}
}
