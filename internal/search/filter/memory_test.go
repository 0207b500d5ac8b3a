package filter

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func readLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestReservationCoversTheParsedFilter(t *testing.T) {
	collection := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
		{Id: 101, Name: "$meta", Type: seguepb.DataType_DATA_TYPE_JSON, Dynamic: true},
	}}
	templates := map[string]any{"list": make([]int64, 200), "text": strings.Repeat("x", 4000)}
	for _, term := range []string{"n == 1", "n != 1", "j != k", "id + 1 + 1 + 1 + 1 > 0", "n in {list}", "n == {text}"} {
		text := strings.Repeat(term+" or ", 4000) + term
		reservedBytes, startBytes := 0, readLiveBytes()
		expression, err := ParseWithReservation(collection, nil, text, templates, func(totalBytes int) error {
			reservedBytes = totalBytes
			return nil
		})
		require.NoError(t, err)
		liveBytes := readLiveBytes() - startBytes
		runtime.KeepAlive(expression)
		assert.LessOrEqual(t, liveBytes, reservedBytes, term)

		refusal := errors.New("no memory")
		_, err = ParseWithReservation(collection, nil, text, templates, func(int) error { return refusal })
		require.ErrorIs(t, err, refusal)
	}
}
