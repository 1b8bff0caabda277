# Input of `promtool test rules`. Each series has one sample a minute.
rule_files: [../../deploy/prometheus/alerts.yml]

tests:
  - name: a healthy cluster with one failover fires no alert
    interval: 1m
    input_series:
      - {series: 'reckon_monitor_leader{instance="m0"}', values: 1x10 0x10}
      - {series: 'reckon_monitor_leader{instance="m1"}', values: 0x10 1x10}
      - {series: reckon_monitor_epoch, values: 5x10 7x10}
      - {series: reckon_cluster_unavailable_pgs, values: 0x19 40}
      - {series: reckon_cluster_healthy, values: 1x16 0x3}
      - {series: reckon_cluster_fewest_copies, values: 2x20}
      - {series: reckon_cluster_has_spare_shards, values: 1x19 0}
      - {series: reckon_cluster_quorum_margin, values: 1x17 0x3}
      - {series: reckon_cluster_held_down_nodes, values: 0x17 1 0 0}
      - {series: reckon_store_used_bytes, values: 79x20}
      - {series: reckon_store_capacity_bytes, values: 100x20}
      - {series: reckon_store_full, values: 0x20}
      - {series: reckon_store_scrub_age_seconds, values: 700000x20}
      - {series: reckon_store_corrupt_objects, values: 0x19 1}
    promql_expr_test:
      - expr: &firing_alerts count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: cluster alerts stay active across a change of leader
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: 'reckon_cluster_unavailable_pgs{instance="m0"}', values: 3x19 stale}
      - {series: 'reckon_cluster_unavailable_pgs{instance="m1"}', values: _x20 3}
      - {series: reckon_cluster_fewest_copies, values: 1x20}
      - {series: reckon_cluster_quorum_margin, values: 0x20}
      - {series: reckon_monitor_epoch, values: 0+20x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ReckonPgsUnavailable"}', value: 1}
          - {labels: '{alertname="ReckonLastCopy"}', value: 1}
          - {labels: '{alertname="ReckonNoQuorumMargin"}', value: 1}
          - {labels: '{alertname="ReckonNodesFlapping"}', value: 1}

  - name: critical alerts stay active until the new leader is scraped
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: 'reckon_cluster_unavailable_pgs{instance="m0"}', values: 3x19 stale}
      - {series: 'reckon_cluster_fewest_copies{instance="m0"}', values: 1x19 stale}
      - {series: 'reckon_cluster_has_spare_shards{instance="m0"}', values: 0x19 stale}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ReckonPgsUnavailable"}', value: 1}
          - {labels: '{alertname="ReckonLastCopy"}', value: 1}
          - {labels: '{alertname="ReckonNoSpareShard"}', value: 1}

  - name: a dead rack fires although every pg serves
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: reckon_cluster_unavailable_pgs, values: 0x20}
      - {series: reckon_cluster_fewest_copies, values: 2x20}
      - {series: reckon_cluster_healthy, values: 0x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ReckonDegraded"}', value: 1}

  - name: a warning and a dead gateway fire although the health is ok
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: reckon_cluster_healthy, values: 1x20}
      - {series: reckon_cluster_warnings, values: 1x20}
      - {series: 'reckon_gateway_directory_age_seconds{instance="gateway"}', values: 0x3 stale}
      - {series: 'up{instance="gateway"}', values: 1x3 0x17}
      - {series: 'up{instance="other"}', values: 0x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ReckonWarnings"}', value: 1}
          - {labels: '{alertname="ReckonGatewayDown"}', value: 1}

  - name: damped flapping fires although the epoch rises slowly
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: reckon_monitor_epoch, values: 0+1x20}
      - {series: reckon_cluster_held_down_nodes, values: 1 0 1 0 1 0 1 0 1 0 1 0 1}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="ReckonNodesFlapping"}', value: 1}

  - name: store alerts fire without a quorum too
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 0x20}
      - {series: reckon_store_used_bytes, values: 97x20}
      - {series: reckon_store_capacity_bytes, values: 100x20}
      - {series: reckon_store_full, values: 1x20}
      - {series: reckon_store_scrub_age_seconds, values: 1300000x20}
      - {series: reckon_store_corrupt_objects, values: 2x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ReckonNoQuorum"}', value: 1}
          - {labels: '{alertname="ReckonDiskFilling"}', value: 1}
          - {labels: '{alertname="ReckonDiskFull"}', value: 1}
          - {labels: '{alertname="ReckonScrubOverdue"}', value: 1}
          - {labels: '{alertname="ReckonCorruptObjects"}', value: 1}

  - name: pool alerts add up the nodes, and ignore a pool without a quota
    interval: 1m
    input_series:
      - {series: reckon_monitor_leader, values: 1x20}
      - {series: 'reckon_node_pool_bytes{pool="filling",instance="n0"}', values: 45x20}
      - {series: 'reckon_node_pool_bytes{pool="filling",instance="n1"}', values: 45x20}
      - {series: 'reckon_node_pool_bytes{pool="half",instance="n0"}', values: 50x20}
      - {series: 'reckon_node_pool_bytes{pool="unlimited",instance="n0"}', values: 50x20}
      - {series: 'reckon_pool_quota_bytes{pool="filling"}', values: 100x20}
      - {series: 'reckon_pool_quota_bytes{pool="half"}', values: 100x20}
      - {series: 'reckon_pool_quota_bytes{pool="unlimited"}', values: 0x20}
      - {series: 'reckon_pool_full{pool="filling"}', values: 0x20}
      - {series: 'reckon_pool_full{pool="full"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, pool) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ReckonPoolFilling",pool="filling"}', value: 1}
          - {labels: '{alertname="ReckonPoolFull",pool="full"}', value: 1}
