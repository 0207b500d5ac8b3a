package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugFailureBetweenTwoRenamesMixesTwoExports(t *testing.T) {
	rowsPath := filepath.Join(t.TempDir(), "rows.jsonl")
	schemaPath := rowsPath + definitionSuffix
	for _, path := range []string{rowsPath, schemaPath} {
		require.NoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	}
	err := replaceFiles([]outputFile{
		{rowsPath, func(file *os.File) error { return os.Remove(file.Name()) }},
		{schemaPath, func(file *os.File) error { _, err := file.WriteString("later"); return err }},
	})
	require.ErrorIs(t, err, os.ErrNotExist)
	var mismatch error
	if rows, schema := bulktest.ReadFile(t, rowsPath), bulktest.ReadFile(t, schemaPath); rows != schema {
		mismatch = fmt.Errorf("the rows are of the %s export, and the schema of the %s one", rows, schema)
	}
	knownbug.ExpectFailure(t, "BUG-685", mismatch)
}
