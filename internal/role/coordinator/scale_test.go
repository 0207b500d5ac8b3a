package coordinator

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// BenchmarkPass times a pass without changes for 1,000 query nodes and 1,000 collections of 4 shards with
// 4 replicas, and reports the first pass, which places every replica.
func BenchmarkPass(b *testing.B) {
	mirror, err := catalog.LoadMirror(b.Context(), catalog.New(objstore.NewMemory()), 1)
	require.NoError(b, err)
	config := Config{ReplicaCount: 4}.withDefaults()
	s := newScheduler(
		config,
		slog.New(slog.DiscardHandler),
		"leader",
		mirror,
		&seguepb.ClusterRecord{Gate: gate.New(2), LogCount: 16},
	)
	editor := newCatalogEditor(mirror, s, nil)
	for index := range uint64(1000) {
		creation, err := mirror.BeginCreation(b.Context())
		require.NoError(b, err)
		require.NoError(
			b,
			editor.writeCollection(b.Context(), creation, newCreateRequest(fmt.Sprint("collection-", index), 4), nil),
		)
	}
	for capability, count := range map[string]int{node.CapabilityQuery: 1000, node.CapabilityProxy: 16, node.CapabilityLog: 16} {
		for index := range count {
			registration := newRegistration(fmt.Sprint(capability, "-", index), 2, capability)
			s.applyReport(
				s.openSession(registration, time.Now()),
				&seguepb.NodeReport{Registration: registration, Ready: true},
			)
		}
	}
	s.startTime = time.Now().Add(-maxSettlingPeriod)
	start := time.Now()
	s.runPass()
	firstPassDuration := time.Since(start)
	require.Len(b, s.replicas, 4000)
	for b.Loop() {
		s.runPass()
	}
	b.ReportMetric(firstPassDuration.Seconds()*1000, "first-pass-ms")
	b.ReportMetric(float64(proto.Size(s.assignment)), "assignment-bytes")
	b.ReportMetric(float64(proto.Size(s.routing)), "routing-bytes")
}
