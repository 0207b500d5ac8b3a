package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// registerMetrics adds the metrics that every node has.
func (p *process) registerMetrics() {
	factory := promauto.With(p.env.Metrics)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "segue_node_info",
		Help: "Always 1; the labels describe this process.",
		ConstLabels: prometheus.Labels{
			"id":         p.config.ID,
			"role":       p.config.Role,
			"generation": fmt.Sprint(p.config.Generation),
			"build":      p.env.Registration.GetBuild(),
		},
	}).Set(1)
	addFlag := func(name, help string, getValue func() bool) {
		factory.NewGaugeFunc(
			prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return map[bool]float64{true: 1}[getValue()] },
		)
	}
	addFlag("segue_node_ready", "Whether /readyz succeeds.", p.isReady)
	addFlag(
		"segue_node_registered",
		"Whether this node holds an etcd lease and has passed the gate check.",
		p.env.Membership.IsRegistered,
	)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segue_resident_bytes", Help: "Bytes of cache files that are served from verified copies in memory.",
	}, func() float64 { return float64(p.env.Cache.GetResidency().GetResidentBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "segue_direct_reads_total", Help: "Values that were read from the cache disk without the page cache.",
	}, func() float64 { return float64(p.env.Cache.GetDirectReadCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "segue_cache_open_bytes", Help: "Size of the cache files in use."},
		func() float64 { return float64(p.env.Cache.GetOpenBytes()) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "segue_cache_free_bytes", Help: "Free space of the cache's file system."},
		func() float64 {
			freeBytes, _ := p.env.Cache.ReadFreeBytes()
			return float64(freeBytes)
		},
	)
	monitor := &memory.Monitor{}
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "segue_memory_available_bytes", Help: "What the process can still allocate."},
		func() float64 { return float64(monitor.GetUsage().AvailableBytes) },
	)
	if getLineCount := p.config.GetDroppedLogLineCount; getLineCount != nil {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "segue_dropped_log_lines_total",
			Help: "Log lines that were dropped while standard error was blocked.",
		}, func() float64 { return float64(getLineCount()) })
	}
	registerStoreMetrics(p.env.Metrics, p.store)
}

func registerStoreMetrics(registry prometheus.Registerer, store *objstore.S3) {
	factory := promauto.With(registry)
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "segue_store_requests_total", Help: "Requests to the object store."},
		func() float64 {
			requestCount, _ := store.GetRequestCounts()
			return float64(requestCount)
		},
	)
	factory.NewCounterFunc(
		prometheus.CounterOpts{
			Name: "segue_store_errors_total",
			Help: "Requests to the object store that timed out or failed.",
		},
		func() float64 {
			_, errorCount := store.GetRequestCounts()
			return float64(errorCount + store.GetRejectionCount())
		},
	)
}
