package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/model/column"
)

func TestKnownBugUpgradePassesACanaryThatAnswersWrongly(t *testing.T) {
	t.Parallel()
	const key, wrongKey = 0x1234_5678_9abc_def0, 0x1234_5678_9abc_def1
	release := badRelease{copyResponses: func(client io.Writer, server io.Reader) {
		buffer := make([]byte, 1<<20)
		for {
			count, err := server.Read(buffer)
			changed := bytes.ReplaceAll(
				buffer[:count],
				column.Cast[byte]([]int64{key}),
				column.Cast[byte]([]int64{wrongKey}),
			)
			if _, writeError := client.Write(changed); err != nil || writeError != nil {
				return
			}
		}
	}}
	// The relay serves one query node, which is the canary.
	path := filepath.Join(t.TempDir(), "segue")
	script := fmt.Sprintf("#!/bin/sh\n[ $1 = query ] && mkdir %q 2>/dev/null && exec %q \"$@\"\nexec %q \"$@\"\n",
		path+".canary", release.writeServer(t), filepath.Join(binDirectory, "segue"))
	syscall.ForkLock.RLock()
	err := os.WriteFile(path, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)

	c := startCluster(t, localcluster.Config{Binaries: map[uint32]string{3: path}})
	flags, items := c.superviseNodes(), c.createCollection("items", 1)
	require.NoError(t, c.insertKey(c.ctx, "items", key))
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for syncutil.Sleep(t.Context(), 20*time.Millisecond) {
			_, _ = c.readVersions("items", commonpb.ConsistencyLevel_Bounded)
		}
	})
	// The limits of failures and latency depend on the machine, and no answer is missing or late.
	output, err := badReleaseTest{collection: items}.runCommand(append([]string{
		"seguectl", "upgrade", "run", "--canary-duration=3s", "--min-recall=0.99", "--max-search-p99=0",
		"--max-failure-fraction=0",
	}, flags...)...)
	var violation error
	if err == nil {
		canaryID := regexp.MustCompile(`restart (query-\d+)`).FindStringSubmatch(output)[1]
		for _, node := range c.readState().Nodes {
			if node.Role == "query" && node.ID != canaryID {
				require.NoError(t, node.Signal(syscall.SIGKILL))
			}
		}
		require.Eventually(t, func() bool {
			versions, _ := c.readVersions("items", commonpb.ConsistencyLevel_Strong)
			return versions[wrongKey] != 0
		}, time.Minute, 50*time.Millisecond)
		violation = fmt.Errorf("the upgrade has passed %s, which returns the key %#x for %#x", canaryID, wrongKey, key)
	} else {
		require.Contains(t, output, "halted")
	}
	knownbug.ExpectFailure(t, "BUG-2841", violation)
}
