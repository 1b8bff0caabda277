"""Signals, closed pipes, replaced files and a slow name server."""

import os
import signal
import ssl

import pytest

from harness.gateway import Gateway
from harness.processes import RECKON, TIMEOUT_S, ExitCode, run_command, start_process, wait_until

# Sends nothing, and never returns for a host name.
BLOCKING_RESOLVER = """
#include <netdb.h>
#include <unistd.h>
int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  while (!(hints->ai_flags & AI_NUMERICHOST)) pause();
  return EAI_NONAME;
}
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(monitor_count=1, node_count=1)


def test_daemons_survive_hangups_and_closed_pipes(cluster, gateway, s3):
    for pid in [gateway.process.pid, *map(cluster.get_pid, cluster.daemons)]:
        os.kill(pid, signal.SIGHUP)
        os.kill(pid, signal.SIGPIPE)
    s3.create_bucket(Bucket="videos")
    s3.put_object(Bucket="default", Key="key", Body=b"value")
    assert cluster.get_object("key") == b"value"


def test_gateway_loads_a_renewed_certificate_and_ignores_an_invalid_one(cluster, tmp_path):
    certificate_path, key_path = tmp_path / "chain.pem", tmp_path / "key.pem"

    def create_certificate():
        run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                    "-keyout", key_path, "-out", certificate_path)
        return certificate_path.read_text()

    def fetch_certificate():
        return ssl.get_server_certificate(("127.0.0.1", gateway.port))

    original = create_certificate()
    gateway = Gateway(cluster, f"tls.certificate={certificate_path}", f"tls.private_key={key_path}",
                      certificate_path=certificate_path)
    certificate_path.write_text("incomplete")
    wait_until(lambda: "previous certificate" in gateway.log_path.read_text(), "the warning")
    assert fetch_certificate() == original
    renewed = create_certificate()
    wait_until(lambda: fetch_certificate() == renewed, "the renewed certificate")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_interrupted_get_leaves_only_the_old_file(cluster, tmp_path, signal_number):
    output_path = tmp_path / "output/clip"
    output_path.parent.mkdir()
    output_path.write_text("old")
    cluster.control_daemons("pause", cluster.nodes)
    with start_process("env", "--default-signal", RECKON, "get", "default/key", output_path,
                       "--config", cluster.config_path, "--timeout=100s") as process:
        wait_until(lambda: len(os.listdir(output_path.parent)) == 2, "the temporary file")
        process.send_signal(signal_number)
        assert process.wait(TIMEOUT_S) == -signal_number
    assert os.listdir(output_path.parent) == ["clip"]
    assert output_path.read_text() == "old"


@pytest.mark.parametrize("arguments", [("stat", "default/key"), ("pool", "list")])
def test_timeout_ends_a_command_whose_resolver_blocks(cluster, tmp_path, arguments):
    library_path, config_path = tmp_path / "resolver.so", tmp_path / "names.toml"
    run_command("gcc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-",
                stdin=BLOCKING_RESOLVER.encode())
    config_path.write_text(cluster.config_path.read_text().replace("127.0.0.1", "localhost"))
    config_path.chmod(0o600)
    run_command("env", f"LD_PRELOAD={library_path}", RECKON, *arguments, "--config", config_path,
                "--timeout=1s", expected_exit_code=ExitCode.UNAVAILABLE)
