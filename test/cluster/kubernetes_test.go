package cluster

import (
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"sigs.k8s.io/yaml"

	"github.com/segue-db/segue/internal/dev/bulktest"
)

func TestKubernetesManifestHasTheRolesOfEachGenerationAndAValidAddress(t *testing.T) {
	t.Parallel()
	const path = "deploy/kubernetes/segue.yaml"
	generation1Command := regexp.MustCompile(`sed .* ` + path).FindString(bulktest.ReadFile(t, "../../"+path))
	for generation, script := range map[uint32]string{1: generation1Command, 2: "cat " + path} {
		manifest, err := exec.Command("sh", "-c", "cd ../..; "+script).Output()
		require.NoError(t, err)
		manifest, err = yaml.YAMLToJSON(manifest)
		require.NoError(t, err)
		usage, err := exec.Command(filepath.Join(binDirectory, serverNames[generation]), "--help").Output()
		require.NoError(t, err)
		statefulSets := gjson.GetBytes(manifest, `items.#(kind=="StatefulSet")#`).Array()
		require.Len(t, statefulSets, 5, "generation %d", generation)
		for _, statefulSet := range statefulSets {
			role := statefulSet.Get("spec.template.metadata.labels.role").Str
			require.Contains(t, string(usage), "\n  "+role+" ")
			require.Equal(t, role, statefulSet.Get("metadata.labels.role").Str, "`kubectl apply -l` selects it")
			address := statefulSet.Get(`spec.template.spec.containers.0.env.#(name=="SEGUE_ADVERTISE_ADDRESS").value`)
			for _, podIP := range []string{"127.0.0.1", "::1"} {
				host, _, err := net.SplitHostPort(strings.ReplaceAll(address.Str, "$(POD_IP)", podIP))
				require.NoError(t, err)
				require.Equal(t, podIP, host)
			}
		}
	}
}
