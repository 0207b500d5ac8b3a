package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/model/schema"
)

// maskedService has the masked dynamic key tier in the rows of valuesByKey.
type maskedService struct {
	*memoryService
	valuesByKey map[int64]string
	onQuery     func()
}

func (s *maskedService) Query(
	ctx context.Context, request *milvuspb.QueryRequest, _ ...grpc.CallOption,
) (*milvuspb.QueryResults, error) {
	defer s.onQuery()
	response, err := s.memoryService.Query(ctx, request)
	if fieldsData := response.GetFieldsData(); request.GetOutputFields()[0] == formatDynamicKey("tier") {
		objects := fieldsData[slices.IndexFunc(fieldsData, (*schemapb.FieldData).GetIsDynamic)].GetScalars().
			GetJsonData()
		for row, key := range listIntegerKeys(fieldsData) {
			if objects.Data[row] = []byte("{}"); s.valuesByKey[key] != "" {
				objects.Data[row] = []byte(`{"tier":` + s.valuesByKey[key] + "}")
			}
		}
	}
	return response, err
}

// readDynamicObjects returns the dynamic field of each row of one page of an export.
func (s *maskedService) readDynamicObjects(t *testing.T) (objects []string, err error) {
	e := &exporter{client: newClient(s, 0, nil), maskedKeys: []string{"tier"}}
	e.source, err = e.client.describeCollection(t.Context(), "items")
	require.NoError(t, err)
	rows, _, _, err := e.readMaskedPage(t.Context(), keyRange{}, 10)
	for row := range rows.Len() {
		objects = append(objects, string(rows.Find(schema.FindDynamicField(e.source.schema).GetId()).Bytes(row)))
	}
	return objects, err
}

func newMaskedService(t *testing.T, text string, valuesByKey map[int64]string) *maskedService {
	service := &maskedService{&memoryService{}, valuesByKey, func() {}}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", text)))
	return service
}

func TestExportHasOneVersionOfARowThatLosesItsMaskedValue(t *testing.T) {
	for queryIndex := range 4 {
		t.Run(fmt.Sprint("after query ", queryIndex), func(t *testing.T) {
			service := newMaskedService(t, `{"id":1,"vector":[1],"version":1}
{"id":2,"vector":[1],"version":1}
{"id":3,"vector":[1],"version":1}`, map[int64]string{1: `"a"`, 2: `"b"`})
			queryCount := 0
			service.onQuery = func() {
				if queryCount++; queryCount == queryIndex+1 {
					delete(service.valuesByKey, 1)
					require.NoError(
						t,
						service.importFile(t, writeInput(t, "row.jsonl", `{"id":1,"vector":[1],"version":2}`)),
					)
				}
			}
			objects, err := service.readDynamicObjects(t)
			require.NoError(t, err)
			require.Contains(t, []string{`{"version":1,"$masked.tier":"a"}`, `{"version":2}`}, objects[0])
			require.Equal(t, []string{`{"version":1,"$masked.tier":"b"}`, `{"version":1}`}, objects[1:])
		})
	}
}

func TestExportRefusesAMaskedValueThatNoImportCouldWrite(t *testing.T) {
	makeValue := func(objectBytes int) map[int64]string {
		return map[int64]string{1: `"` + strings.Repeat("x", objectBytes-len(`{"$masked.tier":""}`)) + `"`}
	}
	objects, err := newMaskedService(t, `{"id":1,"vector":[1]}`, makeValue(schema.MaxJSONBytes)).readDynamicObjects(t)
	require.NoError(t, err)
	require.Len(t, objects[0], schema.MaxJSONBytes)
	_, err = newMaskedService(t, `{"id":1,"vector":[1]}`, makeValue(schema.MaxJSONBytes+1)).readDynamicObjects(t)
	require.ErrorContains(t, err, "the row with the key 1 has 65537 bytes")
	_, err = newMaskedService(t, `{"id":1,"vector":[1],"$masked.tier":0}`, makeValue(100)).readDynamicObjects(t)
	require.ErrorContains(t, err, "has both")
}
