# MON-3: a replaced process leads a cold start

**Found.** By the model tester of the monitors. The old process of a replaced monitor ran again. It counted itself as
its absent successor, so the cold start seemed complete, needed no witness, and lost a pool or reused an epoch.

**Cause.** A process took its id as proof that it was the member.

**Fix.** A monitor that gets a pre-vote also calls the address that the sender claims (message 711). A process recovers
or leads a cold start only once it has received such a call for its id's address in its log. A voter stops voting when
that address changes. The check of return paths is now per id and address, so that the old process cannot get its
successor refused.

**Rejected.** Comparing the configured address with the log's would stop a monitor whose file spells the address
differently, and would accept the old process once it gets the new file and listens on a wildcard.

**Found in the fix,** by a second model tester: a replaced process that was only cut off, and one old disk, agreed on
the former members, and their witnesses had never heard of the replacement. `monitor replace` now needs witnesses before
and after, as `monitor add` does.

**Found by `--deployment-faults`,** in 5 of about 1,000 seeds: the successor of a replaced process that returned stayed
outside the quorum for good. The leader knew a higher incarnation for its id, and no message told it so. The leader now
sends its incarnations to a monitor whose vote does not count (`PaxosSupersededProcess.*`).

**Elsewhere.** An id that was removed and added at another address takes the same path.

**Cost.** `monitor replace` refuses while more than half of the nodes are down and not lost. A first attempt can precede
the call, and is then repeated within 200 ms. If only monitors of 0.3 answer, there is no check.

**Tests.** `PaxosReplacedProcess.*`, `MonitorMembership.ReplacementNeedsWitnesses`, and `cold_start_history.pml` without
`ADDRESS_CHECK`.

The tester's script `replaced_monitor_bypasses_witnesses.py` expects `key revoke` to exit 0 while a monitor is stopped, which [KEY-1](KEY-1.md) ended.
`test_replaced_process_bypasses_no_witness` in `test_monitor_faults.py` replaces it, with `[old]` for its option `--old-disk`.
