// Package node is the runtime of every server process. It registers the node, checks the version gate,
// keeps the stream to the coordinator, serves the internal and HTTP ports, and drains. The work of a
// role is done by its components, one for each group of capabilities.
package node

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/security"
)

// The capabilities in a registration. Coordinators assign work by these alone, never by role name.
const (
	CapabilityProxy      = "proxy"
	CapabilityCoordinate = "coordinate"
	CapabilityQuery      = "query"
	CapabilityLog        = "log"
	CapabilityFlush      = "flush"
	CapabilityCompact    = "compact"
	CapabilityIndex      = "index"
)

// Component is one part of a role. It is created after the node has passed the gate check.
type Component interface {
	// Register adds the component's services to the internal port, before Run.
	Register(server grpc.ServiceRegistrar)
	// Run works until ctx ends, which it does after the drain permit. It then hands over or finishes its
	// work, ends its server streams and returns nil; the internal port and env stay usable until then.
	// An error ends the process.
	Run(ctx context.Context) error
	// ApplyDirective receives each directive, in order, on one goroutine. It must not block or modify the
	// directive. The next report acknowledges the directive.
	ApplyDirective(directive *seguepb.NodeDirective)
	// FillReport adds the component's state to a report. It must not block.
	FillReport(report *seguepb.NodeReport)
	// IsReady reports whether the component can do the work assigned to it.
	IsReady() bool
}

// ReadServer is a Component that serves framed.Reads on the internal port.
type ReadServer interface {
	ServeReads(ctx context.Context, connection *framed.Conn) error
}

// ReadIndexServer is a Component that serves framed.ReadIndexes on the internal port.
type ReadIndexServer interface {
	ServeReadIndexes(ctx context.Context, connection *framed.Conn) error
}

// Env is what a process's components share. A test may fill in only the exported fields that it needs.
type Env struct {
	// Registration has the node's ID, internal address and capabilities. It must not be modified.
	Registration *seguepb.NodeRegistration
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
	// HTTP is the multiplexer of the port that serves /metrics.
	HTTP       *http.ServeMux
	Store      objstore.Store
	Catalog    *catalog.Catalog
	Codecs     codec.Set
	Gate       *gate.Keeper
	Cache      *filecache.Cache
	Membership *membership.Client
	LogOwners  *LogOwnerRegistry
	Peers      *Peers
	ReadDialer framed.Dialer
	// Security authenticates the public port. It may be nil.
	Security *security.Policy
	// Log has each directive's log assignments before the components receive the directive.
	Log *wal.Client
	// Clock has the cluster time.
	Clock clustertime.Clock

	// checksLeaderRelease is false in a test whose leader has no Peer service.
	checksLeaderRelease bool
	changes             chan struct{}
	directive           atomic.Pointer[seguepb.NodeDirective]
	leader              atomic.Pointer[leader]
	drainRequested      atomic.Bool
	// isEjected is false without a stream, because only a leader knows that other proxies run.
	isEjected atomic.Bool
	// leaderMutex serializes the changes of leader and of leaderContactTime.
	leaderMutex sync.Mutex
	// directiveSender describes the coordinator that sent directive.
	directiveSender atomic.Pointer[seguepb.GetLeaderResponse]
	// leaderContactTime is the start of the last probe or stream that a leader has answered.
	leaderContactTime atomic.Pointer[time.Time]
	// hasLocalCertificateFault is set by certificateMonitor.
	hasLocalCertificateFault atomic.Bool
	logNodeHealth            logNodeHealth
	diskHealth               diskHealth
	storeLatency             storeLatency
	clockExchange            clockExchange
}

// HasCapability reports whether this node has capability.
func (e *Env) HasCapability(capability string) bool {
	return slices.Contains(e.Registration.GetCapabilities(), capability)
}

// NotifyChange sends a report to the coordinator now instead of at the next interval. It does not block.
func (e *Env) NotifyChange() { syncutil.Notify(e.changes) }

// GetDirective returns the last directive, or nil. It must not be modified.
func (e *Env) GetDirective() *seguepb.NodeDirective { return e.directive.Load() }

// IsDrainRequested reports whether the process has received SIGTERM.
func (e *Env) IsDrainRequested() bool { return e.drainRequested.Load() }

// IsEjected reports whether this proxy should hand its clients to its peers.
func (e *Env) IsEjected() bool { return e.isEjected.Load() }

// NewPacer returns a pacer that draws on the cluster's background budget, at conversion priority if
// conversion is set. It waits while there is no coordinator.
func (e *Env) NewPacer(conversion bool) objstore.Pacer {
	return func(ctx context.Context, byteCount int) error {
		for {
			connection, err := e.GetLeaderConnection()
			if err == nil {
				request := &seguepb.BudgetRequest{Bytes: uint64(byteCount), Conversion: conversion}
				if _, err = seguepb.NewCoordinatorClient(connection).AcquireBudget(ctx, request); err == nil {
					return nil
				}
			}
			if !syncutil.Sleep(ctx, 200*time.Millisecond) {
				return ctx.Err()
			}
		}
	}
}
