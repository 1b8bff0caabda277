"""Random kills, pauses, partitions and lost directories never cause a wrong answer (P1-P4, P8).

A seed fixes the faults but not the timing. For a longer campaign:

    RECKON_FAULT_SEEDS=100 RECKON_FAULT_ROUNDS=10 make test-cluster PYTEST_OPTIONS="-k random"
"""

import os

import pytest

from harness.faults import FaultInjector
from harness.load import Load

SEED_COUNT = int(os.environ.get("RECKON_FAULT_SEEDS", 4))
ROUND_COUNT = int(os.environ.get("RECKON_FAULT_ROUNDS", 4))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_faults_keep_the_history_linearizable(start_routed_cluster, seed):
    cluster = start_routed_cluster(monitor_count=[3, 5][seed % 2], node_count=[6, 4, 9][seed % 3])
    # A short timeout produces unknown outcomes, and several pools give clients different views.
    load = Load(cluster, "--timeout=2s", "--connection-pools=4")
    injector = FaultInjector(cluster, seed)
    for _ in range(ROUND_COUNT):
        injector.run_round(fault_count=8)
        load.wait_for_writes()
    load.stop_and_check()
