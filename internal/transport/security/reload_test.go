package security_test

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/certificates"
)

func TestFailedCertificateReloadIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&output, nil)))
	files, err := certificates.Generate(t.TempDir())
	require.NoError(t, err)
	config, err := files.LoadServerConfig()
	require.NoError(t, err)
	expected, err := config.GetCertificate(nil)
	require.NoError(t, err)
	validKey, err := os.ReadFile(files.KeyFile)
	require.NoError(t, err)
	truncatedKey := validKey[:len(validKey)/2]

	for _, step := range []struct {
		key          []byte
		warningCount int
	}{{validKey, 0}, {truncatedKey, 1}, {truncatedKey, 1}, {validKey, 1}, {truncatedKey, 2}} {
		require.NoError(t, os.WriteFile(files.KeyFile, step.key, 0o600))
		certificate, err := config.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, expected.Certificate, certificate.Certificate)
		require.Equal(t, step.warningCount, strings.Count(output.String(), "level=WARN"))
	}
	require.Contains(t, output.String(), files.CertificateFile)
	require.NotContains(t, output.String(), strings.Split(string(validKey), "\n")[1])
}
