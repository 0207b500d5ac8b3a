package filter

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFloatConstantEqualsTheValueOfEachWriter(t *testing.T) {
	constants := []string{
		"7.038531e-26", "-7.038531e-26", "16777217.0000000001", "1.0000001788139343261", "1152921573326323713",
	}
	for _, constant := range constants {
		direct, _ := strconv.ParseFloat(constant, 32)
		wide, _ := strconv.ParseFloat(constant, 64)
		lower, upper := min(float32(direct), float32(wide)), max(float32(direct), float32(wide))
		require.NotEqual(t, lower, upper, constant)
		var rows []testRow
		below, above := math.Nextafter32(lower, -math.MaxFloat32), math.Nextafter32(upper, math.MaxFloat32)
		for index, stored := range []float32{below, lower, upper, above} {
			weights := json.RawMessage(fmt.Sprintf("[%v,2]", stored))
			rows = append(rows, testRow{"id": index, "price": 1.0, "ratio": float64(stored), "weights": weights})
		}
		table := makeTable(t, rows)
		for text, expected := range map[string]string{
			"ratio == X": "[1 2]", "ratio != X": "[0 3]", "ratio in [X, 5]": "[1 2]", "weights[0] == X": "[1 2]",
			"ratio < X": "[0]", "ratio <= X": "[0 1 2]", "ratio > X": "[3]", "X <= ratio": "[1 2 3]",
			"array_contains(weights, X)": "[1 2]", "array_contains_all(weights, [2, X])": "[1 2]",
			"array_contains_all(weights, [X])": "[1 2]", "array_contains_all(weights, [X, 3])": "[]",
			"weights == [X, 2]": "[1 2]", "weights in [[X, 2], [5]]": "[1 2]",
		} {
			text = strings.ReplaceAll(text, "X", constant)
			require.Equal(t, expected, fmt.Sprint(selectRows(compileText(t, text, nil), table)), text)
		}
	}
}

func TestExactMidpointEqualsOnlyItsEvenNeighbor(t *testing.T) {
	table := makeTable(t, []testRow{
		{"id": 0, "price": 1.0, "ratio": 16777216.0}, {"id": 1, "price": 1.0, "ratio": 16777218.0},
	})
	for _, text := range []string{"ratio == 16777217", "ratio == 16777217.0"} {
		require.Equal(t, "[0]", fmt.Sprint(selectRows(compileText(t, text, nil), table)), text)
	}
}
