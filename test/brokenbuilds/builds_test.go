//go:build brokenbuilds

// Package brokenbuilds shows that `segue-dev verify` can fail. It builds servers with one defect each,
// through `go build -overlay`, so that no defect is in the source of the shipped binaries.
package brokenbuilds

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/dev/verify"
)

const (
	// A defect that needs a rare interleaving may survive a seed.
	maxSeedCount = 4
	seedDuration = 40 * time.Second
)

func buildBinaries(t *testing.T, directory string, arguments ...string) {
	build := exec.CommandContext(
		t.Context(),
		"go",
		append([]string{"build", "-trimpath", "-o", directory + "/"}, arguments...)...)
	build.Dir, build.Env = moduleRoot, append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// buildServers returns the directory of the servers with the defect.
func buildServers(t *testing.T, d defect) string {
	changedPaths := map[string]string{}
	for path, changedSource := range applyDefect(t, d) {
		changedPaths[path] = filepath.Join(t.TempDir(), "changed.go")
		require.NoError(t, os.WriteFile(changedPaths[path], changedSource, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": changedPaths})
	require.NoError(t, err)
	directory := t.TempDir()
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	buildBinaries(t, directory, "-overlay", overlayPath, "./cmd/segue", "./cmd/segue-gen1")
	return directory
}

func TestCheckerDetectsEachDefect(t *testing.T) {
	devDirectory := t.TempDir()
	buildBinaries(t, devDirectory, "./cmd/segue-dev")
	for _, d := range defects {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			config := verify.Config{
				Duration:   seedDuration,
				Features:   d.needsFeatures,
				Faults:     d.faults,
				FaultRoles: d.faultRoles,
				Cluster: localcluster.Config{
					QueryNodeCount: 3,
					BinDirectory:   buildServers(t, d),
					DevBinary:      filepath.Join(devDirectory, "segue-dev"),
				},
			}
			if d.faults == nil {
				config.Faults = []string{"restart-order"}
			}
			expectedMessage := regexp.MustCompile(d.expectedMessage)
			for config.Seed = 1; config.Seed <= maxSeedCount; config.Seed++ {
				config.Directory = t.TempDir()
				result, err := verify.Run(t.Context(), config)
				require.NoError(t, err)
				t.Logf("seed %d: %v", config.Seed, result.ViolationCounts)
				for _, violation := range result.Violations {
					hasExpectedRule := slices.Contains(d.expectedRules, violation.Rule)
					if hasExpectedRule && expectedMessage.MatchString(violation.Message) {
						t.Log(violation)
						return
					}
				}
				t.Log(result.Violations)
			}
			t.Fatalf("%d seeds reported none of %v with a match of %q", maxSeedCount, d.expectedRules, expectedMessage)
		})
	}
}
