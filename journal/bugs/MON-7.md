# MON-7: `monitor lost` discards witnessed commits

**Found.** By the model testers of the monitors and of the leads. The command ran before the nodes had started, and a
lagging survivor continued without a protected pool. An admin key whose revocation that survivor lacked could run it.

**Cause.** The declaration waived all witnesses, and a monitor without a quorum cannot know that its keys are current.

**Fix.** A cold start that relies on a declaration still needs the witnesses. The command refuses and names them until
they have reported; they would also expose a lost revocation. `--accept-data-loss` waives them, and needs a monitor key.
Nodes keep the pools that such a waiver loses (MON-1).

**Elsewhere.** A revoked admin key can still read the status and map of a monitor that lacks the revocation. That map
predates the revocation, and `monitor list` must work without a quorum.

**Cost.** To continue without a rack, the operator needs the option and `monitor.toml`.

**Tests.** `LostCommits.DeclaringMonitorsLost*`, `PaxosColdStart.DeclaringTheAbsentMonitorLost*`,
`test_monitor_directories.py`, and `cold_start_history.pml` without `WITNESSES_AFTER_LOSS`.

The testers' scripts `monitor_lost_discards_witnessed_commits.py` and `revoked_key_declares_monitor_lost.py` expect `key revoke` to exit 0 while a
monitor is stopped, which [KEY-1](KEY-1.md) ended. `test_monitor_lost_before_the_nodes_start_discards_no_commit` in `test_monitor_faults.py` replaces the first, and
`test_revoked_key_declares_no_monitor_lost` the second.
