"""Replayed, reflected, truncated and forged datagrams have no effect (P3, P4)."""

import subprocess
import sys
from collections import Counter

import pytest

from harness.audit_process import start_audit, stop_and_check
from harness.datagram_proxy import COMMON_HEADER_SIZE, FORGERY_PORT, DatagramProxy, Kind
from harness.processes import TIMEOUT_S, ExitCode, start_process, wait_until

# Only the datagram of a put is this large.
VALUE_SIZE = 1000
# A client sends a write as a datagram only after the reply to another datagram.
CLIENT_PRELUDE = f"""
import contextlib, os, sys, reckon
def read_absent_key():
    with contextlib.suppress(reckon.NotFoundError):
        client.stat("default", "absent")
def put_object(key, timeout=60):
    try:
        client.put("default", key, b"x" * {VALUE_SIZE}, timeout=timeout)
        return "ok"
    except reckon.Error as error:
        return type(error).__name__
client = reckon.Client(sys.argv[1])
read_absent_key()
input("ready\\n")
"""


@pytest.fixture
def cluster(start_routed_cluster, reckon):
    return start_routed_cluster()


@pytest.fixture
def proxy(cluster):
    """Checks the capture after the test."""
    proxy = DatagramProxy(cluster)
    yield proxy
    check_capture(proxy.read_capture())


def check_capture(datagrams):
    print(Counter((datagram.kind.name, datagram.destination[1] == FORGERY_PORT)
                  for datagram in datagrams))
    nonces = set()
    reply_ids = {}
    for datagram in datagrams:
        if datagram.kind == Kind.REFUSAL:
            assert len(datagram.payload) == COMMON_HEADER_SIZE, "a refusal could amplify traffic"
            continue
        assert datagram.destination[1] != FORGERY_PORT, "a node accepted a forged request"
        assert b"x" * 16 not in datagram.payload, "a value is not encrypted"
        nonce = datagram.message_id, datagram.fragment_index
        assert nonce not in nonces, "a key and nonce were used twice"
        nonces.add(nonce)
        if datagram.kind == Kind.REPLY:
            first_reply_id = reply_ids.setdefault(datagram.request_id, datagram.message_id)
            assert datagram.message_id == first_reply_id, "a node accepted a request twice"


def count_put_senders(proxy):
    return len({datagram.source for datagram in proxy.read_capture()
                if datagram.kind == Kind.REQUEST and len(datagram.payload) > VALUE_SIZE})


def run_client(cluster, config_path, script, prepare=lambda: None):
    """Calls `prepare` after CLIENT_PRELUDE, then runs `script` and returns its output."""
    with start_process(
        *cluster.get_command_prefix("load"), sys.executable, "-c", CLIENT_PRELUDE + script,
        config_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
    ) as process:
        assert process.stdout.readline() == "ready\n"
        prepare()
        output = process.communicate("\n", TIMEOUT_S)[0]
        assert process.returncode == 0
        return output.strip()


def capture_puts(proxy, run_puts, sender_count=1):
    """Repeats `run_puts` until its puts are datagrams, since a slow reply opens a connection."""
    def try_capture():
        expected_count = count_put_senders(proxy) + sender_count
        output = run_puts()
        return count_put_senders(proxy) >= expected_count and output

    return wait_until(try_capture, f"datagram puts from {sender_count} sockets")


def create_key(cluster, *rights):
    path = cluster.directory / "user.toml"
    path.unlink(missing_ok=True)
    cluster.run_cli("key", "create", "user", *rights, "--output", path)
    return path


def restart_daemons(cluster, daemons):
    cluster.kill_daemons(daemons)
    cluster.start_daemons(daemons)
    cluster.wait_until_joined(daemons)


def replay_across_restarts(cluster, proxy):
    """The primary loses its replay filter, and then the cluster loses its ticket keys."""
    for daemons in ([], cluster.locate_replicas("key")[:1], cluster.daemons):
        restart_daemons(cluster, daemons)
        cluster.wait_for_up_count(len(cluster.nodes))
        proxy.send_command("replay")
        cluster.put_object("other", b"gives the replayed requests time to commit")


def check_key_is_absent(cluster):
    cluster.run_cli("stat", "default/key", "--timeout=60s", expected_exit_code=ExitCode.NOT_FOUND)


def test_history_stays_linearizable_under_tampering_and_restarts(cluster, proxy):
    proxy.send_command("tamper")
    process, _ = start_audit(cluster, "--clients=1", "--short-lived-clients=4")
    for daemons in ([], cluster.monitors, cluster.nodes[:2], cluster.daemons):
        restart_daemons(cluster, daemons)
        expected_count = count_put_senders(proxy) + 40
        wait_until(lambda: count_put_senders(proxy) >= expected_count, "further datagram puts")
    stop_and_check(cluster, process)
    datagrams = proxy.read_capture()
    for kind in (Kind.REQUEST, Kind.REPLY):
        assert any(datagram.kind == kind and datagram.fragment_index > 0 for datagram in datagrams)
    assert any(datagram.destination[1] == FORGERY_PORT for datagram in datagrams)


def test_replayed_put_does_not_restore_a_deleted_object(cluster, proxy):
    script = "print(put_object('key'))"
    assert capture_puts(proxy, lambda: run_client(cluster, cluster.config_path, script)) == "ok"
    cluster.run_cli("delete", "default/key")
    replay_across_restarts(cluster, proxy)
    check_key_is_absent(cluster)


def test_refused_put_is_not_applied_once_its_key_may_write(cluster, proxy):
    config_path = create_key(cluster, "--read=*")
    script = "print(put_object('key'))"
    result = capture_puts(proxy, lambda: run_client(cluster, config_path, script))
    assert result == "AccessDeniedError"
    cluster.run_cli("key", "update", "user", "--read=*", "--write=*")
    replay_across_restarts(cluster, proxy)
    check_key_is_absent(cluster)


def test_delayed_put_is_not_applied_after_its_key_is_revoked_or_replaced(cluster, proxy):
    config_path = create_key(cluster, "--read=*", "--write=*")
    tcp_rule = f"from {cluster.network.ips['load']} ipproto tcp blackhole"

    def isolate_client():
        proxy.send_command("drop")
        cluster.network.run_ip_commands("router", [f"rule add {tcp_rule}"])

    def run_isolated_put():
        result = run_client(cluster, config_path, "print(put_object('key', 0.5))", isolate_client)
        cluster.network.run_ip_commands("router", [f"rule delete {tcp_rule}"])
        proxy.send_command("forward")
        return result

    assert capture_puts(proxy, run_isolated_put) == "OutcomeUnknownError"
    cluster.run_cli("key", "revoke", "user")
    proxy.send_command("replay")
    create_key(cluster, "--read=*", "--write=*")
    cluster.run_cli("access", "check")
    replay_across_restarts(cluster, proxy)
    check_key_is_absent(cluster)


def test_no_nonce_repeats_after_fork(cluster, proxy):
    script = """
is_parent = all(os.fork() for _ in range(3))
read_absent_key()
assert {put_object(f"{os.getpid()}-{index}") for index in range(10)} == {"ok"}
if is_parent:
    print([os.wait()[1] for _ in range(3)])
"""
    output = capture_puts(proxy, lambda: run_client(cluster, cluster.config_path, script), 4)
    assert output == "[0, 0, 0]"
