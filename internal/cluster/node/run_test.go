package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const waitTimeout = 30 * time.Second

// fixture runs one generation-1 node without components.
type fixture struct {
	t        *testing.T
	etcd     *emulatortest.Etcd
	registry *membership.Client
	bucket   *catalog.Catalog
	config   Config
	started  chan struct{}
	result   chan error
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, etcd: emulatortest.StartEtcd(t), started: make(chan struct{}), result: make(chan error, 1)}
	f.config = Config{
		ID:                "query-1",
		Role:              "query",
		Generation:        1,
		ListenAddress:     "127.0.0.1:0",
		HTTPListenAddress: "127.0.0.1:0",
		LogCount:          1,
		CacheDirectory:    t.TempDir(),
		S3:                emulatortest.StartStore(t),
		Etcd:              membership.Config{Endpoints: []string{f.etcd.Address}},
		Codecs: codec.Set{
			Segments:   format.Codecs[segment.Codec]{segmentv1.Codec{}},
			Records:    format.Codecs[record.Codec]{recordv1.Codec{}},
			Indexes:    format.Codecs[index.Codec]{indexv1.Codec{}},
			Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}},
		},
		NewComponents: func(*Env) ([]Component, error) {
			close(f.started)
			return nil, nil
		},
	}
	store, err := objstore.NewS3(f.config.S3)
	require.NoError(t, err)
	f.bucket = catalog.New(store)
	f.registry, err = membership.New(f.config.Etcd, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.registry.Close() })
	return f
}

func (f *fixture) startNode() {
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	running.Go(func() { f.result <- Run(f.t.Context(), f.config, nil, slog.New(slog.DiscardHandler)) })
}

func (f *fixture) waitForStart() {
	select {
	case <-f.started:
	case err := <-f.result:
		require.FailNow(f.t, "the node exited", "%v", err)
	case <-time.After(waitTimeout):
		require.FailNow(f.t, "the node did not start")
	}
}

func (f *fixture) waitForExit() (err error) {
	select {
	case err = <-f.result:
	case <-time.After(waitTimeout):
		require.FailNow(f.t, "the node did not exit")
	}
	return err
}

func (f *fixture) commitGeneration2() {
	_, err := f.bucket.UpdateCluster(context.Background(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate = gate.New(2)
		return nil
	})
	assert.NoError(f.t, err)
}

// interceptStore calls intercept before each of the node's requests to the store.
func (f *fixture) interceptStore(intercept func(*http.Request)) {
	target, err := url.Parse(f.config.S3.Endpoint)
	require.NoError(f.t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(request)
		forwarder.ServeHTTP(writer, request)
	}))
	f.t.Cleanup(server.Close)
	f.config.S3.Endpoint = server.URL
}

// commitAtRegistration commits the gate in runAtRegistration, once.
func (f *fixture) commitAtRegistration(isArmed *atomic.Bool) {
	f.runAtRegistration(func() bool { return isArmed.Swap(false) }, f.commitGeneration2)
}

// runAtRegistration runs change, if isDue, just before each read of the cluster record that finds the node
// registered but not yet checked. A node that read the record only before it registered misses the change.
func (f *fixture) runAtRegistration(isDue func() bool, change func()) {
	f.interceptStore(func(request *http.Request) {
		if request.Method != http.MethodGet || !strings.HasSuffix(request.URL.Path, "/"+catalog.ClusterKey) {
			return
		}
		nodes, _ := f.registry.ListNodes(request.Context())
		if slices.ContainsFunc(nodes, func(node *seguepb.NodeRegistration) bool { return !node.GetGateChecked() }) &&
			isDue() {
			change()
		}
	})
}

func TestANodeReadsTheGateAfterItRegisters(t *testing.T) {
	f := newFixture(t)
	var isArmed atomic.Bool
	isArmed.Store(true)
	f.commitAtRegistration(&isArmed)
	f.startNode()
	require.ErrorIs(t, f.waitForExit(), gate.ErrRefused)
	select {
	case <-f.started:
		require.Fail(t, "a refused node created its components")
	default:
	}
}

func TestANodeReadsTheGateAgainAfterALostLease(t *testing.T) {
	f := newFixture(t)
	var isArmed atomic.Bool
	f.commitAtRegistration(&isArmed)
	f.startNode()
	f.waitForStart()
	isArmed.Store(true)
	f.etcd.RestartEmpty(t)
	require.ErrorIs(t, f.waitForExit(), gate.ErrRefused)
}

func TestAnOldNodeExitsOnACommittedGateWithoutEtcd(t *testing.T) {
	f := newFixture(t)
	f.startNode()
	f.waitForStart()
	f.etcd.Stop()
	f.commitGeneration2()
	require.ErrorIs(t, f.waitForExit(), gate.ErrRefused)
}

func TestAStoreThatIgnoresAConditionIsRefused(t *testing.T) {
	f := newFixture(t)
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"1"`)
		switch request.Method {
		case http.MethodGet:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case http.MethodDelete:
			writer.WriteHeader(http.StatusNoContent)
		}
	}))
	t.Cleanup(store.Close)
	f.config.S3.Endpoint = store.URL
	f.startNode()
	require.ErrorIs(t, f.waitForExit(), objstore.ErrConditionIgnored)
}

func TestAWrongSecretKeyEndsTheNodeWithoutAppearingInTheError(t *testing.T) {
	f := newFixture(t)
	f.config.S3.SecretKey = "wrong-secret-key"
	f.startNode()
	err := f.waitForExit()
	require.ErrorIs(t, err, objstore.ErrRejected)
	require.NotContains(t, err.Error(), f.config.S3.SecretKey)
}
