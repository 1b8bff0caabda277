"""What `reckon key revoke` does and reports with real gateways."""

import json
import signal

from harness.gateway import Gateway, create_credentials, expect_error, get_error_code
from harness.processes import ExitCode, start_process, wait_until

OBJECT = {"Bucket": "default", "Key": "object"}


def test_revocation_names_a_paused_gateway_which_then_refuses_the_key(cluster, gateway, s3):
    s3.put_object(**OBJECT, Body=b"private")
    contractor = gateway.create_client(create_credentials(cluster, "contractor", "--read=*"))
    contractor.get_object(**OBJECT)["Body"].read()
    stopped_gateway = Gateway(cluster)
    stopped_gateway.process.terminate()
    assert stopped_gateway.process.wait() == 0

    gateway.process.send_signal(signal.SIGSTOP)
    try:
        output = cluster.run_cli("key", "revoke", "contractor", "--timeout=2s", "--json",
                                 expected_exit_code=ExitCode.UNAVAILABLE)
        [name] = json.loads(output.stdout)["unconfirmed"]["gateways"]
        assert name.startswith(gateway.address + "@")
        assert f"not confirmed by gateway {name}".encode() in output.stderr
        assert cluster.query_json("access", "check")["inactive"]["gateways"] == [name]
    finally:
        gateway.process.send_signal(signal.SIGCONT)
    with expect_error("InvalidAccessKeyId"):
        contractor.get_object(**OBJECT)
    assert b"every process" in cluster.run_cli("access", "check").stdout


def test_revocation_ends_an_upload_to_a_gateway_that_is_stopping(cluster, gateway):
    def generate_body():
        yield b"started "
        wait_until(lambda: gateway.read_metric("gateway_reserved_bytes"), "the put to start")
        gateway.process.terminate()
        wait_until(lambda: "stopping after" in gateway.log_path.read_text(), "the signal")
        cluster.run_cli("key", "revoke", gateway.credentials.access_key)
        yield b"earlier"

    response = gateway.send_signed_request("PUT", "/default/object", generate_body())
    assert get_error_code(response) == "AccessDenied"
    assert gateway.process.wait() == 0
    cluster.run_cli("stat", "default/object", expected_exit_code=ExitCode.NOT_FOUND)


def test_gateway_does_not_confirm_for_another_process_with_its_address(cluster, gateway):
    gateway.process.kill()
    gateway.process.wait()
    with gateway.log_path.open("w") as log:
        gateway.process = cluster.enter_context(start_process(*gateway.process.args, stderr=log))
    wait_until(gateway.find_metrics_address, "the second process to start")
    [name] = cluster.query_json("key", "revoke", gateway.credentials.access_key)[
        "inactive"]["gateways"]
    assert name.startswith(gateway.address + "@")

    cluster.run_cli("access", "forget", name)
    assert cluster.query_json("access", "check")["inactive"]["gateways"] == []
    cluster.run_cli("access", "forget", name, expected_exit_code=ExitCode.NOT_FOUND)
