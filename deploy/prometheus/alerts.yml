# Example alerts for one cluster. The latency and size thresholds depend on the workload.
groups:
  - name: segue
    rules:
      - alert: SegueNotServing
        expr: max(segue_cluster_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A log has no owner or a shard has no serving replica. See `seguectl status`.
      - alert: SegueNoLeader
        expr: absent(segue_coordinator_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads. Flushes, compaction and failover wait.
      - alert: SegueObjectDamaged
        expr: max(segue_damaged_objects{blocking="true"}) > 0
        labels: {severity: critical}
        annotations:
          summary: An object of the bucket is missing, corrupt or outdated, and writes are refused. Run `seguectl repair`.
      - alert: SegueRepairNeeded
        expr: max(segue_damaged_objects{blocking="false"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A snapshot is damaged or unfinished. Run `seguectl repair`.
      - alert: SegueRequestsFailing
        expr: >-
          sum by (operation) (rate(segue_proxy_request_failures_total[5m]))
          > 0.01 * sum by (operation) (rate(segue_proxy_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of {{ $labels.operation }} requests fail.
      - alert: SegueRequestMemoryExhausted
        expr: rate(segue_proxy_memory_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests at its --max-request-memory-bytes."
      # A refusal ends with each merge and may then return, so the rule tests its share of the time.
      - alert: SegueWritesRefused
        expr: avg_over_time((max(segue_collections_refusing_writes) > bool 0)[10m:15s]) > 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Writes are refused, because a shard's replicas lag or its compaction is far behind.
      - alert: SegueCompactionBehind
        expr: max(segue_compaction_pressure) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Compaction is falling behind the writes. Check the store's bandwidth and the data nodes.
      - alert: SegueSearchSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(segue_proxy_request_duration_seconds_bucket{operation="search"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Search p99 is above 50 ms.
      - alert: SegueNodeNotRegistered
        expr: segue_node_registered == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds no etcd lease."
      - alert: SegueUnderReplicated
        expr: max(segue_under_replicated_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shards have fewer serving replicas than assigned.
      # A lost query node's replicas are unassigned after --crash-grace-period, so SegueUnderReplicated omits them.
      - alert: SegueRoleNotRedundant
        expr: sum by (role) (max by (role, generation) (segue_nodes{role!="standalone"})) < 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only one {{ $labels.role }} node is left.
      - alert: SegueNodeFaulty
        expr: max(segue_faulty_nodes) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node runs and cannot perform its role. `seguectl status` names its fault.
      - alert: SegueRoleMissing
        expr: >-
          (absent(segue_nodes{role="query"}) or absent(segue_nodes{role="data"}) or absent(segue_nodes{role=~"index|stream"}))
          and on () count(segue_nodes) unless on () count(segue_nodes{role="standalone"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No {{ or $labels.role "index or stream" }} node is left.
      - alert: SegueNoProxy
        expr: absent(segue_nodes{role=~"proxy|standalone"}) and on () count(segue_nodes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No proxy is left.
      - alert: SegueStoreErrors
        expr: sum(rate(segue_store_errors_total[5m])) > 0.02 * sum(rate(segue_store_requests_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 2% of object-store requests fail.
      - alert: SegueDrainBlocked
        expr: max(segue_nodes_awaiting_drain_permit) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Nodes have waited for a drain permit for 30 minutes. `seguectl status` names the reason.
      - alert: SegueMaintenanceBlocked
        expr: max(segue_maintenance_blockers) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A background task keeps failing, has no worker or is far behind. `seguectl status` names it.
      - alert: SegueConversionStalled
        expr: >-
          max(segue_conversion_remaining_bytes) > 0
          and max(segue_conversion_remaining_bytes) >= max(segue_conversion_remaining_bytes offset 30m)
          and max(segue_conversion_paused) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Conversion is not paused, and has made no progress.
      - alert: SegueMixedGenerations
        expr: count(count by (generation) (segue_nodes)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: An upgrade or a rollback is unfinished. See `seguectl upgrade plan`.
