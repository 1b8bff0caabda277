# OPS-10: health checks and alerts reported a damaged cluster as sound

**Found by** the model tester of deployment.

- A cut-off node trusted its last map. Without a lease it now asks a node of another rack, and `/health` fails after 10
  s without a confirmation. It stays 200 in an outage of the monitors.
- The leader's metrics are absent until Prometheus scrapes its successor. The rules keep the last value for 2 minutes.
- A pg with an irreparable object counted as healthy. It is now degraded, for the three such objects that each heartbeat
  names. The health and the fewest copies already covered all.

**Cost.** Four requests a second from each node without a lease.

**Tests.** `test_node_that_reaches_no_server...`, `alert_rules_test.yml` and `Retirement.PgWithAnIrreparable...`.
