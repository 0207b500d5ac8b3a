package query

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (f *fixture) buildNodeReport() *seguepb.NodeReport {
	report := &seguepb.NodeReport{}
	f.component.FillReport(report)
	return report
}

func (f *fixture) getLoadProgress() uint64 {
	return f.buildNodeReport().GetRequestCounts().GetLoadProgress()
}

func TestNodeReportsItsDownloadsAndItsReplayUntilItIsReady(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		manifest := f.commitManifest(segmentv1.Codec{})
		for range 200 {
			f.appendChunk(recordv1.Codec{})
		}
		var fileBytes uint64
		for _, file := range catalog.ListFiles(manifest.GetContents()) {
			fileBytes += file.GetSizeBytes()
		}
		released := make(chan struct{})
		f.nodeStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if strings.HasPrefix(request.Key, "logs/") {
				<-released
				time.Sleep(100 * time.Millisecond)
			}
			return apply()
		})
		require.NotNil(f.t, f.buildNodeReport().GetRequestCounts().LoadProgress)
		f.assignManifest(manifest)
		loadedProgress := f.getLoadProgress()
		close(released)
		require.Equal(f.t, 2*fileBytes, loadedProgress, "each byte is downloaded and verified")

		time.Sleep(time.Minute)
		require.Nil(f.t, f.buildNodeReport().GetRequestCounts())
		require.Positive(f.t, f.buildNodeReport().GetHeap().GetObjectBytes())
		servingProgress := f.getReplica().startup.progress.Load()
		require.Greater(f.t, servingProgress, loadedProgress)

		f.appendChunk(recordv1.Codec{})
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		require.Equal(f.t, servingProgress, f.getReplica().startup.progress.Load(), "later loads and writes")
	})
}

func TestLoadThatKeepsFailingStopsCountingAsProgress(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		manifest := f.commitManifest(segmentv1.Codec{})
		manifest.Contents.Segments[0].Files[0].Checksum++
		f.assignManifest(manifest)
		time.Sleep(time.Minute)
		progress := f.getLoadProgress()
		require.Positive(f.t, progress)
		time.Sleep(time.Minute)
		require.Equal(f.t, progress, f.getLoadProgress())
	})
}
