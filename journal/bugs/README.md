# Bugs of release 0.3

Each entry says who found the bug, how it showed, its cause, the fix and the test. The
[known issues](../../docs/known-issues.md) describe what remains for users.

| Id | State in 0.4 | Bug |
|---|---|---|
| [CLIENT-1](CLIENT-1.md) | Fixed | An interrupted Python stream accepted a repeated call |
| [CLIENT-2](CLIENT-2.md) | Partly fixed | Aborts, hangs and late writes without threads or memory |
| [CLIENT-3](CLIENT-3.md) | Fixed | A pool name with `@` selected another pool |
| [CLIENT-4](CLIENT-4.md) | Fixed | `get KEY /dev/stdout >> file` replaced the file |
| [CLIENT-5](CLIENT-5.md) | Fixed | `create_upload` returned `unavailable`, and the upload existed |
| [CLIENT-6](CLIENT-6.md) | Fixed | `list --json` skipped or repeated keys that are not UTF-8 |
| [CLIENT-7](CLIENT-7.md) | Fixed | A small writer of a deleted pool committed into its successor |
| [CLIENT-8](CLIENT-8.md) | Fixed | An error about a key that ends in incomplete UTF-8 aborted |
| [CLIENT-9](CLIENT-9.md) | Fixed | A put from a destructor used freed memory |
| [CLIENT-10](CLIENT-10.md) | Fixed | `close()` waited for calls that began after it |
| [CLIENT-11](CLIENT-11.md) | Fixed | Transfers that never stalled timed out |
| [CLIENT-12](CLIENT-12.md) | Fixed | `BufferError` from a failed put, and chunks left by `close()` |
| [CLIENT-13](CLIENT-13.md) | Partly fixed | A half-done completion of release 0.1 replaced a later write |
| [CLIENT-20](CLIENT-20.md) | Fixed | A silent first address of a name blocks its other addresses |
| [CLIENT-21](CLIENT-21.md) | Fixed | Concurrent large gets timed out on a steady link |
| [CLIENT-30](CLIENT-30.md) | Fixed | A child that was forked directly after `open_writer()` hung |
| [CLIENT-31](CLIENT-31.md) | Fixed | A seek ended a Python reader's 10 s after an overwrite |
| [CLIENT-40](CLIENT-40.md) | Fixed | After `close()`, an asynchronous call of an open stream never completed |
| [CLIENT-41](CLIENT-41.md) | Fixed | An I/O thread crashed the application after a failed allocation |
| [CLIENT-42](CLIENT-42.md) | Fixed in 0.5 | A reported queue hid the power loss of a primary |
| [CLIENT-50](CLIENT-50.md) | Fixed | A client with many operations takes faults and long paths for overload |
| [CLIENT-51](CLIENT-51.md) | Fixed in 0.5 | Silent cache nodes used up a short timeout |
| [CLIENT-52](CLIENT-52.md) | Open | A client that assumes congestion tries unreachable members for each read |
| [CLIENT-53](CLIENT-53.md) | Fixed | Unwinding after a failed allocation used corrupt hash tables |
| [KEY-1](KEY-1.md) | Fixed | `key revoke` exited 0 while the key still worked |
| [KEY-2](KEY-2.md) | Fixed | A revoked key's copy and download continued |
| [KEY-3](KEY-3.md) | Fixed | An anonymous get read a re-created private bucket |
| [KEY-4](KEY-4.md) | Fixed | One user could exceed its share of a gateway |
| [KEY-5](KEY-5.md) | Fixed | A monitor's key was revoked while in use |
| [KEY-6](KEY-6.md) | Fixed | A key without rights stalls a node and holds unbounded memory |
| [KEY-7](KEY-7.md) | Fixed | Forged manifests bypassed a quota |
| [KEY-8](KEY-8.md) | Fixed | Queued puts of a revoked key committed |
| [KEY-9](KEY-9.md) | Fixed | A gateway kept the keys of monitors on outdated directories |
| [KEY-20](KEY-20.md) | Fixed | A server that lacked a new key denied it |
| [KEY-21](KEY-21.md) | Fixed | Monitors from before a rebuild supplied a gateway's keys |
| [MON-1](MON-1.md) | Fixed | Monitors on outdated directories erase every node |
| [MON-2](MON-2.md) | Fixed | Another cluster's directory overwrites the monitors |
| [MON-3](MON-3.md) | Fixed | A replaced process leads a cold start |
| [MON-4](MON-4.md) | Fixed | A cold start ignores an unapplied return |
| [MON-5](MON-5.md) | Fixed | A cold start loses a new pool with fewer replicas |
| [MON-6](MON-6.md) | Partly fixed | Two old disks outvote five monitors |
| [MON-7](MON-7.md) | Fixed | `monitor lost` discards witnessed commits |
| [MON-8](MON-8.md) | Fixed | One full disk stops the healthy monitors |
| [MON-9](MON-9.md) | Fixed | One pool's replica count disables the failover of others |
| [MON-10](MON-10.md) | Fixed | An empty monitor with a new key never rejoins |
| [MON-11](MON-11.md) | Fixed | Unusual values in admin commands |
| [MON-12](MON-12.md) | Fixed | A key change floods the monitors |
| [MON-13](MON-13.md) | Fixed | A monitor with a stalled disk counts as healthy |
| [MON-14](MON-14.md) | Fixed | Thousands of pools caused elections |
| [MON-15](MON-15.md) | Fixed | A stale sector in the log stopped a monitor at each start |
| [MON-16](MON-16.md) | Fixed | A witnessed cold start admitted a node of outdated monitors |
| [MON-20](MON-20.md) | Fixed | A leftover monitor of 0.3 stopped finalized nodes |
| [MON-80](MON-80.md) | Fixed | An outdated slot table deletes shards |
| [MON-81](MON-81.md) | Fixed | A bulk load on a saturated shared disk did not spread over all nodes |
| [OPS-1](OPS-1.md) | Fixed | `node lost`, `replace`, `drain` and `remove` gave up the last intact copy |
| [OPS-2](OPS-2.md) | Fixed | `monitor recover` omitted nodes and pools that arrived while the disks were full |
| [OPS-3](OPS-3.md) | Fixed | `monitor recover` gave up quarantines and pending copies, and accepted a former disk |
| [OPS-4](OPS-4.md) | Fixed | A pool id recurred after `monitor recover` |
| [OPS-5](OPS-5.md) | Fixed | The documented backup and restore was not exact |
| [OPS-6](OPS-6.md) | Fixed | `monitor recover` undid revocations and admin changes |
| [OPS-7](OPS-7.md) | Fixed | Drains stopped all writes or filled the other nodes |
| [OPS-8](OPS-8.md) | Fixed | `ok-to-stop` approved a stop that ended the service |
| [OPS-9](OPS-9.md) | Fixed | `node extract` and `node restore` reported false success |
| [OPS-10](OPS-10.md) | Fixed | Health checks and alerts reported a damaged cluster as sound |
| [OPS-11](OPS-11.md) | Fixed | A duplicate id evicted a node, and unmounted disks went unnoticed |
| [OPS-12](OPS-12.md) | Fixed | A stalled log reader blocked a daemon's exit |
| [OPS-13](OPS-13.md) | Fixed | A failed `cluster finalize` prevented the downgrade |
| [OPS-14](OPS-14.md) | Fixed | `cluster stop` selected processes by the text of a path |
| [OPS-15](OPS-15.md) | Fixed | Smaller faults of the operator's tools |
| [OPS-16](OPS-16.md) | Fixed | `node extract` applied discarded entries |
| [OPS-17](OPS-17.md) | Fixed | An object over 5 GiB stopped `node extract` |
| [OPS-18](OPS-18.md) | Fixed | `pool list` reported 0 objects while the holders were down |
| [OPS-19](OPS-19.md) | Fixed | A node that stayed down after a rebuild was not reported |
| [OPS-20](OPS-20.md) | Fixed | `monitor recover` lost a put that release 0.1 had staged |
| [OPS-21](OPS-21.md) | Fixed | `monitor recover` reduced the replica count of a pool of 0.1 |
| [OPS-22](OPS-22.md) | Fixed | `monitor recover` took the map of a node that had joined outdated monitors |
| [OPS-23](OPS-23.md) | Fixed | A dry run of `monitor recover` truncated a corrupt log |
| [OPS-40](OPS-40.md) | Fixed | `node extract` preferred a discarded tail to later writes |
| [OPS-50](OPS-50.md) | Fixed | After compaction, `node extract` still preferred a discarded tail |
| [OPS-60](OPS-60.md) | Fixed | `monitor recover` reinstated a cancelled drain |
| [OPS-61](OPS-61.md) | Fixed | `node drain --cancel` was refused for a half full node |
| [OPS-70](OPS-70.md) | Fixed | `cluster stop` exited 0 beside daemons that it could not identify |
| [OPS-80](OPS-80.md) | Fixed | `node lost` counts the garbage of old disks |
| [OPS-81](OPS-81.md) | Fixed in 0.5 | Status counted the slots of an old disk until they were compared |
| [OPS-82](OPS-82.md) | Fixed in 0.5 | `node lost` overlooked the shards of a pg that cannot peer |
| [OPS-83](OPS-83.md) | Open | A pg that loses its history during a move cannot be reset |
| [REC-1](REC-1.md) | Fixed | A lost substitute's copies were never rebuilt |
| [REC-2](REC-2.md) | Fixed | A quota blocked disputes and `scrub restore` |
| [REC-3](REC-3.md) | Partly fixed | A full node never copied the deletions that it had missed |
| [REC-4](REC-4.md) | Fixed | One undecided write made every listing fail |
| [REC-5](REC-5.md) | Partly fixed | A drain never ended while a rack was down |
| [REC-6](REC-6.md) | Fixed | One failed node made quotas wrong |
| [REC-7](REC-7.md) | Partly fixed | Replaced parts stayed until their upload closed |
| [REC-8](REC-8.md) | Fixed | Recovery made no progress on a slow link |
| [REC-9](REC-9.md) | Fixed | The read of a corrupt object did not name the down node |
| [REC-10](REC-10.md) | Fixed | Irreparable chunks, markers and receipts could not be removed |
| [REC-11](REC-11.md) | Fixed | A restarting node confirmed that a pool with objects was empty |
| [REC-12](REC-12.md) | Fixed | `scrub restore` reported success for a large object without chunks |
| [REC-20](REC-20.md) | Fixed | A confirmation round could outlive its activation |
| [REC-21](REC-21.md) | Fixed in 0.5 | A quota ignored pgs that had moved to a wholly new replica set |
| [REC-22](REC-22.md) | Fixed | Receipts kept an empty pool at its quota |
| [REC-23](REC-23.md) | Fixed | A node with under 6% free never repaired a corrupt object |
| [REC-24](REC-24.md) | Fixed | A repair without room discarded an intact record |
| [REC-25](REC-25.md) | Fixed | Large puts time out while a node recovers over a slow link |
| [REC-30](REC-30.md) | Fixed | Two wrong indexes could delete referenced chunks beside a full member |
| [REC-31](REC-31.md) | Fixed | Each activation exempted more chunks from the quota |
| [REC-32](REC-32.md) | Fixed | Corrupt records stopped the compaction of a full node for good |
| [REC-33](REC-33.md) | Fixed | A replaced primary kept reporting a quota that had been removed |
| [REC-34](REC-34.md) | Fixed | An irreparable object stops the compaction of a nearly full node |
| [REC-40](REC-40.md) | Fixed | Moving a pool with a quota and many uploads saturated its former members |
| [REC-41](REC-41.md) | Fixed | A replaced primary kept reporting a full disk |
| [REC-42](REC-42.md) | Fixed | Streams that were opened before a move wrote past the quota |
| [REC-43](REC-43.md) | Fixed in 0.5 | A pg whose former members were all down took puts without a quota |
| [REC-50](REC-50.md) | Fixed | Without read leases, a read-only pg served no reads |
| [REC-60](REC-60.md) | Fixed in 0.5 | A store that returned after it counted as lost dropped the last shards |
| [REC-61](REC-61.md) | Fixed in 0.5 | `monitor recover` reported a loss of shards whose records had been deleted |
| [REC-62](REC-62.md) | Fixed in 0.5 | A dropped pg never answered its waiting requests, which stopped the collection of uploads |
| [REC-63](REC-63.md) | Fixed in 0.5 | A later page of request rows hid a gap, so a retried write was applied twice |
| [REC-64](REC-64.md) | Open | A corrupt shard waits for the periodic check if its notice is lost |
| [S3-1](S3-1.md) | Fixed | `s5cmd mv` copied another key and deleted the source |
| [S3-2](S3-2.md) | Partly fixed | A pipelined streaming upload replaced a later put |
| [S3-3](S3-3.md) | Fixed | A full disk or a corrupt object removed the fence |
| [S3-4](S3-4.md) | Partly fixed | Behind a proxy, an abandoned write replaced a later one |
| [S3-5](S3-5.md) | Fixed | Closed streaming uploads were dropped |
| [S3-6](S3-6.md) | Fixed in 0.5 | Overwritten objects answered 304 |
| [S3-7](S3-7.md) | Fixed | A library overwrite kept the S3 checksum |
| [S3-8](S3-8.md) | Fixed | A steady slow download was truncated |
| [S3-9](S3-9.md) | Fixed | Boto3 misread the response after a refused empty put |
| [S3-10](S3-10.md) | Fixed | S3 writes starved on a busy key |
| [S3-11](S3-11.md) | Fixed | SIGTERM hung or cut requests, and a passphrase hung the gateway |
| [S3-12](S3-12.md) | Fixed | `publish.sh` exited with 0 after redirects |
| [S3-13](S3-13.md) | Fixed | Two valid requests were refused |
| [S3-14](S3-14.md) | Fixed | Partly understood requests changed other objects |
| [S3-15](S3-15.md) | Fixed | Metadata did not survive a round trip |
| [S3-16](S3-16.md) | Fixed | Listings and HeadObject gave different times |
| [S3-17](S3-17.md) | Fixed | A TLS close_notify did not abandon a write |
| [S3-18](S3-18.md) | Fixed | GetObjectAnnotation returned the object |
| [S3-19](S3-19.md) | Fixed | A chunked delete dropped the uploads behind it |
| [S3-20](S3-20.md) | Fixed | Presigned uploads of the JavaScript SDK got BadDigest |
| [S3-21](S3-21.md) | Fixed | A first request dated from the start of its connection |
| [S3-22](S3-22.md) | Fixed | Pipelined data hid a client's close |
| [S3-23](S3-23.md) | Fixed | Below feature level 3, an abandoned put created a deleted key |
| [S3-24](S3-24.md) | Fixed | A copy of over 60 s never succeeded |
| [S3-25](S3-25.md) | Partly fixed | A restart of all members cancels closed streaming uploads |
| [S3-30](S3-30.md) | Fixed | A put overtook a library's delete that waited for an S3 write |
| [S3-31](S3-31.md) | Fixed | Overlapping DeleteObjects requests reported errors |
| [S3-32](S3-32.md) | Fixed | A library's conditional put starved beside slow S3 puts |
| [S3-33](S3-33.md) | Fixed | A chunked delete directly after a put got 503 |
| [S3-34](S3-34.md) | Fixed | A pipelined streaming upload gets 503 after a plain put of its key |
| [S3-35](S3-35.md) | Fixed | A put behind a repeated delete undid a later delete |
| [S3-40](S3-40.md) | Fixed | `publish.sh` skipped its clean-up when ffmpeg had just exited |
| [S3-41](S3-41.md) | Fixed | A chunked delete with a late last chunk got 503 |
| [S3-42](S3-42.md) | Fixed | Writes of a busy key hung after a failover to a host with a lower uptime |
| [S3-43](S3-43.md) | Fixed | Over TLS, a delayed write with a request behind it replaced a later one |
| [S3-44](S3-44.md) | Fixed | Puts through a gateway of 0.3 starved beside one of 0.4 |
| [S3-45](S3-45.md) | Fixed | A long chunked put directly after a delete got 503 |
| [S3-46](S3-46.md) | Fixed | The current AWS CLI could not copy an object of under 8 MiB |
| [S3-47](S3-47.md) | Fixed | A write that waited for an S3 upload delayed its client's other writes |
| [S3-48](S3-48.md) | Fixed | An abandoned put outlasted its acknowledged retry |
| [S3-49](S3-49.md) | Fixed in 0.5 | A put gets 503 if the version that it overwrites expires during it |
| [S3-50](S3-50.md) | Fixed | A closed upload outlasted a later acknowledged put |
| [S3-51](S3-51.md) | Fixed | A pause between two system calls let an abandoned put replace its retry |
| [STORE-1](STORE-1.md) | Fixed | A scrub forgot corrupt objects beyond 65,536 |
| [STORE-2](STORE-2.md) | Fixed | A new node destroyed the operator's files |
| [STORE-3](STORE-3.md) | Fixed | A node acknowledged writes into deleted segments |
| [STORE-4](STORE-4.md) | Fixed | The scrub after an interrupted one skipped objects |
| [STORE-5](STORE-5.md) | Fixed | A node with a full disk and a corrupt block exited at each start |
| [STORE-6](STORE-6.md) | Partly fixed | After a repair on a nearly full disk, deletes freed nothing |
| [STORE-7](STORE-7.md) | Fixed | Disk use reached 2.8 times the data on XFS |
| [STORE-8](STORE-8.md) | Fixed | Other local users could read the keys in the index |
| [STORE-9](STORE-9.md) | Fixed | A daemon exited without a descriptor for a data file |
| [STORE-10](STORE-10.md) | Fixed | Index scans livelocked on one large row |
| [STORE-11](STORE-11.md) | Fixed | A mount change under a running node split its store |
| [STORE-12](STORE-12.md) | Partly fixed | At a file system quota, puts stopped all deletes |
| [STORE-13](STORE-13.md) | Fixed | A node aborted at its thread limit |
| [STORE-14](STORE-14.md) | Fixed | A power loss during a checkpoint could cost the whole store |
| [STORE-15](STORE-15.md) | Fixed | A restart forgot the corrupt objects that reads had found |
| [STORE-20](STORE-20.md) | Fixed | A misplaced index block gave stale reads |
| [STORE-21](STORE-21.md) | Fixed | A burst of overwrites could exceed the space bound |
| [STORE-22](STORE-22.md) | Fixed | Two tests damaged an index file that the node did not use |
| [STORE-23](STORE-23.md) | Fixed | A node deleted the index of a disk that was mounted over its directory |
| [STORE-30](STORE-30.md) | Fixed | A full node stopped at an unreadable sector of its spare map file |
| [STORE-31](STORE-31.md) | Fixed | A node without writes never noticed that its disk was full |
| [STORE-32](STORE-32.md) | Fixed | A full store's budget for copies stayed spent from an earlier shortage |
| [STORE-33](STORE-33.md) | Fixed | A full copy-on-write file system was reported as a slow disk |
| [STORE-34](STORE-34.md) | Fixed | A failed removal of the quarantine was never repeated |
| [STORE-40](STORE-40.md) | Open | An irreparable object keeps the garbage of its segment |
| [STORE-41](STORE-41.md) | Open | On a small btrfs disk, a fast fill uses up the reserve |
| [STORE-50](STORE-50.md) | Open | `node extract` reports a loss after the crash of a busy node |
| [SVC-1](SVC-1.md) | Fixed | P9 is missed when several faults coincide |
| [SVC-2](SVC-2.md) | Fixed | A recurring one-way partition makes puts time out |
| [SVC-3](SVC-3.md) | Fixed | Most puts fail when every sync takes 670 ms |
| [SVC-4](SVC-4.md) | Partly fixed | Calls time out in a closed loop over many clients |
| [SVC-5](SVC-5.md) | Fixed | Calls fail after a cut-off of 5 s |
| [SVC-6](SVC-6.md) | Fixed | A returning node stalls writes on a slow link |
| [SVC-7](SVC-7.md) | Partly fixed | Overload marks healthy nodes down, and several slow disks stay up |
| [SVC-8](SVC-8.md) | Fixed | Peering resends pending large puts without end |
| [SVC-9](SVC-9.md) | Fixed | Unanswered host names block all other lookups |
| [SVC-10](SVC-10.md) | Fixed | Large puts time out after a firewall forgets idle connections |
| [SVC-11](SVC-11.md) | Fixed | 32 idle connections block `/health` |
| [SVC-20](SVC-20.md) | Fixed | A doubling timeout overflowed |
| [SVC-21](SVC-21.md) | Fixed | Slow disks in three racks made reads time out |
| [SVC-22](SVC-22.md) | Fixed | A listing through holders failed on slow bulk connections |
| [SVC-30](SVC-30.md) | Fixed | A needed node with a stalled disk flaps, and a pg whose disks all stall serves no read |
| [SVC-31](SVC-31.md) | Fixed | A held-down node was not released to replace a stalled disk |
| [SVC-32](SVC-32.md) | Obsolete | Nodes of 0.3 cannot copy from a stalled disk once the monitors are upgraded |
| [SVC-33](SVC-33.md) | Fixed | A hung disk slows the copy from a stalled but readable one |
| [SVC-34](SVC-34.md) | Fixed | After a change of the map, a stalled disk answers no seal |
| [SVC-35](SVC-35.md) | Open | A failover of hundreds of pgs on slow disks misses P9 |
| [SVC-36](SVC-36.md) | Open | An election and blocked ports together miss P9 |
| [SVC-37](SVC-37.md) | Open | A burst of link delay returns an isolated node |
| [TEST-1](TEST-1.md) | Fixed | `RebuildWithCorruptClaim` discarded its first read |
| [TEST-2](TEST-2.md) | Fixed | CI never upgraded from the previous release |
| [TEST-4](TEST-4.md) | Fixed | Three cases had no test |
| [TEST-5](TEST-5.md) | Fixed | Two tests repeated what had failed |
| [TEST-6](TEST-6.md) | Fixed | No test noticed a removed monitor in the majority |
| [TEST-7](TEST-7.md) | Fixed | Two seeds did not converge |
| [TEST-9](TEST-9.md) | Fixed | The simulator left a late upload open |
| [TEST-10](TEST-10.md) | Fixed in 0.5 | The check of P6 refused a full map that was smaller than the delta |
| [TIME-1](TIME-1.md) | Fixed | A step of the cluster time deleted uploads and receipts |
| [TIME-2](TIME-2.md) | Fixed | Objects expired early after an outage with slow wall clocks |
| [TIME-3](TIME-3.md) | Fixed | Uploads were created already expired |
| [TIME-4](TIME-4.md) | Fixed | The longest lifetime overflowed to 1 s |
| [TIME-5](TIME-5.md) | Fixed | The first put after a restart failed at once |
| [TIME-6](TIME-6.md) | Fixed | Deletions were late by up to the object's age |
| [TIME-7](TIME-7.md) | Fixed | A monitor gives clients a time that is ahead of the nodes' |
| [FUTURE-WAITER](FUTURE-WAITER.md) | Fixed | A second waiter replaced the first on a `Future` |
| [deposed-leader-change-id](deposed-leader-change-id.md) | Fixed | A deposed leader refuses the id of an executed change |
| [refused-membership-change](refused-membership-change.md) | Fixed | A refused membership change executes later |
| [suspected-faults](suspected-faults.md) | Verdicts | Verdicts on the faults that were suspected in release 0.3 |
| [suspected-pg-faults](suspected-pg-faults.md) | Verdicts | Suspected faults in the pg layer |
