package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/model/column"
)

// upgradeWithWrongCanary stores a row with key, and runs an upgrade whose first query node sends wrong for right.
func upgradeWithWrongCanary(
	t *testing.T, key int64, right, wrong []byte, canaryDuration string,
) (items *collection, output string, err error) {
	release := badRelease{copyResponses: func(client io.Writer, server io.Reader) {
		buffer := make([]byte, 1<<20)
		for {
			count, err := server.Read(buffer)
			changed := bytes.ReplaceAll(buffer[:count], right, wrong)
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
	err = os.WriteFile(path, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)

	c := startCluster(t, localcluster.Config{Binaries: map[uint32]string{3: path}})
	flags, items := c.superviseNodes(), c.createCollection("items", 1)
	require.NoError(t, c.insertKey(c.ctx, "items", key))
	// The limits of failures and latency depend on the machine, and no answer is missing or late.
	output, err = badReleaseTest{collection: items}.runCommand(append([]string{
		"seguectl", "upgrade", "run", "--canary-duration=" + canaryDuration, "--max-search-p99=0",
		"--max-failure-fraction=0",
	}, flags...)...)
	return items, output, err
}

func TestUpgradeHaltsOnACanaryThatReturnsAWrongKey(t *testing.T) {
	t.Parallel()
	const key, wrongKey = 0x1234_5678_9abc_def0, 0x1234_5678_9abc_def1
	// The halt ends the observation.
	_, output, err := upgradeWithWrongCanary(
		t, key, column.Cast[byte]([]int64{key}), column.Cast[byte]([]int64{wrongKey}), "1m")
	require.Error(t, err)
	require.Regexp(t, `halted: the replicas of shard \d+ of collection "items" .* differ`, output)
	require.Len(t, regexp.MustCompile(`restart query-`).FindAllString(output, -1), 1)
}

func TestKnownBugUpgradePassesACanaryThatReturnsAWrongDistance(t *testing.T) {
	t.Parallel()
	const key, distance, wrongDistance = 1, 1 << 80, 1 << 81
	items, output, err := upgradeWithWrongCanary(
		t, key, column.Cast[byte]([]float32{distance}), column.Cast[byte]([]float32{wrongDistance}), "3s")
	if err != nil {
		require.Contains(t, output, "halted")
		knownbug.ExpectFailure(t, "BUG-2841", nil)
		return
	}
	canaryID := regexp.MustCompile(`restart (query-\d+)`).FindStringSubmatch(output)[1]
	for _, node := range items.readState().Nodes {
		if node.Role == "query" && node.ID != canaryID {
			require.NoError(t, node.Signal(syscall.SIGKILL))
		}
	}
	// The square of this element hides the other terms of the distance.
	query := makeVector(key)
	query[0] = 1 << 40
	queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte](query)}},
	}})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		result, _ := items.client.Search(items.ctx, &milvuspb.SearchRequest{
			CollectionName: items.name, Nq: 1, SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: "1"}},
			SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
		})
		return slices.Equal(result.GetResults().GetScores(), []float32{wrongDistance})
	}, time.Minute, 50*time.Millisecond)
	knownbug.ExpectFailure(t, "BUG-2841", fmt.Errorf("the upgrade has passed %s, which doubles a distance", canaryID))
}
