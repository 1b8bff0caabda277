# OPS-15: smaller faults of the operator's tools

**Found by** the model testers of deployment, the monitors, the runtime and upgrades.

- `monitor.heartbeat_timeout` overflowed when multiplied. It is limited to 365 days.
- `cluster start` saved another `store.index` for existing stores. It refuses.
- `node restore` and `extract` have `--json`.
- Two nodes could register one host in two racks, because each was checked before the other committed. The second now
  repeats its check.
- A signal during start-up killed a daemon. `main()` now sets the handlers.
- A node without a free block could not persist a rebuild's fence. The spare file of [OPS-2](OPS-2.md) has room for it.
  The tester's missing report did not reproduce.
- `map diff` validated the settings of every archived epoch. It now applies only the last ones. With 4,091
  pools it took 87 ms and caused no election, in one run. That run exposed [MON-14](MON-14.md).
- `unavailable` for a suspended key did not reproduce, in three runs on 0.3.

**Tests.** `test_operator_reports.py`, `RegistrationTest.RefusesOneOfTwoConcurrentRacksOfAHost`,
`Rebuild.NodeWithoutAFreeBlockTakesPart` and `test_running_client_with_a_suspended_key_is_denied`.
