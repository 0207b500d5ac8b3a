package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRecordBytesAreLimitedOverAllCollections(t *testing.T) {
	runSimulation(t, Config{maxRecordBytes: 300 << 10}, func(c *testCluster) {
		c.startNodes(1, 1)
		leader, attributes := c.getLeader(), map[string][]byte{"large": make([]byte, 250<<10)}
		createLarge := func(name string) codes.Code {
			request := newCreateRequest(name, 2)
			request.Attributes = attributes
			return getCode(leader.CreateCollection(c.ctx, request))
		}
		alteredIDs := []uint64{c.createCollection("altered", 1), c.createCollection("refused", 1)}
		require.Equal(c, codes.OK, createLarge("first"))
		require.Equal(c, codes.InvalidArgument, createLarge("second"))
		collectionIDs := c.getTerm().mirror.GetDirectory().GetCollections()
		require.NotContains(c, collectionIDs, "second")
		for index, expected := range []codes.Code{codes.OK, codes.InvalidArgument} {
			alteration := &seguepb.AlterCollectionRequest{CollectionId: alteredIDs[index], Attributes: attributes}
			require.Equal(c, expected, getCode(leader.AlterCollection(c.ctx, alteration)))
		}
		require.Equal(c, codes.OK, c.dropCollection("altered"))

		require.Equal(c, codes.OK, getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "first"})))
		require.Equal(c, codes.OK, createLarge("second"))
		undrop := &seguepb.UndropCollectionRequest{CollectionId: collectionIDs["first"], Name: "first"}
		require.Equal(c, codes.InvalidArgument, getCode(leader.UndropCollection(c.ctx, undrop)))
	})
}

// stalledRestorer ends a restore only with its context.
type stalledRestorer struct{ idleMaintainer }

func (stalledRestorer) RestoreSnapshot(ctx context.Context, _ *seguepb.SnapshotRequest) (*seguepb.SnapshotList, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRunningRestoresCountTowardsTheLimitOnRecordBytes(t *testing.T) {
	runSimulation(t, Config{maxRecordBytes: 300 << 10}, func(c *testCluster) {
		c.newMaintainer = func() maintainer { return stalledRestorer{} }
		c.startNodes(1, 1)
		leader, attributes := c.getLeader(), map[string][]byte{"large": make([]byte, 250<<10)}
		record := &seguepb.CollectionRecord{Attributes: attributes}
		_, err := c.getTerm().mirror.UpdateDirectory(c.ctx, func(directory *seguepb.Directory) error {
			directory.Snapshots = map[string]*seguepb.Snapshot{"large": {Collection: record}}
			return nil
		})
		require.NoError(c, err)
		restoreSnapshot := func(name string, timeout time.Duration) codes.Code {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			defer cancel()
			_, err := leader.RestoreSnapshot(ctx, &seguepb.SnapshotRequest{Name: "large", CollectionName: name})
			return status.Code(err)
		}
		creation := newCreateRequest("created", 2)
		creation.Attributes = attributes

		c.running.Go(func() { restoreSnapshot("first", time.Minute) })
		time.Sleep(time.Second)
		require.Equal(c, codes.InvalidArgument, restoreSnapshot("second", time.Second))
		require.Equal(c, codes.InvalidArgument, getCode(leader.CreateCollection(c.ctx, creation)))
		require.Equal(c, codes.DeadlineExceeded, restoreSnapshot("first", time.Second), "a repetition is admitted")
		require.Equal(c, codes.InvalidArgument, restoreSnapshot("second", time.Second))
		time.Sleep(time.Minute)
		require.Equal(c, codes.OK, getCode(leader.CreateCollection(c.ctx, creation)))
	})
}
