package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

func TestSwapReturnsTheReplacedValue(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	var expected []byte
	for _, value := range []string{"first", "second", "third"} {
		previous, err := client.SwapValue(t.Context(), "logs/0", []byte(value))
		require.NoError(t, err)
		require.Equal(t, expected, previous)
		expected = []byte(value)
	}
}
