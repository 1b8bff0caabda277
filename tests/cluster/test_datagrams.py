"""Small requests as datagrams, between real processes on links with an MTU of 1,500."""

from harness.processes import run_command


def run_new_clients(cluster):
    """Returns how many of the 600 pairs of a client and a node have needed a connection."""
    report = cluster.query_json("bench", "--clients=100", "--objects=200", "--rate=1000",
                                "--duration=2s", "--timeout=60s", "--cold-start", host="load")
    assert report["error_count"] == 0
    return report["resumption_count"]


def count_received_ip_fragments(cluster, host):
    text = run_command(*cluster.get_command_prefix(host), "cat", "/proc/net/snmp").stdout.decode()
    names, values = (line.split() for line in text.splitlines() if line.startswith("Ip:"))
    return int(values[names.index("ReasmReqds")])


def test_clients_need_connections_only_if_udp_is_blocked(start_routed_cluster):
    cluster = start_routed_cluster()
    assert run_new_clients(cluster) < 200
    for host in ["load", *cluster.nodes]:
        assert count_received_ip_fragments(cluster, host) == 0

    cluster.network.run_ip_commands("router", ["rule add ipproto udp blackhole"])
    assert run_new_clients(cluster) > 200
