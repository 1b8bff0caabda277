"""`reckon top` and the slow-request log."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.gateway import Gateway, create_credentials
from harness.processes import RECKON, ExitCode, start_process, wait_until


def run_during_load(send_requests, run_command):
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_command)
        while not result.done():
            send_requests()
        return result.result()


def read_slow_records(path):
    return re.findall(r"slow request (.*)", path.read_text())


def test_top_attributes_load_to_keys_clients_pools_and_nodes(cluster, gateway, python_client):
    s3 = gateway.create_client(create_credentials(cluster, "alice", "--read=*", "--write=*"))
    s3.create_bucket(Bucket="videos")
    python_client.put("default", "clip", bytes(1000))

    def send_requests():
        s3.put_object(Bucket="videos", Key="segment", Body=bytes(100_000))
        for _ in range(20):
            python_client.get("default", "clip")

    def measure_load(*options):
        report = run_during_load(send_requests, lambda: cluster.query_json("top", *options))
        return report["total"]["request_count"] > 100 and len(report["keys"]) == 2 and report

    report = wait_until(measure_load, "a report with both keys")
    admin, alice = report["keys"]
    assert (admin["name"], alice["name"]) == ("admin", "alice")
    assert admin["writes_per_s"] == 0 and 0 < admin["mean_latency_ms"] <= admin["max_latency_ms"]
    assert round(admin["read_bytes_per_s"] / (admin["reads_per_s"] - admin["errors_per_s"])) == 1000
    assert [(row["key"], row["address"], row["is_proxy"]) for row in report["clients"]][:2] == [
        ("admin", "127.0.0.1", False), ("alice", "127.0.0.1", True)]
    assert [row["name"] for row in report["pools"]] == ["default", "videos"]
    assert sorted(row["id"] for row in report["nodes"] + report["missing_nodes"]) == list(range(6))
    for table in ("keys", "clients", "pools", "nodes"):
        request_count = sum(row["request_count"] for row in report[table])
        assert request_count == report["total"]["request_count"]

    report = wait_until(lambda: measure_load("--sort=bytes"), "a report with both keys")
    assert report["keys"][0]["name"] == "alice"
    wait_until(lambda: b"\nalice via 127.0.0.1 " in run_during_load(
        send_requests, lambda: cluster.run_cli("top")).stdout, "a table with the S3 user")


def test_top_counts_datagrams_and_names_missing_nodes(cluster):
    cluster.kill_daemons(cluster.nodes[:1])
    cluster.wait_for_up_count(5)
    with start_process(RECKON, "bench", "--config", cluster.config_path, "--clients=200",
                       "--connection-pools=200", "--objects=100", "--rate=200", "--duration=1h",
                       "--timeout=60s", "--cold-start", stdout=subprocess.DEVNULL):
        wait_until(lambda: cluster.read_metric(cluster.nodes[1], 'result="accepted"') > 20,
                   "requests as datagrams")
        report = cluster.query_json("top", "--limit=2")
    assert report["clients"][0]["address"] == "127.0.0.1"
    assert len(report["nodes"]) == 2
    assert {"id": 0, "reason": "down"} in report["missing_nodes"]
    assert re.search(rb"load of nodes? 0\b.* is missing: down", cluster.run_cli("top").stdout)
    cluster.run_cli("top", "--interval=2m", expected_exit_code=ExitCode.USAGE)


def test_slow_request_log_escapes_text_and_limits_its_rate(start_cluster):
    cluster = start_cluster("--set=node.slow_request_threshold=0s", monitor_count=1, node_count=1)
    gateway = Gateway(cluster, "gateway.slow_request_threshold=0s")
    s3 = gateway.create_client(create_credentials(cluster, "alice", "--read=*", "--write=*"))
    s3.put_object(Bucket="default", Key='a\n"b\x1b', Body=b"frames")
    node_log_path = cluster.get_log_path(cluster.nodes[0])
    for path, pattern in {
        node_log_path: r'operation=put key="alice" client=via:127.0.0.1 duration_ms=\d+ stage=\w+ '
                       r'.*result=ok pool="default" pg=\S+ object="a\\n\\"b\\x1b" ',
        gateway.log_path: r'operation=PutObject key="alice" client=127.0.0.1:\d+ duration_ms=\d+ '
                          r'stage=\w+ .*status=200 id=\w+ path="/default/a\\n\\"b\\x1b" ',
    }.items():
        wait_until(lambda: re.search(pattern, path.read_text()), f"{pattern} in {path}")

    def find_suppression():
        s3.head_object(Bucket="default", Key='a\n"b\x1b')
        return re.search("suppressed_count=[1-9]", node_log_path.read_text())

    wait_until(find_suppression, "a record that counts suppressed ones")
    slow_count = cluster.read_metric(cluster.nodes[0], "slow_request")
    assert len(read_slow_records(node_log_path)) < slow_count


def test_slow_put_names_the_replica_that_it_waited_for(start_cluster):
    cluster = start_cluster("--set=monitor.heartbeat_timeout=5s")
    primary, _, replica = cluster.locate_replicas("clip")
    pattern = (r'operation=put key="admin" client=127.0.0.1 duration_ms=\d+ stage=replication '
               rf'.*peer={replica} .*object="clip"')
    log_path = cluster.get_log_path(primary)
    cluster.wait_until_healthy()
    cluster.put_object("clip", b"first")
    log_offset = len(log_path.read_text())
    cluster.control_daemons("pause", [replica])
    cluster.put_object("clip", b"second")
    cluster.control_daemons("resume", [replica])
    # The daemon writes its log asynchronously.
    wait_until(lambda: re.search(pattern, log_path.read_text()[log_offset:]),
               "a record of the slow put")
