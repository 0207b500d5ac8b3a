package rest

import (
	"encoding/json"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
)

func TestNodeClientGetsTheHitsOfEachQueryVector(t *testing.T) {
	type hit struct{ ID int64 }
	for combination := range int64(4 * 4 * 4) {
		hitCounts, keys := []int64{combination % 4, combination / 4 % 4, combination / 16}, &schemapb.LongArray{}
		expected := [][]hit{{}, {}, {}}
		for index, hitCount := range hitCounts {
			for range hitCount {
				key := int64(len(keys.Data))
				expected[index], keys.Data = append(expected[index], hit{key}), append(keys.Data, key)
			}
		}
		output := &encoder{text: []byte(`{"code":0`), isNodeClient: true}
		output.writeHits(&schemapb.SearchResultData{
			PrimaryFieldName: "id", Ids: &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: keys}},
			Scores: make([]float32, len(keys.Data)), Topks: hitCounts,
		})
		var response struct {
			Data  json.RawMessage
			Topks []int
		}
		require.NoError(t, json.Unmarshal(append(output.text, '}'), &response))

		var actual [][]hit
		if response.Topks == nil {
			require.NoError(t, json.Unmarshal(response.Data, &actual))
		}
		for index, hitCount := range response.Topks {
			var hits []hit
			require.NoError(t, json.Unmarshal(response.Data, &hits))
			actual = append(actual, hits[min(index*hitCount, len(hits)):min((index+1)*hitCount, len(hits))])
		}
		require.Equal(t, expected, actual, "hit counts %v", hitCounts)
	}
}
