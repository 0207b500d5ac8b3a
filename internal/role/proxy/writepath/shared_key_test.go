package writepath

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestKnownBugConcurrentCallsWithOneKeyAndOtherRowsBothApply(t *testing.T) {
	f := startLogFixture(t)
	w := newTestWriter(&delayedLogs{f.AddClient(), func() {
		_, err := f.addWriter().Write(t.Context(), f.makeMarkedUpsert(5, 7))
		assert.NoError(t, err)
	}}, 2)
	var violation error
	if _, err := w.Write(t.Context(), f.makeMarkedUpsert(5, 8)); !errors.Is(err, milvusapi.ErrKeyReused) {
		require.NoError(t, err)
		require.EqualValues(t, 1, f.ReadValue(7))
		require.EqualValues(t, 1, f.ReadValue(8))
		violation = errors.New("two calls with one idempotency key have written the rows 7 and 8")
	}
	knownbug.ExpectFailure(t, "BUG-2808", violation)
}
