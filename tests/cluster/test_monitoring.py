"""Metrics, health endpoints, alert rules and logs."""

import json
import re
import shutil
import socket
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

import pytest

from harness import metrics
from harness.local_cluster import reserve_ports
from harness.processes import ExitCode, run_command, start_process, wait_until

REPOSITORY = Path(__file__).parents[2]

needs_promtool = pytest.mark.skipif(
    not shutil.which("promtool"), reason="run `scripts/install-packages.sh ci` to install promtool"
)


def fetch_path(cluster, daemon, path, method="GET"):
    return metrics.fetch_path(cluster.get_metrics_address(daemon), path, method)


@needs_promtool
def test_alert_rules_fire_as_documented():
    run_command("promtool", "test", "rules", Path(__file__).with_name("alert_rules_test.yml"))


@needs_promtool
def test_promtool_accepts_the_metrics_of_every_daemon(cluster):
    for daemon in cluster.daemons:
        status, text = fetch_path(cluster, daemon, "/metrics")
        assert status == 200
        run_command("promtool", "check", "metrics", stdin=text.encode())


def start_prometheus(cluster):
    """Returns a function that evaluates a query on the metrics of the cluster's daemons."""
    address = f"127.0.0.1:{cluster.enter_context(reserve_ports()).getsockname()[1] - 1}"
    config_path = cluster.directory / "prometheus.yml"
    sources = [{"url": f"http://{cluster.get_metrics_address(monitor)}/targets",
                "refresh_interval": "3s"} for monitor in cluster.monitors]
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY / "deploy/prometheus/alerts.yml")],
        "scrape_configs": [{"job_name": "reckon", "http_sd_configs": sources}],
    }))
    cluster.enter_context(start_process(
        "prometheus", f"--config.file={config_path}", f"--web.listen-address={address}",
        f"--storage.tsdb.path={cluster.directory / 'prometheus'}",
    ))

    def evaluate_query(query):
        with suppress(ConnectionError):
            status, body = metrics.fetch_path(address, f"/api/v1/query?query={quote(query)}")
            return status == 200 and json.loads(body)["data"]["result"]

    return evaluate_query


@needs_promtool
def test_prometheus_answers_the_dashboard_and_alerts_on_a_dead_rack(cluster):
    evaluate_query = start_prometheus(cluster)
    for panel in json.loads((REPOSITORY / "deploy/grafana/dashboard.json").read_text())["panels"]:
        [query] = (target["expr"].replace("$__rate_interval", "1m") for target in panel["targets"])
        wait_until(lambda: evaluate_query(query), f"a result of {query}")
    wait_until(lambda: evaluate_query("reckon_cluster_healthy == 1"), "health")
    cluster.run_launcher("kill", "--rack=rack0")
    wait_until(lambda: evaluate_query('ALERTS{alertname="ReckonDegraded"}'), "a pending alert")


@needs_promtool
def test_prometheus_discovers_new_and_restarted_nodes_and_keeps_dead_ones(cluster):
    evaluate_query = start_prometheus(cluster)

    def wait_for_instances(query, daemons):
        wait_until(lambda: sorted(row["metric"]["instance"] for row in evaluate_query(query) or [])
                   == sorted(map(str, daemons)), f"{query} to return {daemons}")

    wait_for_instances("up == 1", cluster.daemons)
    dead_daemons = [cluster.monitors[0], cluster.nodes[0]]
    cluster.kill_daemons(dead_daemons)
    new_node = cluster.add_node("rack3")
    wait_for_instances('up{role="node",rack="rack3"} == 1', [new_node])
    wait_for_instances("up == 0", dead_daemons)
    # The node gets another port.
    cluster.start_daemons(cluster.nodes[:1])
    wait_for_instances("reckon_node_serving == 1", cluster.nodes)


def test_targets_have_the_advertised_host_instead_of_a_wildcard(start_routed_cluster):
    cluster = start_routed_cluster(monitor_count=1, node_count=3)
    monitor, node = cluster.monitors[0], cluster.nodes[0]
    cluster.kill_daemons([node])
    cluster.get_extra_arguments = lambda daemon: ["--metrics-listen=0.0.0.0:9200"]
    cluster.start_daemons([node])
    command = [*cluster.get_command_prefix(monitor), "curl", "--silent", "--noproxy", "*",
               f"http://{cluster.get_metrics_address(monitor)}/targets"]
    expected_target = f'"{cluster.network.ips[node]}:9200"'
    wait_until(lambda: expected_target in run_command(*command).stdout.decode(), expected_target)


def test_exported_metrics_are_those_in_the_manual_and_cover_the_alert_rules(cluster, gateway, s3):
    def read_names(path):
        return set(re.findall(r"\breckon_\w*[a-z]\b", (REPOSITORY / path).read_text()))

    def parse_names(scrape):
        return set(re.findall(r"# TYPE (reckon_\w+)", scrape))

    def find_daemon_names():
        scrapes = (fetch_path(cluster, daemon, "/metrics")[1] for daemon in cluster.daemons)
        names = parse_names("".join(scrapes))
        return "reckon_cluster_fewest_copies" in names and names

    def find_gateway_names():
        names = parse_names(metrics.fetch_path(gateway.metrics_address, "/metrics")[1])
        return "reckon_gateway_requests_total" in names and names

    s3.list_buckets()
    daemon_names = wait_until(find_daemon_names, "the leader's pg statistics")
    gateway_names = wait_until(find_gateway_names, "the gateway's request statistics")
    assert daemon_names | gateway_names >= read_names("deploy/prometheus/alerts.yml")
    # This family has no sample before the first error.
    daemon_names.add("reckon_node_request_errors_total")
    assert daemon_names == read_names("docs/monitoring.md")
    assert gateway_names - daemon_names == read_names("docs/s3.md") - daemon_names


def test_metrics_have_the_usage_and_the_quota_of_each_pool(cluster):
    def sum_metric(name):
        scrapes = "".join(fetch_path(cluster, daemon, "/metrics")[1] for daemon in cluster.daemons)
        return sum(map(float, re.findall(rf'\nreckon_{name}{{pool="default"}} (\S+)', scrapes)))

    sizes = [3 << 20, *range(10)]
    for index, size_bytes in enumerate(sizes):
        cluster.put_object(str(index), bytes(size_bytes))
    wait_until(lambda: sum_metric("node_pool_objects") == len(sizes), "the object count")
    assert sum_metric("node_pool_bytes") == sum(sizes)
    assert (sum_metric("pool_quota_bytes"), sum_metric("pool_full")) == (0, 0)
    cluster.run_cli("pool", "set", "default", "--quota=1MiB")
    wait_until(lambda: sum_metric("pool_full") == 1, "the pool to be full")
    assert sum_metric("pool_quota_bytes") == 1 << 20


def test_witnesses_are_unconfirmed_without_a_monitor_and_the_nodes(start_cluster):
    cluster = start_cluster(node_count=3)
    absent_monitor, *monitors = cluster.monitors
    cluster.kill_daemons(cluster.nodes)
    cluster.wait_for_status(lambda status: status["nodes"]["up"] == 0, "the nodes to be down")
    cluster.kill_daemons([absent_monitor])
    wait_until(lambda: b"the change is in effect" in cluster.run_cli(
        "node", "lost", 0, "--accept-data-loss", expected_exit_code=ExitCode.UNAVAILABLE).stderr,
        "the unconfirmed change")
    assert not any(cluster.read_metric(monitor, "witnesses_confirmed") for monitor in monitors)
    cluster.start_daemons([absent_monitor])
    cluster.wait_for_confirmed_witnesses()


def test_metrics_count_client_requests(cluster):
    cluster.put_object("clip", b"frames")
    primary = cluster.locate_replicas("clip")[0]
    assert cluster.read_metric(primary, 'duration_seconds_count{operation="mutate"}') >= 1
    assert cluster.read_metric(primary, 'object_bytes_total{operation="mutate"}') >= len(b"frames")


def test_health_without_a_quorum_fails_for_the_monitor_but_not_for_a_running_node(cluster):
    cluster.wait_until_healthy()
    for daemon in cluster.daemons:
        assert fetch_path(cluster, daemon, "/health") == (200, "ok\n")

    cluster.kill_daemons(cluster.monitors[1:] + cluster.nodes[:1])
    cluster.start_daemons(cluster.nodes[:1])

    wait_until(lambda: fetch_path(cluster, cluster.monitors[0], "/health")[0] == 503, "status 503")
    status, reason = fetch_path(cluster, cluster.nodes[0], "/health")
    assert status == 503 and "registered" in reason
    assert fetch_path(cluster, cluster.nodes[1], "/health")[0] == 200


def test_endpoint_is_on_loopback_and_survives_idle_and_malformed_requests(cluster):
    node = cluster.nodes[0]
    address = tuple(cluster.get_metrics_address(node).split(":"))
    assert address[0] == "127.0.0.1"
    with socket.create_connection(address), socket.create_connection(address) as malformed:
        malformed.sendall(b"\x00\xff" * 100)
        assert fetch_path(cluster, node, "/absent")[0] == 404
        assert fetch_path(cluster, node, "/metrics", method="DELETE")[0] == 405
        assert fetch_path(cluster, node, "/health?source=test")[0] == 200


def test_json_log_has_one_object_on_each_line(start_cluster):
    cluster = start_cluster("--set", "log.format=json")
    cluster.run_launcher("stop")
    for daemon in cluster.daemons:
        records = list(map(json.loads, cluster.get_log_path(daemon).read_text().splitlines()))
        assert {record["process"] for record in records} == {str(daemon)}
        assert records[-1]["message"] == "stopped"
