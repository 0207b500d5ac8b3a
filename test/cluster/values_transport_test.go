package cluster

import (
	"fmt"
	"io"
	"maps"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/test/valuemodel"
)

// This file converts the values of package valuemodel to and from gRPC, REST and files.

// modelTypes has, for each Milvus type, its member of a ScalarField and its type in Parquet.
var modelTypes = map[string]struct {
	member    protoreflect.Name
	arrowType arrow.DataType
}{
	"Bool":    {"bool_data", arrow.FixedWidthTypes.Boolean},
	"Int8":    {"int_data", arrow.PrimitiveTypes.Int8},
	"Int16":   {"int_data", arrow.PrimitiveTypes.Int16},
	"Int32":   {"int_data", arrow.PrimitiveTypes.Int32},
	"Int64":   {"long_data", arrow.PrimitiveTypes.Int64},
	"Float":   {"float_data", arrow.PrimitiveTypes.Float32},
	"Double":  {"double_data", arrow.PrimitiveTypes.Float64},
	"VarChar": {"string_data", arrow.BinaryTypes.String},
	"JSON":    {"json_data", arrow.BinaryTypes.String},
}

func (c *modelCollection) getKeyField() valuemodel.Field {
	if c.generator.HasStringKeys {
		return valuemodel.Field{Name: "id", Type: "VarChar"}
	}
	return valuemodel.Field{Name: "id", Type: "Int64"}
}

// listColumns returns every field but the vector.
func (c *modelCollection) listColumns() []valuemodel.Field {
	return append(valuemodel.ListFields(), c.getKeyField(), valuemodel.Field{Name: "$meta", Type: "JSON"})
}

// getCell returns the value of a column. That of JSON is its text.
func (c *modelCollection) getCell(row valuemodel.Row, field valuemodel.Field) any {
	cell := row[field.Name]
	if field.Name == "$meta" {
		members := map[string]any{}
		for _, key := range valuemodel.DynamicKeys {
			if member, isPresent := row[key]; isPresent {
				members[key] = member
			}
		}
		cell = members
	}
	if cell != nil && field.Type == "JSON" {
		return c.generator.FormatJSON(cell)
	}
	return cell
}

func getScalarList(scalars *schemapb.ScalarField, typeName string) protoreflect.List {
	message := scalars.ProtoReflect()
	member := message.Mutable(message.Descriptor().Fields().ByName(modelTypes[typeName].member)).Message()
	return member.Mutable(member.Descriptor().Fields().ByName("data")).List()
}

func encodeModelScalars(field valuemodel.Field, cells []any) *schemapb.ScalarField {
	if field.IsArray {
		arrays := &schemapb.ArrayArray{}
		for _, cell := range cells {
			arrays.Data = append(arrays.Data, encodeModelScalars(valuemodel.Field{Type: field.Type}, cell.([]any)))
		}
		return &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}
	}
	scalars := &schemapb.ScalarField{}
	list := getScalarList(scalars, field.Type)
	for _, cell := range cells {
		switch modelTypes[field.Type].member {
		case "int_data":
			cell = int32(cell.(*big.Int).Int64())
		case "long_data":
			cell = cell.(*big.Int).Int64()
		case "float_data":
			cell = float32(cell.(float64))
		case "json_data":
			cell = []byte(cell.(string))
		}
		list.Append(protoreflect.ValueOf(cell))
	}
	return scalars
}

func (c *modelCollection) decodeScalars(field valuemodel.Field, scalars *schemapb.ScalarField) []any {
	cells := []any{}
	if field.IsArray {
		for _, elements := range scalars.GetArrayData().GetData() {
			cells = append(cells, c.decodeScalars(valuemodel.Field{Type: field.Type}, elements))
		}
		return cells
	}
	list := getScalarList(scalars, field.Type)
	for index := range list.Len() {
		switch cell := list.Get(index); typed := cell.Interface().(type) {
		case int32, int64:
			cells = append(cells, big.NewInt(cell.Int()))
		case float32:
			cells = append(cells, float64(typed))
		case []byte:
			cells = append(cells, c.parseJSON(typed))
		default:
			cells = append(cells, typed)
		}
	}
	return cells
}

func (c *modelCollection) parseJSON(text []byte) any {
	value, err := valuemodel.Parse(text)
	require.NoError(c.t, err, "%.200s", text)
	return value
}

func (c *modelCollection) writeOverGRPC(rows []valuemodel.Row) {
	vectors := &schemapb.FloatArray{}
	for _, row := range rows {
		for _, component := range row["vector"].([]any) {
			vectors.Data = append(vectors.Data, float32(component.(float64)))
		}
	}
	fieldsData := []*schemapb.FieldData{{FieldName: "vector", Field: &schemapb.FieldData_Vectors{
		Vectors: &schemapb.VectorField{Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: vectors}},
	}}}
	for _, field := range c.listColumns() {
		data := &schemapb.FieldData{FieldName: field.Name}
		var cells []any
		for _, row := range rows {
			cell := c.getCell(row, field)
			data.ValidData = append(data.ValidData, cell != nil)
			if cell != nil {
				cells = append(cells, cell)
			}
		}
		data.Field = &schemapb.FieldData_Scalars{Scalars: encodeModelScalars(field, cells)}
		fieldsData = append(fieldsData, data)
	}
	result, err := c.client.Upsert(c.ctx, &milvuspb.UpsertRequest{
		CollectionName: c.name, NumRows: uint32(len(rows)), FieldsData: fieldsData,
	})
	c.requireSuccess(result.GetStatus(), err)
}

// callREST returns the member "data" of the response. members are those of the request beside the collection name.
func (c *modelCollection) callREST(path, members string) any {
	body := fmt.Sprintf(`{"collectionName":%q,%s}`, c.name, members)
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.restPrefix+path, strings.NewReader(body))
	require.NoError(c.t, err)
	// A restart of the proxy closes an idle connection.
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	result := c.parseJSON(text).(map[string]any)
	require.Equal(c.t, "0", valuemodel.Format(result["code"]), "%v for %.1000s", result["message"], body)
	return result["data"]
}

func (c *modelCollection) formatRows(rows []valuemodel.Row) (texts []string) {
	for _, row := range rows {
		texts = append(texts, c.generator.FormatRow(row))
	}
	return texts
}

func (c *modelCollection) writeOverREST(rows []valuemodel.Row) {
	c.callREST("entities/insert", `"data":[`+strings.Join(c.formatRows(rows), ",")+"]")
}

func (c *modelCollection) importJSONLines(rows []valuemodel.Row) {
	path := filepath.Join(c.t.TempDir(), "rows.jsonl")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.Join(c.formatRows(rows), "\n")), 0o644))
	c.runSeguectl("import", path, "--collection", c.name)
}

func (c *modelCollection) appendArrowCell(builder array.Builder, cell any) {
	switch typed := cell.(type) {
	case nil:
		builder.AppendNull()
	case []any:
		builder.(*array.ListBuilder).Append(true)
		for _, element := range typed {
			c.appendArrowCell(builder.(*array.ListBuilder).ValueBuilder(), element)
		}
	default:
		require.NoError(c.t, builder.AppendValueFromString(fmt.Sprint(cell)))
	}
}

func (c *modelCollection) importParquet(rows []valuemodel.Row) {
	fields := append(c.listColumns(), valuemodel.Field{Name: "vector", Type: "Float", IsArray: true})
	var arrowFields []arrow.Field
	for _, field := range fields {
		dataType := modelTypes[field.Type].arrowType
		if field.IsArray {
			dataType = arrow.ListOf(dataType)
		}
		arrowFields = append(arrowFields, arrow.Field{Name: field.Name, Type: dataType, Nullable: true})
	}
	builder := array.NewRecordBuilder(memory.DefaultAllocator, arrow.NewSchema(arrowFields, nil))
	for _, row := range rows {
		for index, field := range fields {
			c.appendArrowCell(builder.Field(index), c.getCell(row, field))
		}
	}
	file, err := os.Create(filepath.Join(c.t.TempDir(), "rows.parquet"))
	require.NoError(c.t, err)
	writer, err := pqarrow.NewFileWriter(builder.Schema(), file, nil, pqarrow.DefaultWriterProps())
	require.NoError(c.t, err)
	require.NoError(c.t, writer.Write(builder.NewRecordBatch()))
	require.NoError(c.t, writer.Close())
	c.runSeguectl("import", file.Name(), "--collection", c.name)
}

// modelTransport is the reads and the delete of one protocol.
type modelTransport interface {
	queryRows(filter valuemodel.Filter, outputField string) []valuemodel.Row
	searchKeys(filter valuemodel.Filter, limit int) []any
	deleteMatches(filter valuemodel.Filter)
}

type restTransport struct{ *modelCollection }

func (r restTransport) formatFilter(filter valuemodel.Filter) string {
	return fmt.Sprintf(
		`"filter":%s,"exprParams":%s`,
		valuemodel.Format(filter.Text),
		valuemodel.Format(filter.Templates),
	)
}

func (r restTransport) queryRows(filter valuemodel.Filter, outputField string) (rows []valuemodel.Row) {
	members := fmt.Sprintf(`%s,"outputFields":[%q],"limit":%d`, r.formatFilter(filter), outputField, modelKeyCount)
	for _, row := range r.callREST("entities/query", members).([]any) {
		rows = append(rows, valuemodel.NormalizeRow(row.(valuemodel.Row)))
	}
	return rows
}

func (r restTransport) searchKeys(filter valuemodel.Filter, limit int) (keys []any) {
	members := fmt.Sprintf(`%s,"data":[[0.5,0.5]],"limit":%d`, r.formatFilter(filter), limit)
	for _, hit := range r.callREST("entities/search", members).([]any) {
		keys = append(keys, hit.(valuemodel.Row)["id"])
	}
	return keys
}

func (r restTransport) deleteMatches(filter valuemodel.Filter) {
	r.callREST("entities/delete", r.formatFilter(filter))
}

type grpcTransport struct{ *modelCollection }

// encodeTemplates sends the elements of a list as JSON, as pymilvus does for mixed types.
func (g grpcTransport) encodeTemplates(filter valuemodel.Filter) map[string]*schemapb.TemplateValue {
	templates := map[string]*schemapb.TemplateValue{}
	for name, value := range filter.Templates {
		templates[name] = &schemapb.TemplateValue{}
		switch typed := value.(type) {
		case bool:
			templates[name].Val = &schemapb.TemplateValue_BoolVal{BoolVal: typed}
		case *big.Int:
			templates[name].Val = &schemapb.TemplateValue_Int64Val{Int64Val: typed.Int64()}
		case float64:
			templates[name].Val = &schemapb.TemplateValue_FloatVal{FloatVal: typed}
		case string:
			templates[name].Val = &schemapb.TemplateValue_StringVal{StringVal: typed}
		case []any:
			elements := &schemapb.JSONArray{}
			for _, element := range typed {
				elements.Data = append(elements.Data, []byte(valuemodel.Format(element)))
			}
			list := &schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_JsonData{JsonData: elements}}
			templates[name].Val = &schemapb.TemplateValue_ArrayVal{ArrayVal: list}
		}
	}
	return templates
}

func (g grpcTransport) queryRows(filter valuemodel.Filter, outputField string) (rows []valuemodel.Row) {
	result, err := g.client.Query(g.ctx, &milvuspb.QueryRequest{
		CollectionName: g.name, Expr: filter.Text, ExprTemplateValues: g.encodeTemplates(filter),
		OutputFields: []string{outputField}, UseDefaultConsistency: true,
	})
	g.requireSuccess(result.GetStatus(), err)
	for _, data := range result.GetFieldsData() {
		for index, cell := range g.decodeCells(data) {
			if index == len(rows) {
				rows = append(rows, valuemodel.Row{})
			}
			if data.GetIsDynamic() {
				maps.Copy(rows[index], cell.(map[string]any))
			} else if cell != nil && (len(data.GetValidData()) == 0 || data.GetValidData()[index]) {
				rows[index][data.GetFieldName()] = cell
			}
		}
	}
	return rows
}

func (g grpcTransport) decodeCells(data *schemapb.FieldData) (cells []any) {
	if arrays := data.GetScalars().GetArrayData(); arrays != nil {
		return g.decodeScalars(
			valuemodel.Field{Type: arrays.GetElementType().String(), IsArray: true},
			data.GetScalars(),
		)
	}
	if data.GetVectors() == nil {
		return g.decodeScalars(valuemodel.Field{Type: data.GetType().String()}, data.GetScalars())
	}
	for vector := range slices.Chunk(data.GetVectors().GetFloatVector().GetData(), 2) {
		cells = append(cells, []any{float64(vector[0]), float64(vector[1])})
	}
	return cells
}

func (g grpcTransport) searchKeys(filter valuemodel.Filter, limit int) (keys []any) {
	queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte]([]float32{0.5, 0.5})}},
	}})
	require.NoError(g.t, err)
	result, err := g.client.Search(g.ctx, &milvuspb.SearchRequest{
		CollectionName:        g.name,
		Dsl:                   filter.Text,
		ExprTemplateValues:    g.encodeTemplates(filter),
		UseDefaultConsistency: true,
		SearchInput:           &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
		SearchParams:          []*commonpb.KeyValuePair{{Key: "topk", Value: fmt.Sprint(limit)}},
	})
	g.requireSuccess(result.GetStatus(), err)
	for _, key := range result.GetResults().GetIds().GetIntId().GetData() {
		keys = append(keys, big.NewInt(key))
	}
	for _, key := range result.GetResults().GetIds().GetStrId().GetData() {
		keys = append(keys, key)
	}
	return keys
}

func (g grpcTransport) deleteMatches(filter valuemodel.Filter) {
	result, err := g.client.Delete(g.ctx, &milvuspb.DeleteRequest{
		CollectionName: g.name, Expr: filter.Text, ExprTemplateValues: g.encodeTemplates(filter),
	})
	g.requireSuccess(result.GetStatus(), err)
}
