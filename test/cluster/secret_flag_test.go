package cluster

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMistypedFlagIsReportedWithoutItsValue(t *testing.T) {
	t.Parallel()
	const secret = "0123456789secret"
	for _, command := range []string{"segue query", "segue-gen1 query", "seguectl status", "segue-dev verify"} {
		for _, flag := range []string{"-s3-secret-key=", "-token=", "---token=", "--token:", "--token ", "—token="} {
			name, subcommand, _ := strings.Cut(command, " ")
			output, err := exec.Command(filepath.Join(binDirectory, name), subcommand, flag+secret).CombinedOutput()
			require.Error(t, err, command)
			require.Contains(t, string(output), name+": ")
			require.NotContains(t, string(output), secret, command)
		}
	}
}
