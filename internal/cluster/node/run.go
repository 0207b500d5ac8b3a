package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/buildinfo"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	stopTimeout       = 10 * time.Second
	serverStopTimeout = 200 * time.Millisecond
	cacheRetention    = 10 * time.Minute
)

// Config describes one node.
type Config struct {
	ID, Role string
	// Zone is the failure domain of the node's machine, or empty.
	Zone         string
	Generation   format.Generation
	Capabilities []string
	Codecs       codec.Set
	// NewComponents creates the role's components. A proxy must be the last.
	NewComponents func(env *Env) ([]Component, error)
	// AddHTTPRoutes, if set, is called before the HTTP port opens.
	AddHTTPRoutes func(env *Env)
	// GetDroppedLogLineCount is optional.
	GetDroppedLogLineCount func() uint64

	ListenAddress string
	// AdvertiseAddress is the internal port as other nodes reach it; it defaults to the listener's address.
	AdvertiseAddress  string
	HTTPListenAddress string
	// DialProxyAddress, if set, is an HTTP CONNECT proxy for every outbound connection.
	DialProxyAddress string
	CacheDirectory   string
	S3               objstore.S3Config
	Etcd             membership.Config
	// Security may be nil, which turns authentication and TLS off.
	Security *security.Policy
	// LogCount and InitialGeneration apply if this node creates the cluster. The default of the latter is Generation.
	LogCount          uint32
	InitialGeneration format.Generation
	// DrainDuration is how long a stopping proxy may still serve requests. It is added to stopTimeout.
	DrainDuration time.Duration
	// IsStandalone lets the node stop without a permit if no other nodes can take its work.
	IsStandalone bool
}

// process is the state of a running node.
type process struct {
	config  Config
	env     *Env
	store   *objstore.S3
	binding *binding
	// hasProvenBucket and verificationFailureTime are used only by the registration's goroutine.
	hasProvenBucket bool
	// verificationFailureTime is when no verifying peer answered for the first time.
	verificationFailureTime time.Time
	// fail ends the process without draining.
	fail          context.CancelCauseFunc
	gateChecked   atomic.Bool
	skipsPermit   atomic.Bool
	leaderChanges chan struct{}
	drainChanges  chan struct{}
	components    atomic.Pointer[[]Component]
	bucketHealth  bucketHealth
}

// Run runs a node until it has drained after drainRequested is closed, or until ctx ends. It returns
// gate.ErrRefused if the binary must not run in the cluster.
func Run(ctx context.Context, config Config, drainRequested <-chan struct{}, logger *slog.Logger) error {
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = listener.Addr().String()
	}
	processContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p := &process{
		config:        config,
		fail:          fail,
		leaderChanges: make(chan struct{}, 1),
		drainChanges:  make(chan struct{}, 1),
	}
	if err := p.createEnv(logger); err != nil {
		return err
	}
	defer p.env.Membership.Close()
	defer p.env.Peers.Close()
	defer p.env.Log.Close()
	unlockCache, err := p.env.Cache.LockDirectory(config.ID)
	if err != nil {
		return err
	}
	defer unlockCache()
	p.env.LogOwners.self = &seguepb.LogOwner{NodeId: config.ID, LockIds: listLockIDs(config, listener.Addr())}
	if config.AddHTTPRoutes != nil {
		config.AddHTTPRoutes(p.env)
	}
	httpListener, err := net.Listen("tcp", config.HTTPListenAddress)
	if err != nil {
		return err
	}
	httpServer := &http.Server{
		Handler: p.env.HTTP, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer httpServer.Close()
	go func() { _ = httpServer.Serve(config.Security.WrapHTTPListener(httpListener)) }()
	go func() {
		select {
		case <-drainRequested:
			p.requestDrain(processContext)
		case <-processContext.Done():
		}
	}()

	var background sync.WaitGroup
	fail(p.serve(processContext, listener, &background))
	background.Wait()
	if err := context.Cause(processContext); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (p *process) createEnv(logger *slog.Logger) (err error) {
	config := p.config
	dial := newDialer(config.DialProxyAddress)
	config.S3.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
	config.Etcd.Dial = newEtcdDialer(config.DialProxyAddress)
	if p.store, err = objstore.NewS3(config.S3); err != nil {
		return err
	}
	p.binding = &binding{nodeID: config.ID, logger: logger}
	identity := &p.binding.identity
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.env = &Env{
		Registration: &seguepb.NodeRegistration{
			Id: config.ID, Incarnation: rand.Uint64(), Role: config.Role, Generation: config.Generation,
			Address: config.AdvertiseAddress, Capabilities: config.Capabilities, Zone: config.Zone,
			ReadVersions: config.Codecs.GetRanges(), WriteVersions: config.Codecs.GetRanges(),
			CoreCount: uint32(runtime.GOMAXPROCS(0)), Features: uint64(feature.GetSupported()),
			Build: buildinfo.GetVersion(),
		},
		Logger: logger, Metrics: metrics, HTTP: http.NewServeMux(), Store: p.store, Catalog: catalog.New(p.store),
		Codecs: config.Codecs, Security: config.Security, changes: make(chan struct{}, 1), checksLeaderRelease: true,
		Peers: NewPeers(append(config.Security.GetNodeDialOptions(),
			identity.GetDialOption(), grpc.WithContextDialer(dial.dialRawSocket))...),
	}
	p.env.ReadDialer = framed.Dialer{DialTCP: dial, Security: config.Security, Cluster: identity}
	p.env.Gate = gate.NewKeeper(p.env.Catalog, config.Generation)
	p.env.Log = wal.NewClient(wal.ClientConfig{
		Store:               p.store,
		Catalog:             p.env.Catalog,
		Logger:              logger,
		DialReadIndexes:     p.dialReadIndexes,
		Connect:             func(address string) (grpc.ClientConnInterface, error) { return p.env.Peers.GetConnection(address) },
		RefreshGate:         p.env.Gate.ObserveDowngrade,
		GetMaxRecordVersion: p.env.Gate.GetMaxRecordVersion,
	})
	p.env.HTTP.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	p.env.HTTP.HandleFunc(
		"GET /healthz",
		func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") },
	)
	p.env.HTTP.HandleFunc("GET /readyz", p.serveReadiness)
	if p.env.Cache, err = filecache.New(config.CacheDirectory, p.store, logger); err != nil {
		return err
	}
	config.Etcd.GetExpectedID = func() string { return p.env.Gate.GetCluster().GetEtcdId() }
	if p.env.Membership, err = membership.New(config.Etcd, logger); err != nil {
		return err
	}
	p.env.LogOwners = &LogOwnerRegistry{catalog: p.env.Catalog, keeper: p.env.Gate}
	p.binding.keeper, p.binding.etcd, p.binding.owners = p.env.Gate, p.env.Membership, p.env.LogOwners
	p.registerMetrics()
	return nil
}

func (p *process) isReady() bool {
	components, directive := p.components.Load(), p.env.GetDirective()
	return components != nil && directive != nil && !directive.GetDrainPermitted() && !p.env.IsEjected() &&
		areReady(*components)
}

func (p *process) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if !p.isReady() {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// requestDrain stops at once a node that has not yet received any work.
func (p *process) requestDrain(ctx context.Context) {
	if p.config.IsStandalone && !p.hasSubstitutes(ctx) {
		p.skipsPermit.Store(true)
	} else {
		p.env.drainRequested.Store(true)
	}
	p.env.Logger.Info("drain requested")
	if p.env.GetDirective() == nil {
		p.fail(nil)
	}
	syncutil.Notify(p.drainChanges)
	p.env.NotifyChange()
}

// hasSubstitutes reports whether other registered nodes are known to have each capability of this one.
func (p *process) hasSubstitutes(ctx context.Context) bool {
	nodes, err := p.env.Membership.ListNodes(ctx)
	if err != nil {
		return namesOtherNode(p.env.GetDirective(), p.env.Registration.GetAddress())
	}
	return !slices.ContainsFunc(p.config.Capabilities, func(capability string) bool {
		return !slices.ContainsFunc(nodes, func(other *seguepb.NodeRegistration) bool {
			return other.GetId() != p.config.ID && slices.Contains(other.GetCapabilities(), capability)
		})
	})
}

// namesOtherNode reports whether directive has a log node or a serving replica at another address than ownAddress.
func namesOtherNode(directive *seguepb.NodeDirective, ownAddress string) bool {
	return len(listOtherAddresses(directive, ownAddress)) > 0
}

// joinCluster returns when the node is registered and has passed its checks.
func (p *process) joinCluster(ctx context.Context, background *sync.WaitGroup) error {
	storeChecked := make(chan struct{})
	background.Go(func() {
		if err := p.checkStore(ctx); err != nil {
			p.fail(err)
		} else {
			close(storeChecked)
		}
	})
	if err := p.openCluster(ctx); err != nil {
		return err
	}
	joined := make(chan struct{})
	markJoined := sync.OnceFunc(func() { close(joined) })
	background.Go(func() {
		p.fail(p.env.Membership.KeepRegistered(ctx, p.env.Registration, membership.RegistrationHooks{
			Check: func(ctx context.Context) error {
				// While etcd is down the node keeps working: it polls the gate, and no finalization can list nodes.
				p.gateChecked.Store(false)
				return p.runChecks(ctx, storeChecked)
			},
			OnChecked: func() {
				p.gateChecked.Store(true)
				markJoined()
				p.env.NotifyChange()
			},
			SetLeader: p.setLeader,
		}))
	})
	select {
	case <-joined:
		background.Go(func() { p.fail(p.pollCluster(ctx)) })
		background.Go(func() { p.probeUploads(ctx) })
		background.Go(func() { p.answerRelayedProbes(ctx) })
		if p.env.HasCapability(CapabilityLog) {
			background.Go(func() { p.stopOnUnsafeStore(ctx) })
		}
		if p.env.HasCapability(CapabilityCoordinate) {
			background.Go(func() { p.collectProbes(ctx) })
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runChecks runs after each registration. It also waits for the test of the store, which runs meanwhile.
func (p *process) runChecks(ctx context.Context, storeChecked <-chan struct{}) error {
	if err := p.checkRegistration(ctx); err != nil {
		return err
	}
	if err := p.checkIdentity(ctx); err != nil {
		return err
	}
	select {
	case <-storeChecked:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *process) setLeader(address string) {
	if p.env.ReplaceLeader(address) {
		syncutil.Notify(p.leaderChanges)
	}
}

func (p *process) serve(ctx context.Context, listener net.Listener, background *sync.WaitGroup) error {
	if err := p.joinCluster(ctx, background); err != nil {
		return err
	}
	background.Go(func() { p.env.Cache.WatchFiles(ctx) })
	if p.env.usesCacheDisk() {
		background.Go(func() { p.env.diskHealth.runProbes(ctx, p.env.Cache.ProbeDisk) })
	}
	components, err := p.config.NewComponents(p.env)
	if err != nil {
		return err
	}
	identity := &p.binding.identity
	options := append(p.config.Security.GetNodeServerOptions(), identity.GetServerOptions()...)
	server := NewServer(append(options, grpc.UnknownServiceHandler(refuseUnservedMethod))...)
	seguepb.RegisterPeerServer(server, peerService{env: p.env})
	defer func() {
		timer := time.AfterFunc(serverStopTimeout, server.Stop)
		defer timer.Stop()
		server.GracefulStop()
	}()
	var running []runningComponent
	for _, component := range components {
		component.Register(server)
		if reads, isReadServer := component.(ReadServer); isReadServer {
			listener = p.serveFrames(listener, framed.Reads, reads.ServeReads)
		}
		if indexes, isReadIndexServer := component.(ReadIndexServer); isReadIndexServer {
			listener = p.serveFrames(listener, framed.ReadIndexes, indexes.ServeReadIndexes)
		}
		running = append(running, startComponent(ctx, component, p.fail))
	}
	p.components.Store(&components)
	go func() { _ = server.Serve(rawListener{listener}) }()
	coordinatorSession := &session{
		env: p.env, components: components, gateChecked: &p.gateChecked, leaderChanges: p.leaderChanges,
		drainChanges: p.drainChanges, getRequestCounts: p.store.GetRequestCounts, resolveDuplicate: p.resolveDuplicate,
		bucketHealth: &p.bucketHealth, handleBrokenStream: p.deposeCrashedLeader,
	}
	background.Go(func() { coordinatorSession.run(ctx) })
	background.Go(func() { p.env.followClusterTime(ctx) })
	background.Go(func() { p.followPeersWithoutEtcd(ctx) })
	if p.env.HasCapability(CapabilityLog) {
		background.Go(func() { p.env.probeLeader(ctx) })
	}
	if p.env.Security.GetNodeServerTLS() != nil {
		background.Go(func() { p.monitorCertificate(ctx) })
	}
	p.env.Logger.Info("node started", "generation", p.config.Generation, "address", p.config.AdvertiseAddress)

	p.waitForPermit(ctx)
	p.stopComponents(running)
	p.withdrawAfterDrain(ctx)
	return nil
}

func (p *process) serveFrames(listener net.Listener, protocol framed.Protocol, handle framed.Handler) net.Listener {
	identity := &p.binding.identity
	release := fmt.Sprintf("%s, generation %d", buildinfo.GetVersion(), p.config.Generation)
	return framed.Serve(
		listener, protocol, p.config.Security, identity, feature.GetSupported(), release, p.env.Logger, handle,
	)
}

func (p *process) dialReadIndexes(ctx context.Context, address string) (wal.FramedConnection, error) {
	dialer := p.env.ReadDialer
	dialer.Protocol = framed.ReadIndexes
	return dialer.Dial(ctx, address)
}

// waitForPermit returns when the node may stop or ctx ends. Meanwhile it removes unused cache files.
func (p *process) waitForPermit(ctx context.Context) {
	cleanup := time.NewTicker(time.Minute)
	defer cleanup.Stop()
	loggedBlocker := ""
	for !p.skipsPermit.Load() && (!p.env.IsDrainRequested() || !p.env.GetDirective().GetDrainPermitted()) {
		if blocker := p.env.GetDirective().GetDrainBlocker(); blocker != loggedBlocker && blocker != "" {
			loggedBlocker = blocker
			p.env.Logger.Info("waiting for a drain permit", "blocker", blocker)
		}
		select {
		case <-ctx.Done():
			return
		case <-p.drainChanges:
		case <-cleanup.C:
			if err := p.env.Cache.RemoveUnused(cacheRetention); err != nil {
				p.env.Logger.Warn("cannot clean the cache directory", "error", err)
			}
		}
	}
	p.env.Logger.Info("drain permitted; stopping")
}
