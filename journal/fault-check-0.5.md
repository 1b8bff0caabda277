# Fault check of release 0.5

Release 0.5 adds slow nodes, zones, the location table, I/O threads and new client attempts. A tester who wrote none of them
read their changes and checked P1 to P4 and P8 on real processes, at commits from 8f55eee6 to 7c071c5c. The machine was
overloaded throughout, so no latency was judged.

## Findings

Reading found both, and a directed test then reproduced each. No random run showed either.

| Finding | Cause | Result |
|---|---|---|
| A store returned an old version after an overwrite | Replay marked a corrupt pending record with a location without a size. For a record within one 256-byte unit, that location matched the table's entry, and entered the row cache as a placeholder. The overwrite therefore left the old entry, from which the next scrub restored the old row. | Fixed in 71156a58; `LocationTableTest.CorruptEntriesOfTheCheckpoint*` |
| Deleted data stayed while a node was slow: 60 of 120 chunks, with one slow node of six | A substitute without the history confirms no collection, and a slow node is never marked out. | Since eed03ff4, substitutes below 80% of their disks copy the history after an hour. Not repeated on real processes. |

Clients that are killed during large puts, five a second, delayed another client of the same key by seconds, at times
beyond its timeout of 30 s. Its puts waited in the primaries' queues, and its reads were unaffected. Release 0.4 had delays
of up to 20 s under that load. One run of each does not show a regression.

## Runs

`check_history` checked each `reckon bench --history`, with a final read of every written key, and rejected a history in which
one get was changed to an older version. Faults overlapped. Between two moments of full health, they damaged at most two
storage disks, or one zone and one more node. Except for the last two rows, all runs included kills, pauses and monitor failures.

| Cluster | Further faults | Runs | Operations |
|---|---|---|---|
| 9 nodes | 414 slow marks from bursts of SIGSTOP; wiped, rolled-back and lost disks; weight 0; `ok-to-stop`; SIGTERM; a wiped monitor | 7 | 2,308,650 |
| 8 nodes, upgraded from 0.4, with clients of both releases | The same, with 82 slow marks | 4 | 1,362,712 |
| 12 nodes in 3 zones | A zone and its monitor destroyed, lost or paused, then one more node killed or wiped; 165 slow marks | 4 | 1,204,834 |
| 4 nodes, 200,000 objects, a checkpoint every 2 MiB | Flipped bytes, wiped and rolled-back disks, scrubs, a pool deleted and created again | 2 | 2,680,503 |
| The same, and objects of up to 1 MiB | Nodes switching between 0.4 and 0.5, and then `finalize` | 1 | 2,182,085 |
| 3 nodes, 2,100,000 objects | Flipped bytes, scrubs | 1 | 4,864,722 |
| 5 nodes, objects of up to 3 MiB | Flipped bytes, full stores, clients killed during transfers | 4 | 161,413 |
| 3 nodes, objects of up to 1 MiB | Up to 600 clients killed during transfers | 2 | 4,627 |
| 3 nodes on one loop device, ext4 with io_uring and XFS with threads | 36 shutdowns of the file system without a flush; sizes and ranges around each threshold, checked against a model | 2 | 89,277 |

No answer was wrong, no acknowledged write was lost, and no daemon crashed. Also:

- 37,686 listings in the first three clusters, from clients of both releases where allowed, equaled their writer's model.
- A client of 0.4 was refused by the cluster with a zone pool, with the documented message.
- After 600 killed clients, each node returned from 183 MiB to below 90 MiB, and had 10 to 26 more descriptors than at the start.
- Eight readers finished replaced or deleted objects of 20 MiB after 59 s, during which each node was killed in turn. The chunks were
  collected within 30 s of the close.

## Erasure coding

Coding discards replicas, so the monitors refused it until a second tester had checked it on real processes, at commits from 10580c05 to 4db4303b.

| Finding | Result |
|---|---|
| Holders that returned after more than m had counted as lost dropped the last shards: 9 of 100 objects | Fixed; [REC-60](bugs/REC-60.md), which a review found at the same time |
| Health was `ok`, and the scrub named nothing, while 30 of 60 objects had fewer than k shards | Fixed in 4f929099 |
| After that fix, status still advised deleting those objects once their shards had returned | Fixed in 7571e424; `test_remounted_disks_end_the_report_of_a_loss` |
| With 5 of 8 nodes full, a conversion filled the other three with shards that no locator named | Fixed in d616bc4d. Such a pool is not encoded until it has space. |
| An outdated slot table made stores drop their sets | They now keep them, and the primary repairs from them; [MON-80](bugs/MON-80.md) |
| `node lost` counted the garbage of three old disks as shards | Fixed; [OPS-80](bugs/OPS-80.md) |

Directed tests found all six. Each needs full disks, or more damage than the fault model allows.

Each random run had 8 to 12 nodes in network namespaces, and encoded records from 4 KiB after 0 or 1 s. `check_history` checked `reckon bench`.
Python, S3 and command line clients each owned their keys, and a model checked their contents, ranges, listings, copies, multipart uploads, and
the Python client's conditions, with objects from 1 KiB to 9 MiB. The model rejected four corrupted records in each run, and `check_history` a stale read in one.

| Runs | Operations | Faults |
|---|---|---|
| 32, of which 9 at the last commit | 1,570,867, of which 212,430 by the modeled clients | 1,305 |

- **Codes:** 4+3, 8+3, 7+5 also in three zones, and 3+2 with two replicas. Three runs converted a replicated pool under load.
- **Faults:** kills, pauses and partitions of nodes, racks, zones and monitors; 48 single restarts or cold starts of everything; empty, old, full and corrupt disks, index files
  included; UDP loss of up to 60%; drains, new nodes and weights; `node lost` and `replace`; 21 destroyed racks; 16 runs of `monitor recover` from an old backup.
- **Other changes:** two runs read hot objects through cache nodes, and two restarted nodes that reused segments under overwrites.

No answer was wrong, no acknowledged write was lost, and no daemon crashed. Each run then read every object twice, with m nodes or a zone down.
Also, every acknowledged object survived 40 shutdowns of ext4 or XFS without a flush, during encoding and moves.

Garbage outlasts a failover. After deleting every object, 28 runs counted the shards, with `node ok-to-stop` making the primaries list their slots:

| Runs | Shards left after a minute |
|---|---|
| 19 | None |
| 4 | Up to 163. They were erased within 15 s of a restart of all nodes. |
| 3 | Those of about 1 MiB of chunks. In the run that was examined, they were those of a failed put, which stay for 30 minutes. |
| 1, without that command | The periodic check had erased the last after 586 s. |
| 1, without it, and with a killed put | Only the 35 of that put, after 33 minutes. The run ended within the 5 minutes between scans for expired uploads, so their collection was not observed. |
| 1 later run with only a killed put, idle | All 133 stayed for the 30 minutes, and none was left after 35. `CodedUploadTest` simulates that, aborts and expiry. |

## Splits and replica counts

A store cannot undo a split, so a third tester checked splits, autoscaling and changes of the replica count, at commits from 823659dc to 6eb2db85.
The machine's load average was 40 to 220 on 32 cores, so no latency was judged.

| Finding | Result |
|---|---|
| Each doubling copied the request rows of the last 60 s to both children. After 400,000 puts of 100 bytes, a split from 1 to 64 pgs took five nodes to 1.0 to 1.8 GB each. | Fixed in e270dab3; see the next table |
| After the reversal of a decrease, `pool list` showed `replica_count` 3 with 750 of 900 copies | Fixed in 52228de3 |
| After `monitor lost --accept-data-loss` from before a split, the pool never served again, and status showed only a peering pg | Since ab0963ec it names `monitor recover`, which restored every object |
| Health was at times `unavailable` during a split, with every node up | Fixed in 8613a019 |

Probes found all four, and no random run did. The first was noticed in `top`, during a test that passed.

| 300,000 puts of 100 bytes on six nodes, and then 2,048 pgs | Runs | Peak memory of a node |
|---|---|---|
| Split at once, before the fix | 2 | 550 to 621 MB |
| Split at once, with the fix's first version | 2 | 302 to 357 MB |
| The same, after the rows had expired | 1 | 306 to 353 MB |
| Created with 2,048 pgs | 1 | 100 to 131 MB |

The cause of the difference between the last two rows was not examined.

**The recorder had gaps.** Its listings had at most 8 keys, its uploads one part, no call outlasted a few epochs, no object had a lifetime, and
it accepted any number of timeouts. It now covers those, and `static_objects.py` keeps comparing listings of thousands of keys with their first versions, ETags and times.
Tests show that the checks reject an early expiry, a changed version, a missing part or upload, and a listing that lacks, repeats or reorders a key.

| Runs of a variant of `test_split_faults.py`, most with 7 rounds | Calls of the C++, Python and S3 clients | Operations of `reckon bench` | Long listings |
|---|---|---|---|
| 27, of which 1 at the last commit | 550,266 | 654,225 | 2,532 |

- **Pools:** 12 nodes in 3 zones, from 2 to at most 1,024 pgs, with 2 to 5 replicas. They were replicated, 4+3 or converted under load, to that code or another failure domain. Some runs used a key with a prefix.
- **Faults, during the changes:** kills, pauses and partitions of nodes, racks, zones and monitors; empty, old, full and corrupt disks; destroyed zones; drains; `node lost`; nodes that missed two doublings;
  cold starts on an old monitor disk; `monitor recover` from an old backup.
- **Afterwards:** every key was read, the scrub found nothing, the static objects survived R-1 wiped nodes, and all objects were deleted.

No answer was wrong, no acknowledged write was lost, and no daemon crashed. Further single runs had the same result:

- 36 shutdowns of ext4 or XFS without a flush, each within a second of `pool set --pgs` on a coded pool.
- 24 rounds of kills and index rebuilds that began during the row migration of 400,000 objects.
- Autoscaling from 1 to 512 pgs under faults, hot objects, a key that may not delete, a node that returns without a free block, and 16,384 nearly empty pgs.
- `test_split_deletions.py`, which aims at each deletion, and the way from release 0.4 to a coded, split zone pool in `test_upgrade.py`.

Six runs failed. Four had errors in the new harness, such as three wiped nodes beside a pool with three replicas. One without faults had three S3 errors, two of them timeouts: a node
with three times the others' weight got too little CPU time, and the runs turn off slow marks for that. The sixth found shards left over, as below.

**Garbage outlasts a split, as it does a failover.** In 5 runs, up to 1,130 shards of deleted objects remained after 45 s, despite `node ok-to-stop`. A restart of all nodes erased them in the three that tried it. In another, the periodic
check erased the last of 64 after 446 s.

Only the simulator covers a cold start that loses a split's cursor, since no partition could be timed between the two commits. Splits on more than 14 nodes, and of pools with one replica, were not checked here.

## Everything at once

The earlier campaigns with splits turned slow marks off. A fourth tester wrote `tests/cluster/combined_campaign.py`, which stalls two changing daemons throughout, on the 12 nodes and with the faults
of the previous section. The load average was 50 to 150 on 32 cores. [results-proof.md](results-proof.md) has the counts.

The tester compared the recorder with the requirements and with guarantees.md:

| Promise | Check in these runs |
|---|---|
| P1, with zones, shards and replica counts | Every key is read after wiped disks or a wiped zone, and the static objects again without R-1 nodes |
| P2 | One hash for each epoch in all logs; no daemon's or client's epoch decreases |
| P3 | No value has two versions, and no refused write is read |
| P4, with listings, parts and slow readers | Linearizability of each key across three interfaces; every byte is verified |
| Coding and splits change no version, ETag or time | The manifest of the static objects |
| P8 | Old, empty and corrupt disks; no call takes over 90 s |
| No early expiry | A lifetime permits a deletion only from its end |
| Irreversible actions | A scrub finds nothing, and deleting every object frees the space |
| A key with a prefix | Odd seeds use one. Only `test_narrow_keys.py` checks the denials. |
| P5 to P7, P9's bound, the SLO, revocation, abandoned S3 writes, pool deletion, cache nodes, a disk without a free block | None. guarantees.md names their tests. |

Each finished run changed its own record in six ways, and the checker rejected each: a lost write, a stale read, a changed version, an empty listing, an applied refusal and a decreasing epoch.

**Three of 17 runs timed out** after 120 s without reaching their target, with every pg available, while stalls continued. One had 956 of 1,024 pgs; that wait now restarts at each step, and its seed passed.
The other two, at 462a1a05 and a load average of 140, had 686 of 1,024 pgs, and 10 of 16 slices at a new replica count. Their epochs still advanced, but it was not shown that they would have finished,
and they were not repeated. The records of all three have no violation, but lack the final reads.

## Tests that release 0.4 changed

| Test | Verdict |
|---|---|
| Linearizability after `monitor recover` undid a pool's deletion | As strict as P2 allows. It checks the history up to the rebuild unchanged, and then the whole without that deletion and the results that depended on it. The simulator reads the nodes' map files itself, and fails if an intact disk had the deletion. |
| Late aborts | As strict. It accepts only a marker that no listing could have shown; see [TEST-9](bugs/TEST-9.md). |
| Refused rebuilds | As strict. It accepts empty pgs where 0.3 created them without asking, still checks every key, and asserts that no pg is incomplete. It would not notice a needless refusal. |
| `LongLeaseLifecycle` | As strict. It fixes the timeout that 0.3's seed drew, and detects both of its mutations. |
| The corrupt index | As strict. It has the same assertions, and damages the block once. A command now starts the scrub. |
| `EpochWithManyPgs` | As strict. Its slices are slower, so that the epoch still takes over 10 s; no assertion changed. |

## Tests that changed after dd961bf7

Up to 6f3b2b14, apart from new tests and comments:

| Verdict | Test | Change |
|---|---|---|
| Stricter | `test_objects_are_extracted_from_shards`, `CodingLoad.Conversion*`, `ServiceChecker`, `ManyOperations.*` | The earlier checks are restored. The checker's pauses stay longer for a split pool. |
| Stricter | `RackRepairLoad.*`, `LostSplit.*`, `ShardReturn.OneNode*`, `test_erasure_faults.py` | A further assertion, or a sound order of two |
| As strict | `test_btrfs_free_space.py`, `test_full_disk_repair.py`, `test_format_fixtures.py`, `test_lost_pg.py`, `test_operations.py`, `test_operator_reports.py`, `test_request_tracing.py`, `test_s3_clients.py`, `test_s3_cors.py`, `test_s3_downloads.py`, the wait for ports | The set-up has no race, or the test waits for the same result. |
| Looser, within the promise | The simulator's `map_slice_interval` | Runs with 32 pgs take at most 5 ms to place one. P9 covers cores that take about 4 us. No draw changed; see [SVC-1](bugs/SVC-1.md). |
| Restored | The last step of `test_upgrade.py`'s conversion | It waited for `ok-to-stop` until [OPS-81](bugs/OPS-81.md) was fixed. |
| Looser | `test_deletes_free_space_at_the_quota` | It waits until the node has found the limit, and retries its last put. A client that fills the disk before that is no longer tested. |
| Looser | The quota of `test_split.py` | Puts repeat until one is refused, so nothing bounds the delay. |
| Looser in time | `test_s3_restarts.py`, two tests of `test_s3_connections.py`, `test_full_disk.py` | Timeouts of 60 s. The first no longer bounds the interval of the file of commit times, and the last deletes with a fresh segment's blocks. |

## Not covered

P5 to P7, the time bound of P9, quotas, the upgrade of a stopped cluster older than 0.4, and a power loss that tears a sector. For coded pools also:
more than 15 nodes, relabelled hosts, lifecycle rules under faults, and stores of more than a few hundred megabytes.
