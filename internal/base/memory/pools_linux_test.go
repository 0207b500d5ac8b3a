package memory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolsAreTheLimitedAncestorsOfAControlGroup(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"pod/memory.max":                   "1000\n",
		"pod/memory.stat":                  "anon 300\nfile 600\nshmem 200\nanon_thp 100\n",
		"pod/node/memory.max":              "max\n",
		"memory/memory.limit_in_bytes":     "2000\n",
		"memory/memory.stat":               "rss 1\ntotal_cache 900\ntotal_rss 400\ntotal_shmem 300\n",
		"memory/pod/memory.limit_in_bytes": "9223372036854771712\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
	}
	require.Equal(t, []pool{{1000, 500}}, version2Files.appendPools(nil, root, "/pod/node"))
	require.Equal(t, []pool{{2000, 700}}, version1Files.appendPools(nil, root, "/pod/node"))
}
