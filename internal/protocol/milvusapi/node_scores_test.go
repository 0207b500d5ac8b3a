package milvusapi

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// distanceBackend answers each search with one hit.
type distanceBackend struct {
	*keyBackend
	distance float32
}

func (b *distanceBackend) Search(
	ctx context.Context,
	collection *Collection,
	request *SearchRequest,
) (SearchResult, error) {
	result, err := b.keyBackend.Search(ctx, collection, request)
	result.Distances[0] = b.distance
	return result, err
}

// truncateDecimals cuts the fraction of the text of score, as the Node SDK does.
func truncateDecimals(t *testing.T, score float32, digitCount int) float32 {
	whole, fraction, _ := strings.Cut(strconv.FormatFloat(float64(score), 'f', -1, 64), ".")
	truncated, err := strconv.ParseFloat(whole+"."+fraction[:min(digitCount, len(fraction))], 32)
	require.NoError(t, err)
	return float32(truncated)
}

func TestNodeGetsTheRoundedScoreOfOtherClients(t *testing.T) {
	backend := &distanceBackend{keyBackend: newKeyBackend(t)}
	server := NewServer(backend)
	for digitCount := range 7 {
		request := makeSearch(
			t,
			[]float32{1, 0},
			"topk",
			"1",
			"metric_type",
			"IP",
			"round_decimal",
			strconv.Itoa(digitCount),
		)
		for _, distance := range []float32{0, 0.000001, -0.000001, 0.01, 0.5, 0.7, -0.7, 0.7006, 1, -3.141592, 1e9} {
			backend.distance = distance
			expected, err := server.Search(t.Context(), request)
			require.NoError(t, err)
			actual, err := server.Search(newNodeContext(t), request)
			require.NoError(t, err)
			require.Equal(t, expected.Results.Scores[0], truncateDecimals(t, actual.Results.Scores[0], digitCount),
				"distance %v, round_decimal %d", distance, digitCount)
		}
	}
}
