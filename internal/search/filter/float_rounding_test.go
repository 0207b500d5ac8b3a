package filter

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugFloatConstantIsRoundedTwice(t *testing.T) {
	// For 7.038531e-26, REST stores the first value, and a client that converts a float64 stores the second.
	table := makeTable(t, []testRow{
		{"id": 0, "price": 1.0, "weights": json.RawMessage(`[7.038531e-26]`)},
		{"id": 1, "price": 1.0, "weights": json.RawMessage(`[7.0385313e-26]`)},
	})
	var violation error
	if rows := selectRows(compileText(t, `weights[0] == 7.038531e-26`, nil), table); len(rows) != 2 {
		violation = fmt.Errorf("the filter matches rows %v of the 2 that were written with its constant", rows)
	}
	knownbug.ExpectFailure(t, "BUG-877", violation)
}
