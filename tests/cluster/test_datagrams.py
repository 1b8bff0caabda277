"""Small requests as datagrams, between real processes."""


def test_new_clients_open_few_connections(cluster):
    report = cluster.query_json("bench", "--datagrams=on", "--clients=100", "--objects=200",
                                "--rate=1000", "--duration=2s", "--timeout=60s", "--cold-start")
    assert report["error_count"] == 0
    # Without datagrams, most of the 600 pairs of a client and a node get a connection.
    assert report["resumption_count"] < 200
