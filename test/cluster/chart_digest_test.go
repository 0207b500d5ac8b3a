package cluster

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKubernetesPodTemplateHasADigestOfItsResources(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("needs helm in PATH")
	}
	listDigests := func(memoryLimit string) []string {
		output, err := exec.CommandContext(t.Context(), "helm", "template", "shop", "../../deploy/helm/segue",
			"--set=generation=3,image=segue,s3.bucket=segue,etcd.endpoints=127.0.0.1:2379",
			"--set=roles.query.resources.limits.memory="+memoryLimit).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return regexp.MustCompile(`segue.io/settings: "\w+"`).FindAllString(string(output), -1)
	}
	require.Equal(t, listDigests("16Gi"), listDigests("16Gi"))
	require.NotEqual(t, listDigests("16Gi"), listDigests("32Gi"))
}
