# Independent audit of the promises

A model that wrote none of the product listed the promises, tried them as a user, and recorded
client histories during faults. The same model wrote the five fixes below.

## Method

`tests/audit` runs C++, Python and S3 clients at once on 256 shared keys, 8 of which get half of those
calls, and on keys that are written once. It mixes blocking, asynchronous, streamed and multipart
calls, ranges, conditions, deletes and paginated listings, with sizes from 0 to 3 MiB. Every byte read
is verified. A listing counts as a read of each key that it could have shown.

The history checker required a version for each write, and S3 shows none. Treating S3 writes as
unknown outcomes would have hidden their loss, so the checker now accepts placeholder versions, which
imply no order. It agrees with brute force on 100,000 such histories. `test_audit.py` shows that 13
falsified records are rejected.

## Runs

| Run | Faults | Calls | Violations |
|---|---|---|---|
| 12 local seeds, 3648c19 | 96 rounds of kills, pauses, partitions, empty and old directories | 194,033 | 0 |
| Local runbook, 3648c19 | Drain and remove a rack, add, reweight, balance, rolling restart | 19,323 | 0 |
| Separate machines, 2a83a38 | Below | 417,494 | 0 |
| Separate machines, d27f1a0 | The same, repeated by the second model | 119,925 | 0 |
| Separate machines, f80c42d | The same, repeated by the third model | 282,327 | 0, after 2 false reports |
| Separate machines, 7f3e2dc | The same, repeated by a fourth model | 134,907 | 0 |
| Separate machines, fdc489a | The same, repeated by a fifth model | 106,199 | Failed: 1 report, inferred to be false |
| Separate machines, cb61cde | The same, a paused monitor majority and short partitions, by a sixth model | 200,933 | 0 |
| Separate machines, 87ad13a | The seven steps in two histories, with no writes during step 6's recovery, by a seventh model | 235,977 | 0 |

The run at 2a83a38 took eight minutes on six 2-core servers in three racks (12 nodes, 5 monitors, 256 pgs),
with 18 clients and two gateways on a seventh machine. Checkpoints, scrubs and purges ran far more
often than by default, and hold-downs were limited to 3 s. In order:

1. Power loss, which drops unsynced writes, of one server, then two, then all at once.
2. A 4 s pause of one server.
3. Clocks stepped by +5 h or -3 h on every machine. Meanwhile: a partition, a one-way partition, a
   three-way partition with no monitor majority, and a second power loss of all servers.
4. Clocks stepped back. A one-way partition from two servers to the clients.
5. Two servers, with their monitors, returned with two-minute-old disks.
6. A third power loss of all servers. One returned with an old disk and one empty, both with
   monitors. Health was `ok` within 10 s, with no command.
7. Two servers, one with the monitor leader, were destroyed and their nodes declared lost. All 19,611
   keys were read back from the other four.

54,459 puts and 10,000 deletes were acknowledged, and 82 writes had an unknown outcome. The longest
call took 4.0 s, with timeouts of 2 and 3 s. The daemons' logs have one hash for each of 47 epochs, and
no epoch decreases.

The run at d27f1a0 followed the last product fix. It applied the same seven steps to the same layout in
141 s, so the old disks were about 80 s old. 15,218 puts and 2,855 deletes were acknowledged, 76 writes
had an unknown outcome, and the history has 5,608 keys; each written one was read back. The longest call
took 4.3 s. The logs have one hash for each of 50 epochs. It found no defect.

The run at f80c42d followed the changes reviewed below, with the same steps and layout in 280 s. 35,999
puts and 6,610 deletes were acknowledged, 65 writes had an unknown outcome, and all 12,875 keys were
read back. The longest call took 3.4 s. The logs have one hash for each of 52 epochs.

That run reported two violations, both errors of the audit. Two S3 requests were signed just before
their machine's clock advanced by 3 h, and the gateway rightly answered `RequestTimeTooSkewed`. The
audit now accepts that error only if the clock stepped by over 15 minutes during the call, and then
requires that the call had no effect. That run's records pass under the new rule.
deployment.md had said without this exception that clocks need no synchronization.

A model that wrote neither the product nor that rule checked it. The old rule was wrong: S3 rejects a
signature that is over 15 minutes from the server's time, and `Signature.RejectsChangedAndOldRequests`
requires the same of the gateway. The new rule is as strict in every other case. Against a mock server,
the error was still a violation after steps of 0 and ±14 minutes, and `SignatureDoesNotMatch` and
`AccessDenied` after every step tried. An accepted error counts as `refused`, so reading that put's
value is a violation. One false report remained possible: a reply to `HEAD` has no error code, so a
step during a `HEAD` request was still reported.

The run at 7f3e2dc followed the last product change (4a94d70) and used the new rule, with the same
steps and layout in 150 s. 17,231 puts and 3,138 deletes were acknowledged, 73 writes had an unknown
outcome, and all 6,344 keys were read back. The longest call took 4.1 s. The logs have one hash for each
of 51 epochs. The new rule applied to one put, signed just before the clock went back by 3 h.

The run at fdc489a followed that commit's three fixes, with the same steps and layout in 139 s. 13,887
puts and 2,541 deletes were acknowledged, 72 writes had an unknown outcome, and the history of 4,968
keys is linearizable; each written key was read back. The longest call took 4.3 s. The logs have one
hash for each of 48 epochs.

The audit failed that run with one report: a `HEAD` request got status 403. This matches the false
report predicted above. The 4 ms call lay within the 0.5 s in which its machine's clock was advanced by
3 h, the same client's previous and next calls succeeded, and no other call got a 403. The cause is
inferred from that timing, because neither the reply nor the gateway's log has the error code. The run
was not repeated and stays recorded as failed.

Since e060a29 the audit accepts a bodiless 403 for a `HEAD` request that overlaps a clock step. A model
that wrote neither the product nor the rule approved it: the gateway drops the body for `HEAD` and
botocore then sets the code to "403", so the old rule could never match a correct reply. The one newly
accepted case is a false denial of a `HEAD` request during the step, which other operations would still
report.

The run at cb61cde followed a campaign in which all 100,000 simulator seeds passed. It had the same
layout and took 220 s, with these further faults between steps 4 and 5:

- Three of the five monitors, including the leader, were paused for 14 s. After 8 s of that, one server
  was partitioned from the other servers for 3 s.
- One server was partitioned for 4 s from three servers that held a monitor majority.
- One server was partitioned for 3 s from the other servers, and then another from the clients too.

25,719 puts and 4,751 deletes were acknowledged, 104 writes had an unknown outcome, and all 9,289 keys
were read back. The longest call took 3.6 s. The logs have one hash for each of 55 epochs. In step 6 the
epoch jumped from 48 to over 11,000,000, as P2 in guarantees.md permits after a cold start.

In 6.5 s of the monitors' pause, after the leases had expired and before the partition, clients made
5,090 calls. None timed out or was unavailable, and their epoch stayed at 35. The added faults caused
about 192,000 confirmation rounds, 8,300 queries from followers to primaries, 63 read-throughs and 23
closures of stalled connections. The run had no corrupt object and no full disk.

The run at 87ad13a followed the change that enables jemalloc's background thread, with the same layout.
In step 6, an error in the seventh model's restart script left five servers down for 5 minutes. The load
ended meanwhile, so only the read-back ran during that recovery, which took 9 s. Step 7 ran under a second
load of 50 s, after which the keys of both histories, 10,356 in all, were read back from the other four
servers. 27,802 puts and 5,087 deletes were acknowledged, and 98 writes had an unknown outcome. The
longest call took 5.0 s. The logs have one hash for each of 47 epochs. The same model read the test
edits from bfe026a to 87ad13a: they share utility functions, add two tests and change no limit.

## Findings

All came from reading the code and from directed tests, none from the recorded histories.

| Finding | Fix | Test |
|---|---|---|
| One corrupt data byte in each replica of one object, and a restart, lost 21 of 40 objects with health `ok`. Replay took the record for a torn write and truncated the log. This exceeds the fault model, but the loss was silent and spread to other pgs. | Replay continues past corrupt data that was provably durable and is no longer pending, and schedules its repair. | `KeepsTheLogAfter*`, `test_store_maintenance.py` |
| Health was `ok` while an object had no intact copy. | The status names nodes with unrepaired objects. | `test_store_maintenance.py` |
| After ten rapid overwrites of 41 MiB, an idle store stayed at 1.67 times its live data. The active and the preallocated segment kept the size chosen at the peak. | Oversized segments end early. | `test_store_maintenance.py` |
| A page took 1.6 s to pass 600,000 tombstones. By extrapolation, after 4 million deletions each listing of the range, and so a resumed deletion by prefix, would time out until the purge. | Progress restarts the timeout. The cost remains. | `ScanOfManyTombstones*` |
| With a write-only key, a failed condition on an object over 1 MiB gave `access_denied`. | The client tests the upload marker with a write. | `test_client_key_has_only_its_rights` |

A second model, which wrote neither the product nor these fixes, read all five with their tests and
found no defect. The first fix moved the corruption in the S13 unit test from a record's data to its
header (5990cf4). The assertions are unchanged and the old expectation was the defect, but no test then
showed that batches discarded after corrupt data never return. `TruncatesAtAPendingEntryWithCorruptData`
now does. As a side effect of the fifth fix, a failed condition renews a multipart upload's expiry.

Two findings were first only documented. A corrupt record header rolled a store back, which batch
summaries now prevent, and a corrupt last copy stopped its pg's recovery, which placeholders now
prevent.

## Review of the changes after ab18cd2

A third model, which wrote none of the product, read the changes to the pg, store, monitor, Paxos,
node, client and transport code for interleavings that lose data, give a wrong answer or block a pg.
It found no lost write, stale read or blocked pg. It fixed these itself:

| Finding | Fix | Test |
|---|---|---|
| With fewer than R hosts up, a member with a corrupt copy answered `corrupt`. If it was the only one up, the client took that as final, although the intact copies were merely down. | A read-only activation reads through holders. | `CorruptCopy.LastMemberThatIsUp*` |
| A bulk connection with 8 unanswered reads and more buffered waited for `EPOLLOUT`, so the node's loop spun until a reply was ready. | It waits for no event. | `FrameStreamTest.AwaitsNoEvent*` |
| The program did not link under ThreadSanitizer: mold crashed on `--icf=safe`. | Sanitizer builds omit the option. | That build |

The simulator has neither RocksDB nor transfer threads, so two one-off tests checked those against a
model on a local cluster, while all nodes were killed, or two wiped, in turn. Neither found an error:

- 576 listings of 30,000 keys, with prefixes and delimiters, after mass deletions and re-creations.
- 47,960 gets and ranges of 100 bytes to 5 MiB from 48 threads of one client, and 6,250 more with the
  daemons under ThreadSanitizer.

The audit's workload had no size between 20 kB and 1 MiB, where the data path now has three
thresholds. It now draws 5% of its sizes around the thresholds.

### Changed tests

No fault test has a raised limit, a longer timeout, a lighter workload or a replaced seed. The new
faults and options change what each simulator seed does; no test or mutation names a single seed.
These tests changed in more than names:

| Test | Change | Why it is as strict |
|---|---|---|
| `TruncatesAtAnUnrestorableRecord*` | Also corrupts the summary | Same assertions and one more. `LosesNoChangeWhicheverByte*` covers the old case for every byte. |
| `TruncatesAtAPendingEntry*` | Expects the later commit to survive | It permits less loss. The test above shows that discarded batches never return. |
| `TruncatesOnlyThePg*` | The entry stays pending | `CommitsACorruptEntry*` has the old case, and permits less loss. |
| `CommitsAndRequestFloorsStartNoWrite` | First waits for the idle summary | Same assertion |
| `StoreCrashTest.*` | Scans suspend, so a crash may end a check, and a tombstone may vanish during one | Only at or below the purge floor. Every second corruption round now requires the last state. |
| `LostMessage.*` | A monitor is also down | Otherwise no witness message exists to lose. |
| `ColdStart.*LostPurgeFloor*` | Losing a floor now needs a second lost monitor | Same assertions; a new test covers the restored floor. |
| `RangeLimit.SubstituteCloses*` | Distinct keys | Same bounds and timing, with more to copy |
| `ScanOfManyTombstones*` | Nodes are recovering | Otherwise they skip the 8,000 tombstones. |
| `CorruptCopy.*` | `corrupt` is expected once the other copies are lost, not down | The old expectation was a defect; `unavailable` is asserted for that case. |
| `SendWindow.Scales*` | No priority by age | The feature is gone; `ResumesWaitersInOrder*` tests its replacement. |
| `PeerHealthTest.WithdrawsAReport*` | A first report lapses in 500 ms | A tighter bound, and the old one for a repeated failure |

## Review of fdc489a

A model that wrote none of the product read the three fixes and found no error that loses data or gives
a wrong answer. The send window's probe has one limitation: its reply empties the queue only of an
ordered window. A client's mutation window is unordered, so it counts lost requests until they time
out. In a one-off test with a limit of 2, the reply reopened that window after 2 lost requests, but not
after 10. That costs time only, and no more than before the fix.

`SendWindow.LimitDoesNotExpireWhileRequestsWait` required a closed window after a minute with a waiter,
which the probe rightly contradicts. It now requires exactly one send with the waiter, and 1,000 rather
than one without it, so it is as strict. It fails under each of four mutations: the limit expires
despite a waiter, the limit never expires, no probe is admitted, and probes are unlimited.

## Review of 2e18f83, d335adf and cb61cde

The sixth model, which wrote none of the product, read the changes to full-disk reports, reverse
connections, the seal wait and read-through with corrupt holders. It found no interleaving that loses
data or gives a wrong answer, and no lifetime error.

`ConfirmRequest` (f0c4abe) and `LookupReply` (cb61cde) gained fields while the wire version stayed at 1,
although formats.md requires a new version for that. The handshake therefore does not refuse a node
built before those commits. The audit ran one build only. Nothing had been released, so we kept
version 1; formats.md now says that the rule applies between releases.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| P1: acknowledged writes survive power loss, R-1 servers and a monitor minority | requirements | Histories |
| P2: one map per epoch; epochs never decrease | requirements | Logs and client epochs |
| P3: a retried write applies at most once | requirements | Histories; rejections only by their effect |
| P4, P8: linearizable during faults, across interfaces and gateways | requirements, s3.md | Histories |
| P5: nothing is guessed without a monitor majority | requirements | Histories and logs |
| `unavailable`, 503 and failed conditions have no effect | guarantees.md, s3.md | Histories |
| Large puts are atomic; gets and ranges never mix versions; metadata, tags and ETags agree | client manuals | Histories |
| Listings are ordered and include acknowledged writes, also during recovery | guarantees.md | Histories |
| A page's cost is independent of the object count; deletion by prefix | feature list | 37 ms with 600,000 objects, all then deleted; finding 4 |
| Compaction to 1.5 times the live data | feature list | Finding 3 |
| Scrub and repair; a corrupt record never counts as absent | feature list, formats.md | Findings 1 and 2; corrupt index, witness and monitor files with one-off commands |
| A full store refuses puts, and still reads, deletes, restarts and resumes | operations.md | One-off commands with `store.capacity`, including one put larger than the cluster |
| Drain, reweight, balance and rolling restart under load; unsafe commands refuse | operations.md | Local runbook; with one-off commands |
| Rights per pool; revocation ends open connections; a client key is no admin | operations.md | One-off commands; finding 5 |
| Exit codes, size limits, bad input, CRLF and byte order marks, examples in `--help` | interface | About 80 commands and calls with one-off commands |
| Keys of 1 to 1,024 bytes, 8 KiB of metadata; the command line and Python examples | README | Second model, with one-off commands |
| Blocking, asyncio and stream calls agree; `get_object` and readers return one version; `UnavailableError` has no effect; `epoch` never decreases | python-client.md | Histories |
| Only `finish()` or a clean `with` block commits; a failed stream cannot continue; a seek after an overwrite fails | python-client.md | Second model, with one-off commands |
| Keys that are not UTF-8, bytes-like data, exception classes, timeouts, `close()` during a call, `fork()`, the list of shared libraries | python-client.md | Second model, with one-off commands |
| Cached objects are current; large reads that move to the bulk connection are complete | architecture.md | Histories; third model, with a one-off test |
| Listings that skip deleted keys miss no existing one | cpp-client.md | Third model, with a one-off test |
| Reads stay linearizable while peering is delayed; activations without witnesses survive a cold start | architecture.md, guarantees.md | Histories |
| `corrupt` is final only if no holder of a copy is down | operations.md | Third model's first finding |
| A pg whose members all keep running serves without a monitor majority; a follower without a lease confirms through its primary | guarantees.md, architecture.md | Histories at cb61cde |
| Peering waits at most 100 ms for seals that it does not need | architecture.md | Sixth model, by reading only |
| A change to an encoded struct gets a new format version | formats.md | Sixth model, by reading; not kept for two wire messages |
| A token covers one prefix, has at most its key's rights, expires, and is revoked with its key | s3.md | Seventh model: 133 requests to two local gateways, with 10 revocations |
| A put that is concurrent with DeleteBucket is never lost | s3.md | Seventh model: 12 puts whose bodies ended after the deletion were readable, and the bucket reappeared; in 89 other races exactly one request succeeded |
| `node.handover_timeout` defaults to 6 s, and to at least 1 s more than `node.max_idle_peering_delay` | configuration.md | Seventh model: with the monitors paused, nodes exited 6.0, 6.0 and 9.1 s after SIGTERM for delays of 0, 5 and 8 s |

Not checked here, so these rest on their authors' tests: P6, P7, the SLO and all other speed and memory
figures, a 5 GiB transfer, a file system filled by another program, packages, metrics and alerts,
`make demo`, and Python's installation, signals, task cancellation and interpreter exit.
The third model only read the code and tests for these: nodes marked down before their leases expire,
which needs 8 failures at once; admin changes and purge floors across a cold start; restored log
batches; the limit of 32 ranges; the space bound under load; and feature levels.
Also not checked here: a rolling upgrade between different builds; `monitor replace` and `monitor lost`;
rotation of daemon keys; refusal of a second process or of another node's directory; the expiry of idle
uploads; and the gateway's presigned URLs, anonymous access, rejection of wrong checksums, HTTPS and
shutdown on SIGTERM.

## Release 0.2

This part is model-reviewed: a model that wrote none of the product read every change to a test of
0.1, and recorded clients during faults. Random faults had found none of the defects of 0.1, so it chose
each fault to meet a particular mechanism.

`tests/audit/life_cycles` is new. Three sessions race 21 calls on one pool name through the command line,
Python and two gateways: create, both kinds of deletion, put, read, delete, part, completion and abort.
Each name is read again after all faults, and its history is checked against a model that shares no code
with the simulator's. The command line has one exit code for `unavailable` and `outcome_unknown`, so both
count as unknown.

### Findings

| Finding | Fix | Checked again |
|---|---|---|
| Overlapping deletions of one pool all succeeded, in 17 of 95 rounds without a fault. The simulator had shown this too, and its model had been relaxed to allow it. | 8959a27 | Every run after the fix. Earlier runs pass only with that case allowed. |
| Another program filled a node's disk during a write of RocksDB's manifest. When space returned, the node aborted in a RocksDB assertion. | 2dd63bd | 3 runs; only 1 of 2 had hit it before |
| After `monitor recover`, two empty monitors were a majority that denied the node key, and a starting node exited. | 170744b | 4 recoveries; only 1 of 8 had hit it before |
| During `monitor recover`, admin commands failed with `unsupported message type`, even the retry of a deletion with an unknown outcome. | 170744b | The same 4 |
| Status advised declaring up to six healthy nodes lost, because a pool deletion briefly waited for them. | e4a031b | No |
| `scrub status` printed an age of `0.00011960799527777777778 h`. | 964eb0c | No |

No run showed a lost write, a stale read or two maps for one epoch.

### Runs on one machine

32 runs from d9c4748 to 5615a17 had 6 nodes, 3 monitors and 2 gateways in network namespaces. They
recorded 407,548 object calls and 109,064 life-cycle calls. Two runs, with 36,063 and 14,621 of those
calls, were not checked: one stopped at the third finding, and the other is the last row below.

| Faults | Runs |
|---|---|
| None; the random faults of `test_random_faults.py` | 1 each |
| One node of each rack, with or without a monitor, is cut off from the other daemons but not from clients | 3 |
| Kills and pauses of the leader, all monitors, two nodes or everything; paused gateways | 3 |
| Lasting one-way faults on up to 20 links, while possible relays are killed or paused | 3 |
| Stores of 400 MiB fill up and restart, then another program fills their disks | 5 |
| Corrupt, truncated and removed files on two nodes and a monitor, stopped or running | 2 |
| A degraded 0.1 cluster is killed under load, and 0.2 is killed eight times while it starts. One history spans both releases. | 3 |
| `monitor recover` from an old copy, with pools re-created since and up to two nodes lost | 6 |
| `monitor add` and `remove`, with kills during each | 2 |
| Rolling restart, drain, scrub and 25 gateway kills | 1 |
| Destroyed indexes on two nodes | 1 |
| Destroyed indexes on all nodes, which exceeds the fault model. The pgs stayed blocked, reads were refused, and each node kept its old store in `quarantine/`. | 1 |

The nine scripts that reproduce the data faults of 0.1 pass at 3c1f48f. One-off commands showed that a
relayed client has only its key's rights, and that running clients lose a narrowed or revoked right.

### Runs on separate machines

Six 2-core servers in three racks ran 12 nodes and 5 monitors, with 256 pgs and up to 2,400 more in
life-cycle pools. A seventh machine ran 12 object clients with a timeout of 5 s, 4 life-cycle clients and
2 gateways. One history covers these steps:

1. Release 0.1 under load loses power on one server, then on all. 0.2 starts, loses power at once, and
   starts again.
2. Power loss of one server, two, and twice all. A 5 s pause of one.
3. Four partitions of 14 s: one way between two servers, from all servers to one, and from the clients to
   two; and both ways between two racks.
4. Three servers are cut off from the other three. Then a three-way partition with a power loss of all.
5. Two servers return with disks that are three minutes old.
6. A power loss of all servers, after which one has an old disk and one an empty disk.
7. Two servers are destroyed and declared lost. Every key and pool is read back.

| Commit | Object calls | Life-cycle calls | Epochs | Violations | Longest call in step 3 |
|---|---|---|---|---|---|
| f5c4ed4 | 174,357 | 19,909 | 3,569 | 0 | 1.3 s |
| 06acbf8 | 135,836 | 17,947 | 3,066 | 0 | 1.5 s |

No daemon exited. With 0.2, one object call timed out during a power loss of all servers. The others that
did were in step 4, where P9 does not cover every pg; the audit did not check that only uncovered pgs were
affected.

### Changed tests

These are weaker than in 0.1:

| Test | Change |
|---|---|
| `SpaceBoundTest.HoldsThroughoutTenOverwrites` | Compaction may copy 1.8, 2.2 and 1.9 times the written bytes, not 1.5. This is the cost of padding; see [disk-faults.md](disk-faults.md). |
| `SmallSegments.BurstOfOverwrites*` | Objects and segments are four times larger, because the old sizes reached 1.53 times the data. |
| `SlowPrimaryTest.*`, `SilentNodesTest.PutBehind*`, `AppendWindow.*` | A window closes after six replies of 1,200 ms, or four late appends. One reply of 600 ms, or one late append, sufficed. The new sender policy reacts later on purpose. |
| `QuorumChecker` (P5) | In seeds that add or remove monitors, it takes the smallest member count that any monitor holds, and counts non-members too. Other seeds are checked as before. |

Three more were weakened, and restored after this review:

- `SpaceBoundTest` and `StoreMaintenanceTest` had stores four to eight times larger. Restoring the sizes
  exposed a feedback loop in the write throttle, which 58d5eb2 fixes.
- The simulated network duplicated no relayed call between daemons.
- `SlowPutsDoNotDelayReads` no longer asserted that a put was waiting.

These changed but are as strict:

| Test | Why |
|---|---|
| A repeated abort or completion succeeds; a put that outlasts its bucket is refused; publishing needs an admin key; fewer S3 features are refused | CHANGELOG.md has each change, and the tests assert the new result. |
| `test_isolated_replica_refuses_reads*` | The first read is relayed and must be current. With the relay blocked, the old assertion holds. |
| `test_memory_and_connections_are_limited` | It sends the bytes that it used to declare. |
| The simulator's final health check | It allows only the placement warnings of the final map. It gets those from the product's own function. |
| `Corruption.*`, two `StoreRecoveryTest` cases, `ReportsObjectsInAMissingSegment*`, `MeasuresFreeSpaceAgain*`, `ColdStart.*LostPurgeFloor*`, `HeartbeatThatArrivesWhileALossCommits*` | Only the setup changed, to reach the same state. |
| `SendWindow.*`, `BulkWriteWindowTest.*` | `SenderPolicyTest.*` tests the mechanism that replaced the first. `RequestSchedulerTest.*` has the cases and limits of the second. |

As a check of compatibility, 98 unchanged cluster tests of 0.1 for the command line, operations, Python and
S3 ran against 0.2. Four fail, all from the first and third rows above.

### Promises new in 0.2

| Promise | Checked here by |
|---|---|
| P4 by pool name; a put and the deletion of an empty pool never both succeed; `pool_not_found` is true at some time during the call | Histories |
| One request closes an upload; its repetition changes nothing; a completion uses the acknowledged part | Histories |
| A retried pool creation or deletion executes once | Histories |
| P9 | Step 3, and one-off commands for seven more link faults: at most 2.2 s |
| `monitor recover`, `add` and `remove` keep P1 and P2 | Histories, without power loss |
| Directories of 0.1 open whole; 0.1 refuses those of 0.2 | Histories; one-off commands |
| Failed syncs, torn sectors and unreadable sectors lose nothing | The reproduction scripts only: the machines' power loss tears no sector |

These rest on their authors' tests: P6, P7, the SLO and all speed figures, quotas, fair shares, the control
channel's rights, rolling upgrades and downgrades after 0.2, the 14 days of an upload's receipt, and retries
of other admin changes. Wall clock steps were not repeated. The load was under 1,000 calls a second, so no
history covers saturation.

The audit found no automated test of a 5 GiB transfer, or of power loss on a real disk that tears sectors.
The deployment of 3 billion objects on 600 servers is checked only at smaller scale.

## Release 0.3

This part is model-reviewed, by a model that wrote none of the product except the first fix below.

### The datagram construction

It was compared with a working group draft of RFC 8915 and with the Linux kernel's description of PSP.
The full texts of that RFC, of RFC 5297 and of PSP's specification were not read.

| Source | Reckon |
|---|---|
| NTS: one TLS handshake yields a cookie that names a rotating server key. PSP: the receiver derives the key from a master key and the header. | The ticket secret is an HMAC, under the ticket key, of the access key, a random id and the client's address. |
| NTS: a key for each direction, and AES-SIV | AES-GCM, which does not tolerate a repeated nonce. Each message therefore has its own key, from its direction, node and 128 random bits from the kernel. |
| NTS: a cookie that fails gets a NAK | An unauthenticated refusal of 20 bytes, which leaves a write's outcome unknown |
| NTS: a reply is no larger than its request | A reply may be larger, but is sent once, and only to the ticket's address. |

Replay protection is Reckon's own, and depends on boot ids never repeating; a cold start and
`monitor recover` both raise their floor. The name of the access key is not encrypted.

`test_datagram_tampering.py` puts a proxy on the router. It replays, reflects, truncates and forges
datagrams across restarts, key changes and `fork()`. At 2b67c27, its history had 7,132 calls and 6,697
request datagrams, and forgeries got 18,382 refusals and no reply. No request was accepted twice and no
nonce repeated. The test fails under the mutations for the replay filter, the boot id and the address. It
replaces ticket keys by restarts; their hourly expiry was not tested on real processes.

Its first version used `reckon bench` with lasting clients, and passed with only 69 request datagrams in
3,852 calls, because a connected client sends none. The audit now has clients that are replaced after 20
calls. Tests that use `harness/load.py` still exercise mostly connections.

### Findings

| Finding | State |
|---|---|
| P9: after an outage of 80 s, an idle client's first put took 20 s. Its estimate of the cluster time was ahead, and a refused datagram kept it from correcting the request id. | Fixed in c14387b: 6 ms |
| P9: while some nodes cannot send to a client, a few writes of short-lived clients take up to 11.5 s. | Present at 2b67c27 |

The second appeared on separate machines. It reproduces with 12 nodes and 5 monitors in network
namespaces, where 4 nodes and 2 monitors cannot send to `reckon bench --workload contended --clients 500
--client-lifetime 3s --rate 800`. In four runs, 7 to 12 of about 27,700 calls took over 5 s. The longest
call took 1.3 s with `--datagrams off`, and 2.5 s with the client of 0.2.

### Runs

| Run | Object calls | Life-cycle calls | Wrong answers |
|---|---|---|---|
| One machine, 6a8d811: 6 seeds of random faults, isolated replica sets, tampering | 110,657 | 758 | 0 |
| One machine, 2b67c27: the same with 4 seeds | 67,789 | 733 | 0 |
| Separate machines, 6a8d811 | 422,685 | 8,532 | 0 |

Six 3-core servers in three racks ran 12 nodes and 5 monitors, at an MTU of 1,500. A seventh machine ran the
audit, 2 gateways, 500 short-lived benchmark clients and 16 clients of 0.2, with a timeout of 5 s. It
counted 266,386 UDP sends. The steps took 210 s:

1. Release 0.2 loses power on three servers in turn and then on all. Each returns with 0.3, and the
   cluster is finalized.
2. Power loss of all servers, then of two.
3. A pause of one server for 7 s. Partitions of 10 s: from all servers to one, from two servers to the
   clients, and between two racks. Then 2% loss, 20% duplication and 10% reordering on the clients' links.
4. Three servers are cut off from the other three. Then a three-way partition with a power loss of all.
5. A power loss of all servers, after which one has an old disk and one an empty disk.
6. Two servers stay off and are declared lost. Every key and pool is read back.

In step 3, four writes timed out, which is the second finding. Under its other faults the longest call took
1.5 s. Other calls timed out only in step 4 and just after a power loss of all servers; the audit did not
check which of those P9 covers. No daemon exited, and the logs have one hash for each of 1,582 epochs.

### Promises new in 0.3

| Promise | Checked here by |
|---|---|
| P1 to P5 and P8 hold with datagrams; no write applies twice or after a refusal | Histories, and the proxy |
| Mixed releases and the upgrade lose nothing; clients of 0.2 keep working | Histories |
| After `key revoke` exits with 0, the key grants nothing | 52 revocations during steps 2 to 6, each followed by a put, a get and an S3 request. Three more exited with 5. |
| Purges, scrubs, checkpoints and chunk collection destroy no live data | Histories with frequent maintenance, but with no wrong index |

These rest on their authors' tests: P6, P7, the SLO and behavior at saturation, a downgrade, disputed
objects, the quarantine commands, suspended access after `monitor recover`, private objects, abandoned S3
writes, full disks and failed system calls. This audit did not review the changes to existing tests.

### Repeated at ed6ba80

A further model, which wrote none of the product, repeated the run after the last fixes. Six 2-core servers in
three racks ran 12 nodes and 5 monitors at an MTU of 1,500, with frequent checkpoints, scrubs and purges, and
hold-downs of at most 3 s. Four 2-core machines ran the clients, each on its own keys, with a timeout of 8 s.
The steps took 250 s:

1. A power loss, a kill and a 7 s pause, each of one server.
2. Partitions of 9 to 11 s: from everyone to one server, from two servers to the clients, from the clients to
   two servers, and between two racks.
3. 2% loss, 20% duplication and 10% reordering on every link, with a power loss of one server.
4. The clients are cut off for 10 s, and later paused for 6 s.
5. Three servers are cut off from the other three. Then a three-way partition with a power loss of all.
6. A power loss of all servers. A node and a monitor return with disks that are 190 s old, and another two
   with empty ones. Health was `ok` 19 s later, with no command.
7. Two servers stay off and are declared lost. Every key and pool is read back.

| Clients | Calls | Wrong answers | Longest call in steps 1 to 3 |
|---|---|---|---|
| `tests/audit`: C++, Python, short-lived Python, and S3 through 4 gateways | 198,384, and 3,917 on life cycles | 0 | 2.1 s |
| 12 threads on one `Client`, which 32 more kept busy enough for 3 loops | 163,778 | 0 | 1.2 s |
| `reckon bench --datagrams off` | 119,975 | 0 | 1.4 s |
| `reckon bench` of 0.2 | 60,275 | 0 | 1.2 s |
| `reckon bench --clients 500 --client-lifetime 3s --rate 800` | 237,956 | 0 | **Timeouts** |

No daemon exited, and the logs have one hash for each of 671 epochs. After each of 77 revocations that exited
with 0, a put with that key failed; two more exited with 5. Compaction wrote relocation segments during the run.
The first four rows had timeouts only in steps 4 and 5; the audit did not check which pgs P9 covers in step 5.

**The last row missed P9 for the whole run.** It had no failure in the 27 s before the first power loss. From
then on, 187,477 of its 220,745 timed calls failed, and it did not recover between faults. Its machine, which also
ran the other two benchmarks, was at 100% CPU. It made 111,616 handshakes and 238,017 requests to monitors for
46,885 clients: 5 requests each, against about 1 in the runs below. So the likely cause is that starting clients
whose machine is saturated repeat work and keep it saturated. That is inferred, not shown. It is not fixed.

The same command, alone on a machine and with one power loss, had no failure in about 25,700 calls, and its
longest call took 1.8 to 2.1 s. That holds for ed6ba80 and 7aa1b56, each once on one core and once on two. So it
is unknown whether the collapse is new. On one overloaded machine, an earlier build's calls also timed out
with that command, without any fault.

The model also read the changes from 7aa1b56 to ed6ba80, except those to the command line. It found no lost
write and no loosened assertion. These findings come from reading alone. The first two have since been fixed
(`LogSearchTest`, [abandoned-requests.md](abandoned-requests.md)). The first fix of `node extract` had no test, and was
wrong twice: it fell back to a discarded entry, and it missed the copies that a full store writes to its log.

| Finding | Where |
|---|---|
| `node extract` prefers a relocated copy to the original in the same store. If a crash tore the copy's data, it reports the object as corrupt although the original is intact. | `LogExtractor::add_record` |
| A closed streaming upload can re-create a deleted key, against guarantees.md, if its gateway is paused until that later deletion has been purged and the end of its body waited in the client's kernel. | `StreamingUpload::can_replace_version` |
| The store's unit tests now create directories of feature level 3. Only `StoreCrashTest` also runs at level 2, so `SpaceBoundTest` no longer covers compaction before an upgrade is finalized. | `StoreHarness` |

This run did not cover P6, P7, the SLO, upgrades, `monitor recover`, full disks, torn sectors, clock steps,
streaming uploads, objects over 3 MiB, or two client machines on one key.

### Repeated at f66c721

Another model, which wrote none of the product, used the same servers, three 2-core client machines and a timeout of
8 s. The steps took 230 s:

1. A power loss, a 7 s pause and another power loss, each of one server.
2. Every server's wall clock steps by +5 h. Partitions of 9 s: from everyone to one server, and from two servers to
   the clients.
3. 2% loss, 20% duplication and 10% reordering on every link.
4. A power loss of all servers. The clocks step by -8 h. Three servers are cut off from the other three for 9 s.
5. The clocks step by +3 h. A power loss of all servers. A node and a monitor return with disks that are 165 s old,
   and another two with empty ones.

| Clients | Calls | Wrong answers | Longest call in steps 1 to 3 |
|---|---|---|---|
| `tests/audit`, with 2 gateways | 122,485, and 4,192 on life cycles | 0 | 2.2 s |
| `reckon bench`, 200 independent clients | 248,589 | 0 | 2.3 s |
| `reckon bench --clients 500 --client-lifetime 3s --rate 800` | 199,135 | 0 | 2.8 s |
| `reckon bench --datagrams off` | 100,502 | 0 | 1.1 s |
| `reckon bench` of 0.2, during 44 changes of lifecycle rules | 51,311 | 0 | 1.2 s |
| Python, with lifetimes from 1 s to 1 h, or none | 124,469 | 0 | 1.1 s |

The last client overwrote 1,353 versions at about the time of their deletion. Afterwards two servers were declared
lost, and its 6,766 keys were read back. 3,979 versions had expired, none less than 6.3 s after its lifetime, and no
other was missing. No remaining version was overdue by more than 21 s, except the 873 that were written while the
clocks were ahead. The check rejected two falsified histories. No daemon exited, and the logs have one hash for each
of 815 epochs.

| Finding | State |
|---|---|
| **P9 was missed in step 4.** Two puts of short-lived clients, to a primary on the minority's side, timed out. In a simulation of that case, 85 of 800 clients were still stalled after 30 s, and none without datagrams. The unanswered datagram made the client ping through a monitor of the minority. That succeeded, so the client polled only that monitor, whose map was old. | Fixed in 6591be3 |
| After the restart of step 5, 64 writes of short-lived clients failed with `outcome_unknown` before their timeout. P3 allows that. Most of those clients began during the outage, so they probably had the cluster time of a monitor that had just started. That is inferred. | Present |
| A streaming upload hung after 1.2 s of lost reads, because two tasks awaited one `Future`. | Fixed in 71407ae |
| With `node.read_leases = false`, lifecycle rules could delete nothing. This was found by reading. | Fixed in 942581a |

The other 1,128 calls of the last five rows that took over 5 s during that partition were to pgs with every member on
the minority's side, which P9 does not cover. The 6 failed calls of the first row, all in that partition, were not located.

With 6591be3, the short-lived clients alone made 48,269 calls across three such partitions, with no wrong answer. Each
of the 1,184 calls that failed or took over 5 s was to a pg that P9 does not cover. The other steps were not repeated.

The collapse at ed6ba80 did not recur. But the same three benchmarks now used only 35 to 50% of their machine, so
busy loops had to saturate it, and part of the fix is in the load generator. The first row below is from step 1. The
others are one further run of 60 s each, across a power loss of one server; their 122,043 calls had no wrong answer.

| Busy loops on the 2 cores | The 500 short-lived clients |
|---|---|
| 2, for 25 s | No failure; the longest call took 0.9 s. |
| 4 | No failure; the longest call took 2.2 s. |
| 10 | 297 of 800 operations a second. The generator could not send the rest; one sent call failed. |
| 24, for 20 s | 8,756 operations failed. No call that began 3 s or more after the loops had ended took over 0.5 s. |

The model read most changes to `src` that followed the previous audit, and every edit to an existing test. It found no
loosened assertion. The simulator's exemption from P9 now needs a faulty monitor, which is stricter, and its faults
begin only after convergence. Random seeds with frequent purges set the minimum age of a tombstone to 0, so only
scenarios purge with the default.

This run did not cover a deletion by a lifecycle rule, which takes a day, nor P6, P7, the SLO, upgrades, revocations,
`monitor recover`, full disks, torn sectors, streaming uploads, HTTPS, objects over 3 MiB, steps of the clients' clocks,
or two client machines on one key.
