package filter

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugJSONNumbersThatDifferAfter16DigitsAreEqual(t *testing.T) {
	table := makeTable(t, []testRow{
		{"id": 0, "document": json.RawMessage(`{"amount":0.12345678901234567891}`)},
		{"id": 1, "document": json.RawMessage(`{"amount":0.12345678901234567892}`)},
	})
	const text = `document["amount"] == 0.12345678901234567891`
	rows := selectRows(compileText(t, text, nil), table)
	require.Contains(t, rows, uint32(0))
	var violation error
	if len(rows) > 1 {
		violation = fmt.Errorf("%s selects the rows %v, expected [0]", text, rows)
	}
	knownbug.ExpectFailure(t, "BUG-2818", violation)
}
