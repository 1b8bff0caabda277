# Alert rules for one cluster. docs/monitoring.md describes the metrics.
# Only the monitor leader exports reckon_cluster_*. The rules aggregate away the instance, so that a
# change of leader does not restart an alert, and keep the last value until the new one is scraped.
groups:
  - name: reckon
    rules:
      - alert: ReckonPgsUnavailable
        expr: >
          (max(reckon_cluster_unavailable_pgs)
          or max(last_over_time(reckon_cluster_unavailable_pgs[2m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} pgs are unavailable. `reckon status` names the nodes that they need."

      - alert: ReckonLastCopy
        expr: >
          (min(reckon_cluster_fewest_copies)
          or min(last_over_time(reckon_cluster_fewest_copies[2m]))) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some data has only {{ $value }} copies on nodes that are up. Stop no other node."

      - alert: ReckonNoSpareShard
        expr: >
          (min(reckon_cluster_has_spare_shards)
          or min(last_over_time(reckon_cluster_has_spare_shards[2m]))) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some erasure-coded data has no spare shard on nodes that are up. Stop no other node."

      - alert: ReckonNoQuorum
        expr: absent(reckon_monitor_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No monitor is the leader, so the map cannot change. Run `reckon status`."

      - alert: ReckonDegraded
        expr: >
          (min(reckon_cluster_healthy)
          or min(last_over_time(reckon_cluster_healthy[2m]))) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The health is not ok. `reckon status` names the causes."

      - alert: ReckonWarnings
        expr: >
          (max(reckon_cluster_warnings)
          or max(last_over_time(reckon_cluster_warnings[2m]))) > 0
          and (min(reckon_cluster_healthy)
          or min(last_over_time(reckon_cluster_healthy[2m]))) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The health is ok, but a warning needs action, such as a dead node. Run `reckon status`."

      - alert: ReckonNoQuorumMargin
        expr: >
          (min(reckon_cluster_quorum_margin)
          or min(last_over_time(reckon_cluster_quorum_margin[2m]))) < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more monitor failure ends the quorum. Run `reckon monitor list`."

      - alert: ReckonDiskFilling
        expr: reckon_store_used_bytes / reckon_store_capacity_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizePercentage }} full. Add nodes."

      - alert: ReckonDiskFull
        expr: reckon_store_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses puts. Delete objects or add nodes."

      - alert: ReckonPoolFilling
        expr: >
          sum by (pool) (reckon_node_pool_bytes) / (max by (pool) (reckon_pool_quota_bytes) > 0) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} uses {{ $value | humanizePercentage }} of its quota."

      - alert: ReckonPoolFull
        expr: max by (pool) (reckon_pool_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "Pool {{ $labels.pool }} refuses puts. Delete objects or raise its quota."

      - alert: ReckonScrubOverdue
        # Twice the default store.scrub_interval.
        expr: reckon_store_scrub_age_seconds > 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not completed a scrub for 14 days."

      - alert: ReckonCorruptObjects
        expr: reckon_store_corrupt_objects > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} unrepaired objects. Check its disk."

      - alert: ReckonNodesFlapping
        # Without damping the epoch climbs; with damping the nodes are held down instead.
        expr: >
          max(increase(reckon_monitor_epoch[5m])) > 30
          or max(max_over_time(reckon_cluster_held_down_nodes[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Storage nodes fail repeatedly. Run `reckon node list`."

      - alert: ReckonGatewayDown
        expr: up == 0 and on (instance) count_over_time(reckon_gateway_directory_age_seconds[1d])
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The S3 gateway {{ $labels.instance }} does not answer."

      - alert: ReckonGatewayKeysStale
        expr: reckon_gateway_directory_age_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the monitors, and may accept revoked keys."
