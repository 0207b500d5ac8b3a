package memory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLimitsRemainWhileNoFileCanBeOpened(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limit")
	require.NoError(t, os.WriteFile(path, []byte("123456789"), 0o600))
	t.Setenv(LimitFileVariable, path)
	require.EqualValues(t, 123456789, readUsage().LimitBytes)

	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 0, Max: original.Max}))
	usage := readUsage()
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original))
	require.EqualValues(t, 123456789, usage.LimitBytes)
}
