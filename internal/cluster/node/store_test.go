package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func requireNoProbe(t *testing.T, config objstore.S3Config) {
	store, err := objstore.NewS3(config)
	require.NoError(t, err)
	probes, err := store.List(t.Context(), objstore.ProbePrefix, "", 0)
	require.NoError(t, err)
	require.Empty(t, probes)
}

func TestABinaryThatTheGateRefusesDuringItsStoreCheckLeavesNoProbe(t *testing.T) {
	f := newFixture(t)
	f.commitGeneration2()
	// The refusal arrives after the probe's first PUTs, and before its listing.
	f.interceptStore(func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/cluster") {
			time.Sleep(100 * time.Millisecond)
		} else if request.URL.Query().Has("list-type") {
			time.Sleep(200 * time.Millisecond)
		}
	})
	f.startNode()
	require.ErrorIs(t, f.waitForExit(), gate.ErrRefused)
	requireNoProbe(t, f.config.S3)
}

func TestAStoreWhoseListingsLagIsRefused(t *testing.T) {
	f := newFixture(t)
	controlURL, conditions := f.config.S3.Endpoint+emulator.StoreControlPath, emulator.Conditions{ListingLagSeconds: 60}
	require.NoError(t, emulator.CallControl(t.Context(), http.MethodPut, controlURL, conditions, nil))
	// The node's other checks finish first.
	f.interceptStore(func(request *http.Request) {
		if request.URL.Query().Has("list-type") {
			time.Sleep(500 * time.Millisecond)
		}
	})
	f.startNode()
	require.ErrorIs(t, f.waitForExit(), objstore.ErrStaleRead)
	f.requireNotStarted()
}
