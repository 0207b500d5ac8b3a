package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestNodeRestoresOnlyAFileThatItHasCached(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		uncached := catalog.ListFiles(f.commitManifest(segmentv1.Codec{}).GetContents())[0]
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		f.requireRowCount(true, 1)
		ctx, restorer, files := f.t.Context(), fileRestorer{
			env: f.component.env,
		}, catalog.ListFiles(
			manifest.GetContents(),
		)
		missing, corrupt := files[0], files[1]
		for _, key := range []string{uncached.GetKey(), missing.GetKey(), corrupt.GetKey()} {
			require.NoError(f.t, f.store.Delete(ctx, key))
		}
		require.NoError(f.t, objstore.Create(ctx, f.store, corrupt.GetKey(), []byte("corrupt"), nil))

		for _, file := range files[:2] {
			_, err := restorer.RestoreFile(ctx, file)
			require.NoError(f.t, err)
			require.NoError(f.t, catalog.VerifyFile(ctx, f.store, file))
		}
		_, err := restorer.RestoreFile(ctx, uncached)
		require.ErrorIs(f.t, err, objstore.ErrNotFound)
	})
}

func TestFailedUploadOfACachedFileIsUnavailable(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		f.nodeStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" {
				return objstore.ErrNotFound
			}
			return apply()
		})
		restorer := fileRestorer{env: f.component.env}
		_, err := restorer.RestoreFile(f.t.Context(), catalog.ListFiles(manifest.GetContents())[0])
		require.Equal(f.t, codes.Unavailable, status.Code(err))
	})
}
