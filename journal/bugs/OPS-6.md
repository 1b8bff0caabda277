# OPS-6: `monitor recover` undid revocations and admin changes

**Found by** the model tester of upgrades and the operator's tools.

- Every reporting node vouched for its key. Now only nodes of the newest map do, and only if they all use one key;
  otherwise `--node-config` decides. That also covers a node that was stopped during a rotation. A node that a newer map
  lacks returns as drained.
- A rebuilt directory always had the highest Paxos position, so a repetition ignored `--survivor`. Between rebuilds, the
  number of the last admin change that was not refused now decides, and the command refuses if each side has a change
  that the other lacks. It also no longer succeeds without any node.
- The map came from the entries that the survivor knew to be committed. The later ones now supply protection, quotas,
  weights, maintenance, the feature level and new pools.

**Not chosen.** Applying the whole end of the log could execute a pool's deletion that never committed.

**Cost.** A rebuild during a rotation of the node key needs `--node-config`.

**Tests.** `test_monitor_recovery_sources.py` and `Rebuild.RemovedNodeStaysDrained`.

**A later find.** The tester of the expiry clock repeated a rebuild with a newer survivor, whose clock was ahead of the
times stored since the first, and open uploads expired. If nodes have served under a later rebuild than the survivor's, the
clock now continues from a directory of that rebuild, or else from its start, which delays the expiry of older objects.
`Expiry.SecondRebuildFromANewerSurvivorDoesNotStepTheClock` shows it.
