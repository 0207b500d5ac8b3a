package bulk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLineOfALargeRowIsRead(t *testing.T) {
	text := `{"id":1,"texts":["` + strings.Repeat("x", 36<<20) + `"]}`
	source, err := newJSONSource(strings.NewReader(text), int64(len(text)), "", &ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, len(text), len(source.next.text))
}
