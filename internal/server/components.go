package server

import (
	"github.com/spf13/pflag"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/role/coordinator"
	"github.com/segue-db/segue/internal/role/logowner"
	"github.com/segue-db/segue/internal/role/proxy"
	"github.com/segue-db/segue/internal/role/query"
	"github.com/segue-db/segue/internal/role/worker"
)

func (o *options) addComponentFlags(flags *pflag.FlagSet) {
	if o.hasCapability(node.CapabilityProxy) {
		flags.StringVar(
			&o.proxy.PublicListenAddress,
			"public-listen",
			"127.0.0.1:19530",
			"address of the port for clients and seguectl",
		)
		flags.IntVar(
			&o.proxy.MaxConcurrentReads,
			"max-concurrent-reads",
			0,
			"reads in progress above which more are refused (default 32768)",
		)
		flags.IntVar(
			&o.proxy.MaxWriteBytes,
			"max-write-bytes",
			0,
			"bytes of writes in progress above which more are refused (default 256 MiB)",
		)
		flags.IntVar(
			&o.proxy.MaxRequestMemoryBytes,
			"max-request-memory-bytes",
			0,
			"memory of requests in progress above which more are refused unread (default 512 MiB)",
		)
		flags.DurationVar(
			&o.proxy.MaxBatchDelay,
			"max-batch-delay",
			0,
			"time for which a read may wait to be sent with others; negative for none (default 4ms)",
		)
		flags.DurationVar(
			&o.proxy.DrainDelay,
			"drain-delay",
			0,
			"time for the load balancer to notice a failing /readyz (default 300ms)",
		)
		flags.DurationVar(
			&o.proxy.DrainTimeout,
			"drain-timeout",
			0,
			"time for the running requests to finish at a stop (default 1m)",
		)
	}
	if o.hasCapability(node.CapabilityQuery) {
		flags.DurationVar(
			&o.query.IteratorPause,
			"iterator-pause",
			0,
			"time after a page for which a search iterator delays a restart or a move (default 1m)",
		)
	}
	if o.hasCapability(node.CapabilityCoordinate) {
		maintenance := &o.coordinator.Maintenance
		flags.IntVar(
			&o.coordinator.ReplicaCount,
			"replicas",
			0,
			"replicas of each shard, unless the collection sets its own (default 2)",
		)
		flags.DurationVar(
			&o.coordinator.CrashGracePeriod,
			"crash-grace-period",
			0,
			"time that an unreachable node keeps its replicas (default 15s)",
		)
		flags.DurationVar(
			&o.coordinator.RestartTimeout,
			"restart-timeout",
			0,
			"time that a drained node keeps its replicas (default 2m)",
		)
		flags.DurationVar(
			&o.coordinator.DropRetention,
			"drop-retention",
			0,
			"time for which a dropped collection can be undropped (default 24h)",
		)
		flags.Uint64Var(
			&maintenance.FlushBytes,
			"flush-bytes",
			0,
			"unflushed bytes at which a shard is flushed (default 32 MiB)",
		)
		flags.DurationVar(
			&maintenance.FlushInterval,
			"flush-interval",
			0,
			"longest time that a write stays unflushed (default 1m)",
		)
		flags.Uint64Var(&maintenance.SegmentBytes, "segment-bytes", 0, "target size of a segment (default 64 MiB)")
		flags.Uint64Var(
			&maintenance.MinTrainingRows,
			"min-training-rows",
			0,
			"rows at which a collection gets its first codebook (default 4096)",
		)
		flags.Uint64Var(&maintenance.SplitBytes, "split-bytes", 0, "size at which a shard splits (default 32 GiB)")
		flags.Uint64Var(&maintenance.SplitRows, "split-rows", 0, "rows at which a shard splits (default 16777216)")
		flags.DurationVar(
			&maintenance.GracePeriod,
			"gc-grace-period",
			0,
			"delay before an unreferenced file is deleted; negative for none (default 10s)",
		)
		flags.BoolVar(
			&maintenance.DisableThrottle,
			"disable-throttle",
			false,
			"let compaction saturate the object store; only for control measurements",
		)
	}
}

// newComponents creates the component of each capability that the node has.
func (o *options) newComponents(env *node.Env) ([]node.Component, error) {
	var components []node.Component
	for _, factory := range []struct {
		capabilities []string
		create       func() (node.Component, error)
	}{
		{[]string{node.CapabilityCoordinate}, func() (node.Component, error) { return coordinator.New(env, o.coordinator) }},
		{[]string{node.CapabilityLog}, func() (node.Component, error) { return logowner.New(env, logowner.Config{}) }},
		{
			[]string{node.CapabilityFlush, node.CapabilityCompact, node.CapabilityIndex},
			func() (node.Component, error) { return worker.New(env, worker.Config{}) },
		},
		{[]string{node.CapabilityQuery}, func() (node.Component, error) { return query.New(env, o.query), nil }},
		{[]string{node.CapabilityProxy}, func() (node.Component, error) { return proxy.New(env, o.proxy) }},
	} {
		if o.hasCapability(factory.capabilities...) {
			component, err := factory.create()
			if err != nil {
				return nil, err
			}
			components = append(components, component)
		}
	}
	return components, nil
}
