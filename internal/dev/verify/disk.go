package verify

import (
	"context"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// injectCacheDamage restarts nodes on an empty, an old or a corrupt cache directory.
func (r *run) injectCacheDamage(ctx context.Context, random *rand.Rand) {
	role := drawElement(random, localcluster.RoleQuery, localcluster.RoleQuery, localcluster.RoleData, "")
	nodes, damage := r.drawNodes(random, role), drawElement(random, "empty", "old", "corrupt", "corrupt")
	if role == "" {
		nodes = r.drawNodes(random)
	}
	if damage == "old" {
		for _, node := range nodes {
			// Files that the node deletes meanwhile end the copy early, which is another old state.
			_ = os.CopyFS(r.cluster.GetDataDirectory(node.ID+".old"), os.DirFS(r.cluster.GetDataDirectory(node.ID)))
		}
		syncutil.Sleep(ctx, drawDuration(random, 2*time.Second, 5*time.Second))
	}
	r.addEvent("restart %v with cache=%s", getIDs(nodes), damage)
	for _, node := range nodes {
		directory := r.cluster.GetDataDirectory(node.ID)
		// No rollout or other fault may start the node meanwhile: a file must not change while it is mapped.
		_ = r.cluster.KillAndEditCache(ctx, node.ID, func() {
			if damage == "corrupt" {
				corruptFiles(directory, random)
			} else if os.RemoveAll(directory) == nil && damage == "old" {
				_ = os.Rename(r.cluster.GetDataDirectory(node.ID+".old"), directory)
			}
		})
		r.launchNode(ctx, node.ID, localcluster.NodeOptions{})
	}
}

// corruptFiles flips a bit in, truncates or zeroes most of the files under directory.
func corruptFiles(directory string, random *rand.Rand) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		if len(data) == 0 {
			return nil
		}
		switch offset := random.IntN(len(data)); random.IntN(5) {
		case 0, 1:
			data[offset] ^= 1 << random.IntN(8)
		case 2:
			data = data[:offset]
		case 3:
			clear(data[offset:])
		}
		return os.WriteFile(path, data, 0o600)
	})
}

// injectFullDisk makes the file writes of running nodes fail after their first bytes.
func (r *run) injectFullDisk(ctx context.Context, random *rand.Rand) {
	nodes := r.drawNodes(
		random,
		localcluster.RoleQuery,
		localcluster.RoleData,
		localcluster.RoleStream,
		localcluster.RoleIndex,
	)
	duration, limitBytes := 2*time.Second+drawFaultDuration(random), drawElement[uint64](random, 0, 4096)
	r.addEvent("limit the files of %v to %d bytes for %s", getIDs(nodes), limitBytes, duration)
	for _, node := range nodes {
		_ = limitFileSize(node.Process, limitBytes)
	}
	syncutil.Sleep(ctx, duration)
	for _, node := range nodes {
		_ = limitFileSize(node.Process, math.MaxUint64)
	}
}
