from pathlib import Path

from harness.local_cluster import PORTS_PER_CLUSTER, reserve_ports
from harness.processes import RECKON, run_command

SCRIPT = Path(__file__).parents[2] / "examples/hls/live-stream.sh"


def test_live_stream_loses_no_frame_while_a_rack_flaps():
    with reserve_ports() as lock:
        base_port = lock.getsockname()[1] + 1 - PORTS_PER_CLUSTER
        result = run_command("env", f"BASE_PORT={base_port}", SCRIPT, RECKON)
    assert b"Played 400 of 400 frames" in result.stdout
