package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryLinksNoLaterCodec(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, "github.com/segue-db/segue/internal/format/segment/segmentv1")
	for _, dependency := range dependencies {
		require.NotRegexp(t, `/internal/format/\w+/\w+v[2-9]|parquet|versitygw|etcd/server`, dependency)
	}
}
