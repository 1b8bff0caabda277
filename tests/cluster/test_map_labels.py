"""Labels of the map that are not text."""

from harness.processes import RECKON, start_process


def test_map_diff_prints_a_label_that_is_not_utf8(cluster, tmp_path):
    with start_process(
        RECKON, "node", "run", "--config", cluster.directory / "node.toml", "--id", 6,
        "--dir", tmp_path / "node", "--rack", "z\udcfcrich", "--host", "added",
        "--advertise", cluster.spare_address,
    ):
        cluster.wait_for_up_count(7)
        assert "z\ufffdrich" in cluster.run_cli("map", "diff", 1).stdout.decode()
