package cluster

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/ingest/vectorfile"
	"github.com/segue-db/segue/internal/ops/bulk"
)

// interleavingService calls writeOtherRows before its first upsert, or between two attempts of it if isResent.
type interleavingService struct {
	milvuspb.MilvusServiceClient
	once           sync.Once
	isResent       bool
	writeOtherRows func()
}

func (s *interleavingService) Upsert(
	ctx context.Context, request *milvuspb.UpsertRequest, options ...grpc.CallOption,
) (*milvuspb.MutationResult, error) {
	s.once.Do(func() {
		if s.isResent {
			_, _ = s.MilvusServiceClient.Upsert(ctx, request, options...)
		}
		s.writeOtherRows()
	})
	return s.MilvusServiceClient.Upsert(ctx, request, options...)
}

func TestImportKeepsRowsThatAreWrittenAfterItsRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	service := milvuspb.NewMilvusServiceClient(c.admin.GetConnection())
	makeOptions := func(name string, values ...float32) bulk.ImportOptions {
		path := filepath.Join(t.TempDir(), "rows.fvecs")
		require.NoError(t, os.WriteFile(path, vectorfile.AppendFvecs(nil, values, 2), 0o644))
		return bulk.ImportOptions{Collection: name, Paths: []string{path}, Create: true}
	}
	importRows := func(options bulk.ImportOptions) {
		_, err := bulk.Import(c.ctx, service, options)
		assert.NoError(t, err)
	}

	other := makeOptions("concurrent", 5, 6, 7, 8)
	interleaving := &interleavingService{MilvusServiceClient: service, writeOtherRows: func() { importRows(other) }}
	_, err := bulk.Import(c.ctx, interleaving, makeOptions("concurrent", 1, 2, 3, 4))
	require.ErrorContains(t, err, "--first-key")
	c.requireRows("concurrent", `{"id":0,"vector":[5.0,6.0]}`+"\n"+`{"id":1,"vector":[7.0,8.0]}`+"\n")
	other.FirstKey = new(int64(0))
	importRows(other)

	update := makeOptions("resent", 5, 6)
	update.FirstKey, update.Replace = new(int64(0)), true
	interleaving = &interleavingService{
		MilvusServiceClient: service,
		isResent:            true,
		writeOtherRows:      func() { importRows(update) },
	}
	_, err = bulk.Import(c.ctx, interleaving, makeOptions("resent", 1, 2, 3, 4))
	require.NoError(t, err)
	c.requireRows("resent", `{"id":0,"vector":[5.0,6.0]}`+"\n"+`{"id":1,"vector":[3.0,4.0]}`+"\n")
}
