package buildinfo

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionHasTheReleaseOfTheChangelogAndTheCommit(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+formatVersion(nil), regexp.MustCompile(`(?m)^## \S+`).FindString(string(changelog)))
	require.Equal(t, release+"+0123456789ab.dirty", formatVersion([]debug.BuildSetting{
		{Key: "vcs.revision", Value: "0123456789abcdef"}, {Key: "vcs.modified", Value: "true"},
	}))
}
