"""The HTTP endpoint on which a daemon serves /metrics and /health."""

from contextlib import closing
from http.client import HTTPConnection

from harness.processes import TIMEOUT_S


def fetch_path(address: str, path: str, method: str = "GET") -> tuple[int, str]:
    """Returns the status and the body."""
    with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def sum_samples(scrape: str, name: str) -> float:
    """Returns the sum of the samples whose name and labels contain `name`."""
    return sum(float(line.split()[-1]) for line in scrape.splitlines()
               if name in line and line[0] != "#")


def read_metric(address: str, name: str) -> float:
    return sum_samples(fetch_path(address, "/metrics")[1], name)
