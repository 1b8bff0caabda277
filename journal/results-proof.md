# Results: faults, regressions and the upgrade

A tester who wrote none of the product ran these on one machine with 32 cores and a load average of 50 to 150, so no latency was judged.
462a1a05 differs from 9c283e20 only in `cache_read.cc`. [fault-check-0.5.md](fault-check-0.5.md#everything-at-once) has the method, the
promises that were checked, and the review of changed tests.

| Check | Required | Measured | Commit | Result |
|---|---|---|---|---|
| Faults during coding, repair, splits and slow marks | No violation | 14 runs passed, with 365,341 C++, Python and S3 calls, 669,215 operations of `reckon bench` and 731 slow marks. 3 timed out. | 9 at dd961bf7, 3 at c6fcb0ab, 3 at 9c283e20, 2 at 462a1a05 | No wrong answer, loss or leak |
| The same after the last fix | No violation | Seeds 21 and 23 timed out on the saturated machine, without a violation. With six rounds each, both passed at a load average of about 30. The fault rounds of the upgrade passed. | 462a1a05; 30a01107 has the same `src` | Met; see [the timeouts](#the-timeouts) |
| The same after the changes of growth, status and the monitors' load | No violation | 9 runs passed, 7 timed out, and 10 were stopped unfinished; see [the repetition](#the-repetition). Eight of the nine had 154,469 calls, 266,476 operations of `reckon bench` and 316 slow marks. | 750e63bf | No wrong answer |
| The same after [REC-63](bugs/REC-63.md) and [CLIENT-53](bugs/CLIENT-53.md), the last changes of `src` | No violation | Seeds 60 and 62 passed six rounds, with 113,496 calls and 336,062 operations of `reckon bench`. Seed 61 timed out, and its record was not checked. | 3e520fd4 | No wrong answer; found [REC-64](bugs/REC-64.md) |
| Falsified records | Rejected | 168 of 168 | All six | Met |
| Upgrade under load from clients of 0.4, and back, and forward | No error | 4 of 4 runs; 64,963 calls and 79,029 operations, none failed | One run at each | Met |
| Then zones, coding and splits, under faults | No violation | 4 of 4 runs; 103,441 calls. The objects from 0.4 kept their contents, versions, tags and times. | The same | Met |
| Fixtures of 0.1 to 0.4 | Open whole | `test_format_fixtures.py`, in CI | | Met |
| Mutations | All detected | 437 of 445; all 446 after [eight corrections](mutation-testing.md#the-run-before-release-05) | dd961bf7 to 6f3b2b14 | Met |
| The 53 of now 454 that are new, or in a file that has changed since 862ef16a | All detected | 53, by `tests/mutations/run.sh` | 3e520fd4 | Met |
| Cases of the known bugs of 0.3 | Pass | 130 of 139; 4 are obsolete, 4 stop in their set-up as on 0.4 | dd961bf7 | The other passes at e49ab1e7, on an idle machine |
| Reproductions of 0.1 and 0.2, without those of overload | Pass | 47 of 49; the other two are known not to pass | dd961bf7 | Met |
| Five tests that 0.4 changed | As strict | [Confirmed](fault-check-0.5.md#tests-that-release-04-changed) | dd961bf7 | Met |
| 40,000 new seeds, from 12000000 | Pass | 39,999 pass. Seed 12009027 misses P9: [SVC-37](bugs/SVC-37.md). At 750e63bf, the first 14,000 had also found [REC-63](bugs/REC-63.md), a wrong answer, and were repeated after its fix. | e49ab1e7 | One open find |
| The README's commands on a clean checkout | Work | `make demo` had no error and no wrong reply, and the shell example ran as printed. CI installs the .deb and the wheel. | bd237a0f | Met |

[results-peers.md](results-peers.md) has the comparisons with other systems, and [where-the-time-goes.md](where-the-time-goes.md) the main job.

## The timeouts

Each run waits 120 s for full health after a round of faults, while two daemons keep stalling. The three had every pg available, and were splitting or changing their replica
count. The saturated machine is the inferred cause, since two of the seeds passed on a quieter one. A later timeout, however, exposed a defect: [REC-64](bugs/REC-64.md). The first guess, the pacing of splits by latency, was wrong: it is off below 32 nodes.

## The repetition

A fifth tester repeated the campaign at 750e63bf, at a load average of 150 to 340. That tester's only changes to the product were a metric, the fix of the false alert in [OPS-81](bugs/OPS-81.md), and CLIENT-53.

| Runs | Passed | Timed out | Stopped unfinished |
|---|---|---|---|
| Five at a time, with six random rounds, in one scheduler group that other programs used too | Seed 38, whose counts were lost | 30 to 34, 36 and 39 | Six others |
| Each in a session of its own, which Linux gives an equal share of the CPUs, with three random rounds | 30, 32, 43, 44, 46, 47 and 51 | None | None |
| The same with six | 31 | None | 33, 34, 36 and 39, after 6 minutes without a timeout |

The timeouts were waits of 120 s for health, a split, a scrub or `node lost`. Lack of CPU time is the inferred cause: only seed 31 was repeated in full. The records of all seven are linearizable, have no wrong content and one hash for each
epoch, but lack the final reads. No daemon crashed. In seed 39, each `node lost` outlasted its timeout of 10 s. One took effect, and the four after it were refused as unsafe; the reason was not examined.

The tester also read the changes since 862ef16a, and tried them on real processes:

| Change | Result |
|---|---|
| Status counts only compared slots | A new leader raised a false critical alert while a primary copied the history. Fixed in 750e63bf; see OPS-81. The fix was checked only in the simulator. |
| A monitor's priority for its nodes | A monitor exited if its first node took its last descriptor. Fixed in 52c30371. |
| Joins in batches, and the spreading of a new pool | Six runs on 34 to 40 nodes, half of them with 4+3, grew a pool from 4 to 2,048 pgs. During the spreading, two members were wiped, also in a cold start, or paused with the leader. No violation in 222,566 operations. |

## Cases that do not pass

| Case | Reason |
|---|---|
| `recover_discards_pending_copy_of_0_2`, `ok_to_stop_trusts_old_leader`, `failed_finalize_prevents_downgrade`, `removed_node_rejoins` | Obsolete: each needs [running daemons of 0.2](upgrade-window.md). The two cases with a gateway of 0.2 pass. |
| `replaced_monitor_bypasses_witnesses` (twice), `old_majority_after_monitor_growth`, `monitor_lost_discards_witnessed_commits` | `key revoke` or `monitor add` refuses a step of the set-up. |
| `unequal-racks`, `ffmpeg-persistent-upload-loses-segments` | The first asks for what no document promises, and the second shows a fault of ffmpeg. |
| `returning_node_stalls_writes` | It passes only on an idle machine; see the next tables. [SVC-4](bugs/SVC-4.md) covers the lack of CPU time. |

`list_uploads_cost` and `failover_of_busy_pg_livelocks_index_scans` each missed a time limit once, and passed their second run.

| `returning_node_stalls_writes` | dd961bf7 | 0.4 |
|---|---|---|
| Thousands of writes a second, of its 33 | 9.1, 20.9, 17.4, 13.8, 31.0 | 32.5, 33.0, 22.9, 33.0 |
| Slowest write, s; the limit is 5 | 18.0, 14.3, 16.9, 20.9, 12.4 | 3.6, 6.0, 14.5, 3.2 |
| The same at 16,000 a second | 1.6, 1.6 | 1.0, 1.3 |

Those runs had a busy machine. We first blamed the generator's thread, which ran or waited for a core all the time. That was no evidence: it polls before it sleeps, and at 16,000 writes a second
it takes 5.4 to 6.1 s of CPU time in both releases. On an idle machine with 32 cores, alternately, the case passes without a failed write, but **the stall is longer than under 0.4**. The cause was not traced.

| On the idle machine | e49ab1e7 | 0.4 |
|---|---|---|
| Slowest write, s | 3.7, 2.5, 3.5 | 2.2, 2.0, 1.4 |
| Write p99, s | 2.0, 1.5, 1.9 | 0.9, 1.3, 0.9 |
