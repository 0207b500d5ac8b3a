package maintenance

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// BenchmarkStep measures a step after one manifest has changed.
func BenchmarkStep(b *testing.B) {
	for _, size := range []struct{ collectionCount, shardCount, segmentCount int }{{1000, 1, 2}, {1, 1250, 128}} {
		b.Run(fmt.Sprintf("%dx%dx%d", size.collectionCount, size.shardCount, size.segmentCount), func(b *testing.B) {
			store := objstore.NewMemory()
			env := &node.Env{Logger: slog.New(slog.DiscardHandler), Store: store, Catalog: catalog.New(store)}
			env.Gate = gate.NewKeeper(env.Catalog, 1)
			env.Gate.Observe(
				&seguepb.ClusterRecord{
					Header:              &seguepb.RecordHeader{Revision: 1},
					Gate:                gate.New(1),
					LogCount:            1,
					ConvertedGeneration: 1,
				},
			)
			mirror, err := catalog.LoadMirror(b.Context(), env.Catalog, 1)
			require.NoError(b, err)
			contents, collections := &seguepb.ShardContents{FlushSequence: 1}, map[string]uint64{}
			file := catalog.NewFileReference("segment", format.KindSegment, 1, []byte{1})
			require.NoError(b, objstore.Create(b.Context(), store, file.GetKey(), []byte{1}, nil))
			for index := range size.segmentCount {
				contents.Segments = append(
					contents.Segments,
					&seguepb.Segment{
						Id:       fmt.Sprint(index),
						RunId:    "r",
						RowCount: 125_000,
						Files:    []*seguepb.FileReference{file},
					},
				)
			}
			writeManifest := func(ctx context.Context, collectionID uint64, shardID uint32) {
				_, err := mirror.UpdateManifest(
					ctx,
					collectionID,
					shardID,
					func(manifest *seguepb.Manifest) error { manifest.Contents = contents; return nil },
				)
				require.NoError(b, err)
			}
			for index := range uint64(size.collectionCount) {
				collections[fmt.Sprint(index)] = index + 1
				_, err := mirror.UpdateCollection(b.Context(), index+1, func(record *seguepb.CollectionRecord) error {
					for shardID := range uint32(size.shardCount) {
						record.Shards = append(record.Shards, &seguepb.Shard{Id: shardID})
						writeManifest(b.Context(), index+1, shardID)
					}
					return nil
				})
				require.NoError(b, err)
			}
			_, err = mirror.UpdateDirectory(
				b.Context(),
				func(directory *seguepb.Directory) error { directory.Collections = collections; return nil },
			)
			require.NoError(b, err)
			manager := newManager(
				state.New(env, mirror, &testCluster{incompletePins: true}, nil),
				Config{},
				nil,
				nil,
				nil,
			)
			// Each step starts some of the first audits.
			for range size.collectionCount/10 + 1 {
				manager.cluster.RunStep(manager.scheduleLocked)
				manager.runner.WaitForJobs()
			}
			for b.Loop() {
				b.StopTimer()
				writeManifest(b.Context(), 1, 0)
				b.StartTimer()
				manager.cluster.RunStep(manager.scheduleLocked)
			}
		})
	}
}
