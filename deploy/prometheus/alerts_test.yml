# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a standby alone is no leader
    interval: 1m
    input_series:
      - {series: 'segue_coordinator_leader{instance="a"}', values: 1x5 stale}
      - {series: 'segue_coordinator_leader{instance="b"}', values: 0x10}
    alert_rule_test:
      - {alertname: SegueNoLeader, eval_time: 5m, exp_alerts: []}
      - alertname: SegueNoLeader
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No coordinator leads. Flushes, compaction and failover wait."}
  - name: conversion alerts only when it neither advances nor is paused
    interval: 1m
    input_series:
      - {series: segue_conversion_remaining_bytes, values: 1000-1x99 900x200}
      - {series: segue_conversion_paused, values: 0x199 1x100}
    alert_rule_test:
      - {alertname: SegueConversionStalled, eval_time: 100m, exp_alerts: []}
      - alertname: SegueConversionStalled
        eval_time: 170m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Conversion is not paused, and has made no progress."}
      - {alertname: SegueConversionStalled, eval_time: 250m, exp_alerts: []}
  - name: failures are compared for each operation
    interval: 1m
    input_series:
      - {series: 'segue_proxy_request_duration_seconds_count{operation="search"}', values: 0+10000x20}
      - {series: 'segue_proxy_request_duration_seconds_count{operation="write"}', values: 0+100x20}
      - {series: 'segue_proxy_request_failures_total{operation="search", reason="other"}', values: 0+5x20}
      - {series: 'segue_proxy_request_failures_total{operation="write", reason="unavailable"}', values: 0+5x20}
    alert_rule_test:
      - alertname: SegueRequestsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, operation: write}
            exp_annotations: {summary: More than 1% of write requests fail.}
  - name: recurring write refusals alert, and a single short one does not
    interval: 15s
    input_series:
      - {series: segue_collections_refusing_writes, values: 0x39 2x1 0x77 1x3 0x7 1x3 0x7 1x3 0x7 1x3 0x7 1x3 0x7}
    alert_rule_test:
      - {alertname: SegueWritesRefused, eval_time: 18m, exp_alerts: []}
      - alertname: SegueWritesRefused
        eval_time: 44m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Writes are refused, because a shard's replicas lag or its compaction is far behind."}
  - name: a role with one node alerts, and a role with one node of each generation does not
    interval: 1m
    input_series:
      - {series: 'segue_nodes{role="query", generation="1"}', values: 2x4 1x20}
      - {series: 'segue_nodes{role="proxy", generation="1"}', values: 1x25}
      - {series: 'segue_nodes{role="proxy", generation="2"}', values: 1x25}
    alert_rule_test:
      - alertname: SegueRoleNotRedundant
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, role: query}
            exp_annotations: {summary: Only one query node is left.}
  - name: the loss of the last proxy alerts
    interval: 1m
    input_series:
      - {series: 'segue_nodes{role="query", generation="1"}', values: 2x10}
      - {series: 'segue_nodes{role="proxy", generation="1"}', values: 1x4 stale}
    alert_rule_test:
      - {alertname: SegueNoProxy, eval_time: 4m, exp_alerts: []}
      - alertname: SegueNoProxy
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No proxy is left.}
  - name: compaction debt alerts like a lagging replica
    interval: 1m
    input_series:
      - {series: segue_collections_refusing_writes, values: 1x30}
    alert_rule_test:
      - alertname: SegueWritesRefused
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Writes are refused, because a shard's replicas lag or its compaction is far behind."}
  - name: damage alerts at once if it refuses writes, and otherwise after 30 minutes
    interval: 1m
    input_series:
      - {series: 'segue_damaged_objects{blocking="true"}', values: 0x4 1x4 0x50}
      - {series: 'segue_damaged_objects{blocking="false"}', values: 0x14 2x45}
    alert_rule_test:
      - {alertname: SegueObjectDamaged, eval_time: 4m, exp_alerts: []}
      - alertname: SegueObjectDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: An object of the bucket is missing, corrupt or outdated, and writes are refused. Run `seguectl repair`.
      - {alertname: SegueObjectDamaged, eval_time: 20m, exp_alerts: []}
      - {alertname: SegueRepairNeeded, eval_time: 44m, exp_alerts: []}
      - alertname: SegueRepairNeeded
        eval_time: 46m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A snapshot is damaged or unfinished. Run `seguectl repair`.}
  - name: a role without nodes alerts, and index and stream count as one role
    interval: 1m
    input_series:
      - {series: 'segue_nodes{role="query", generation="1"}', values: 2x40}
      - {series: 'segue_nodes{role="data", generation="1"}', values: 2x19 stale}
      - {series: 'segue_nodes{role="index", generation="1"}', values: 1x19 stale}
    alert_rule_test:
      - {alertname: SegueRoleMissing, eval_time: 15m, exp_alerts: []}
      - alertname: SegueRoleNotRedundant
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, role: index}
            exp_annotations: {summary: Only one index node is left.}
      - alertname: SegueRoleMissing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, role: data}
            exp_annotations: {summary: No data node is left.}
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No index or stream node is left.}
  - name: standalone nodes have every role
    interval: 1m
    input_series:
      - {series: 'segue_nodes{role="standalone", generation="2"}', values: 2x20}
    alert_rule_test:
      - {alertname: SegueRoleMissing, eval_time: 15m, exp_alerts: []}
  - name: a faulty node and a blocker alert also while conversion is paused
    interval: 1m
    input_series:
      - {series: segue_faulty_nodes, values: 1x40}
      - {series: segue_maintenance_blockers, values: 1x40}
      - {series: segue_conversion_paused, values: 1x40}
    alert_rule_test:
      - alertname: SegueNodeFaulty
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A node runs and cannot perform its role. `seguectl status` names its fault.}
      - alertname: SegueMaintenanceBlocked
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A background task keeps failing, has no worker or is far behind. `seguectl status` names it."}
