package query

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segue-db/segue/api/seguepb"
)

// collectMetrics exports values that the replicas keep anyway, so a read pays nothing for them.
func (c *component) collectMetrics(metrics chan<- prometheus.Metric) {
	addMetric := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value)
	}
	for code := seguepb.ReadError_READ_ERROR_NONE + 1; int(code) < len(c.failedReadCounts); code++ {
		addMetric(prometheus.CounterValue, "segue_query_failed_reads_total", "Reads that ended without a result.",
			float64(c.failedReadCounts[code].Load()),
			prometheus.Labels{"reason": strings.ToLower(strings.TrimPrefix(code.String(), "READ_ERROR_"))})
	}
	for key, held := range *c.replicas.Load() {
		labels := prometheus.Labels{"collection_id": fmt.Sprint(key.collectionID), "shard": fmt.Sprint(key.shardID)}
		addMetric(prometheus.CounterValue, "segue_query_reads_total", "Searches and other small reads of a replica.",
			float64(held.reads.small.count.Load()), labels)
		addMetric(prometheus.CounterValue, "segue_query_read_seconds_total", "Execution time of those reads.",
			time.Duration(held.reads.small.nanoseconds.Load()).Seconds(), labels)
		addGauge := func(name, help string, value float64) { addMetric(prometheus.GaugeValue, name, help, value, labels) }
		var report seguepb.ReplicaReport
		held.shard.FillReport(&report)
		addGauge("segue_query_replica_serving", "Whether a replica answers reads.",
			map[bool]float64{true: 1}[held.canAnswer() && held.isFresh()])
		addGauge("segue_query_replica_rows", "The live rows of a replica.", float64(report.GetLiveRowCount()))
		addGauge("segue_query_replica_unflushed_bytes", "The memory of a replica's rows that are in no segment.",
			float64(held.shard.CountUnflushedBytes()))
		addGauge("segue_query_replica_lag_chunks", "The known log chunks that a replica has not applied.",
			float64(c.env.Log.CountUnappliedChunks(held.selector.Log, held.shard.GetEndSequence())))
	}
}
