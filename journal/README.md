# Journal

Each entry records one design decision: the problem, the options, the measurements and the wrong guesses.
The figures date from each decision, and many are single runs on a busy machine. [docs/](../docs) describes the
product as it is now. [bugs/](bugs/README.md) has one entry for each bug, and its state.

## Results of release 0.5

Each entry lists the required figures, what was measured, and what stands in the way of each miss.

| Entry | Met | Missed |
|---|---|---|
| [Real sizes](results-real-sizes.md) | The SLO at 20,000 ops/s on quiet machines | Node CPU time, sends, small puts, the ratios to Ceph |
| [The tail](results-tail.md) | Slow nodes, hot objects, 800,000 ops/s on quiet machines | P9 in every seed; 50,000 clients |
| [Density](results-density.md) | One disk read and under a third of the CPU time at 47 million objects; the rebuild | The ratios to Ceph; three of four listing cases |
| [Erasure coding](results-erasure-coding.md) | Space; the SLO at 10,000 ops/s | Repair time; latency during repair and encoding |
| [Zones](results-zones.md) | No failure and a stall under 5 s; local reads | Repair time |
| [Growth](results-growth.md) | The SLO during growth; balance; the spread of a bulk load; the idle leader | 4,096 buckets, power-on |
| [The origin](results-origin.md) | 10,000 slow downloads; twice MinIO's gets | CPU time; peak memory |
| [Structure](results-structure.md), [peers](results-peers.md), [faults and the upgrade](results-proof.md) | See each | |

## Placement and the map

| Entry | Decision | Result |
|---|---|---|
| [placement](placement.md) | Flat straw2, behind a vectorized hash threshold | 232 to 260 ns at 600 nodes; a new node moves only the replicas that it receives |
| [balancer](balancer.md) | One correction weight per node, with a dead band | The fullest node falls from 1.25 to 1.01 times its share |
| [assignment-tracking](assignment-tracking.md) | A node places a pg again only if it is a member, or a known member has failed | 0.12 ms per epoch of a flap instead of 14 ms, at 600 nodes |
| [map-deltas](map-deltas.md) | Merge deltas from the epoch of each node's last change | Any epoch gets a delta; a rack's has 64 bytes |
| [zones](zones.md) | One selector for replicas and shard slots, across zones | Rack placement is unchanged; the loss of a zone stalled 240 nodes for 2.5 s |
| [domain-conversion](domain-conversion.md) | A pool changes its failure domain in 16 steps | Replicated pools convert online |
| [replica-count](replica-count.md) | A pool changes its replica count by one, in 16 steps, and the swap names the count | Model-checked; the count is reported once every pg has its copies |
| [pg-split](pg-split.md) | A store refuses a pg whose parent or child it has | Freezing the parents was neither sufficient nor necessary; a split parent looks empty, so votes and shard holders refuse it too |
| [autoscaling](autoscaling.md) | A pool gets its share of the disks, the data or the load, the last two within budgets | A split during a scan hid pgs from a drain; deltas now omit unchanged pools |
| [node-joins](node-joins.md) | New nodes join a busy cluster in batches, and the map file is overwritten in place | Saving the map, not copying, had saturated the disk |

## Replication, peering and recovery

| Entry | Decision | Result |
|---|---|---|
| [activation-ids-and-versions](activation-ids-and-versions.md) | Activation ids are ballots, and versions are sequence numbers | A seal and a version each need only one ordered value |
| [activation-witnesses](activation-witnesses.md) | Members persist their activation's commit, unless every monitor has it | No cold start loses an activation; 3 syncs per pg instead of 6 with all monitors up |
| [seal-quorum-out-members](seal-quorum-out-members.md) | After all members restart, peering also waits for one that is out | Fixes lost writes in 2 of 2,000 seeds; a destroyed member needs `node lost` |
| [rack-peering](rack-peering.md) | Idle pgs peer later, and an attempt has fewer round trips | Write p99 of a rack flap falls from 860 to 90 ms; contended hosts still missed the SLO |
| [empty-pgs](empty-pgs.md) | After a large change, an empty pg peers on demand or slowly | Empty pgs send no message in the first 5 s of a large failover; a power-on with data is no faster |
| [rack-return](rack-return.md) | Clients avoid a returned node for 2 s; connecting before registering was tried and removed | With faster detection and peering, write p99 on 600 nodes falls from 582 to at most 246 ms |
| [range-recovery](range-recovery.md) | Copy newest first, and store a placeholder for a corrupt object | Claims stay true, and one corrupt object no longer stops recovery |
| [rebuild-rate](rebuild-rate.md) | Direct writes, more pages in flight, one lookup per page | 4 KiB objects rebuild at 608 to 760 MiB/s instead of 261 to 294; large ones gain nothing |
| [lost-purge-floor](lost-purge-floor.md) | Confirm the holder update before committing a purge floor | A cold start can no longer block a pg or restore a deleted object this way |
| [irreversible-actions](irreversible-actions.md) | Other members confirm each collection, purge and copy | One wrong index cannot delete data on every replica; undecidable keys become disputed |
| [chain-replication](chain-replication.md) | Keep fan-out | A chain was built; it added latency and saved no CPU |
| [cluster-time](cluster-time.md) | Requests expire by a logical clock | At-most-once execution reads no wall clock |
| [handover](handover.md) | A planned change skips the slow member, and busy pgs peer at once | A write that meets it waits 20 to 30 ms |
| [versions-and-positions](versions-and-positions.md) | Versions have their own type, and write ordering its own stage | A record can be rewritten without changing its version |
| [shard-protocol](shard-protocol.md) | Shards for each record, with a slot table for each pg | Model-checked, with eight corrections, before it was built |
| [slot-tables](slot-tables.md) | Slot tables stay outside the map, and the leader announces changes | 32,768 pgs get their tables in 3.4 s |
| [repair-pacing](repair-pacing.md) | Repair and encoding are paced by latency; a dead rack is marked out | A rack repair takes 2.3 to 3.1 times its least time; a rebuild on fast links is 3 times as fast as in 0.4 |
| [pg-reset](pg-reset.md) | A lost pg reopens above its old versions | Model-checked; it also erases a coded pg's shards |

## Reads

| Entry | Decision | Result |
|---|---|---|
| [read-paths](read-paths.md) | Any replica reads under a lease | 424,000 gets/s of a hot key, against 353,000 with confirmation and 158,000 from the primary |
| [reads-during-peering](reads-during-peering.md) | A member that stays in the replica set keeps serving reads | Read p99 of a rack flap falls from 909 to 130 ms, with one other change |
| [hot-keys](hot-keys.md) | Clients wait by the reported link delay, and prefer the shorter queue | Simulated failures near capacity fall from thousands to between 9 and 36 |
| [hot-objects](hot-objects.md) | Members check the version, and cache nodes serve the data | A hot object is not bound by the links of its members |
| [object-cache](object-cache.md) | Each node caches small objects by key | About 700,000 cached gets/s instead of 386,000 to 445,000, for up to 128 MiB a node |
| [listing-cost](listing-cost.md) | Ask one replica of each pg on few nodes, visit no pg, and hedge | A page still wakes most nodes |
| [listing](listing.md) | The client assigns pgs to members, and nodes cache ranges of deleted keys | 2.4 to 4 ms a page with 10,000 or a million objects |
| [coded-repair](coded-repair.md) | All holders of a pg reconstruct, and single shards are paced | Under load, a rack takes 2.5 times its least time |
| [coded-reads](coded-reads.md) | Shards for each record, not packed stripes | A coded get costs 3.5 times the CPU of a replicated one |

## Monitors

| Entry | Decision | Result |
|---|---|---|
| [paxos-log-and-elections](paxos-log-and-elections.md) | Multi-Paxos over whole logs, which followers and a new leader fetch | A new leader within 600 ms in 100 simulated power losses |
| [monitor-cold-start](monitor-cold-start.md) | Skip every epoch that may have been lost | Recovery is unattended, and no two maps share an epoch |
| [absent-rack](absent-rack.md) | A cold start waits for an absent rack, and a node's return needs witnesses | Spin refuted both the proposed exemption and the earlier rule |
| [admin-change-durability](admin-change-durability.md) | Acknowledge once every monitor or enough nodes have the commit | A revocation survives a cold start; otherwise its outcome is unknown |
| [admin-change-log](admin-change-log.md) | The leader issues request ids and logs 4,096 changes | A retry executes once, for one more round trip |
| [admin-scans](admin-scans.md) | Equal admin requests share one scan of the pg records | A burst causes 8 scans instead of 320 |
| [monitor-load](monitor-load.md) | No per-pg work for an epoch on the leader; nodes apply epochs in slices | 21% of a core when idle with 1,000 nodes; a node's checkpoint of 32,768 pgs still takes 19 to 31 ms |
| [monitor-membership](monitor-membership.md) | Add or remove one monitor at a time, with witnesses | Spin refuted larger steps and unwitnessed changes |
| [monitor-rebuild](monitor-rebuild.md) | Derive pg records from the stores alone | `monitor recover` keeps acknowledged writes, but can lose admin changes |

## Failure detection and node membership

| Entry | Decision | Result |
|---|---|---|
| [failure-detection](failure-detection.md) | Peer reports form a graph, widespread symptoms mean overload, and hold-downs count stable time | One rule covers broken links and faulty reporters; the thresholds are not tuned |
| [peer-reports](peer-reports.md) | Compare a peer with the node's other peers | False reports fall from between 34 and 69 to at most 2 a run |
| [lease-before-down](lease-before-down.md) | Mark a suspect down once its lease has expired | After a kill, writes stall for 0.43 s, and reads for at most 25 ms in two of three runs |
| [rack-failure](rack-failure.md) | Mark a rack down in one epoch, with shorter timeouts and leases | Down after about 70 ms instead of 390 for a simulated kill; elections cost more |
| [degraded-nodes](degraded-nodes.md) | A node measures itself, and the leader compares it with the others | A slow or lossy node is marked down once instead of three times |
| [partial-partitions](partial-partitions.md) | Relay around a broken link, and mark down only if no relay helps | The longest operation took 0.7 to 2.1 s in twelve real configurations |
| [contended-host](contended-host.md) | The client's window subtracts the node's sync latency | Simulated write failures fall from 3,150 to 0; real processes were not run again |
| [node-registration](node-registration.md) | Compare-and-swap on the boot id | A delayed registration neither supersedes a process nor undoes `node lost` |
| [node-lifecycle](node-lifecycle.md) | Listen after the first heartbeat, and exit once no pg record names the process | Rolling restarts failed no request, with stalls of 29 to 145 ms |
| [server-identity](server-identity.md) | The handshake names the expected server, and a host has one rack | R acknowledgements come from R servers |
| [slow-nodes](slow-nodes.md) | A slow node leaves the replica sets and stays a holder | Write p99 with a slow tenth falls from 5 times the healthy one to 1.05; no gain near saturation |
| [zone-failure](zone-failure.md) | A silent zone is marked down in one epoch | No operation fails at full size |

## Overload and fairness

| Entry | Decision | Result |
|---|---|---|
| [overload](overload.md) | Replication precedes clients, and excess load waits in the client; its windows were replaced later | Six final runs kept 80% of the peak goodput over a minute, but not in each second |
| [client-retries](client-retries.md) | Budget every hedge, and avoid silent nodes; the budgets were replaced later | With a paused node, the slowest read of a read-only load took 25 to 44 ms |
| [sender-policy](sender-policy.md) | One estimator and budget for all nodes, and permits for peering; the client's part was replaced later | 1.11 simulated sends per success instead of 4.67 |
| [client-attempts](client-attempts.md) | Every transmission is an attempt, under one window and one budget | Goodput of 113,600 at 120,000 offered, instead of 11,000 |
| [server-congestion](server-congestion.md) | One link delay extends timeouts, and a late lease covers waiting reads | Simulated goodput rises from 884 to 5,404/s, and no healthy node is marked down |
| [slow-machines](slow-machines.md) | The leader lists slow nodes, and clients divert a share of the reads | At most 1 simulated failure instead of 122 to 146; a cut-off behind a short queue still fails some operations |
| [connection-storms](connection-storms.md) | Fewer monitor requests at start, and more loop time for handshakes | 99% of 19,000 clients reconnect in 8 to 12 s, at 4,000 requests/s |
| [node-scheduler](node-scheduler.md) | Fair queuing by access key | Beside a saturating key, read p99 at real sizes falls from 104 to 47 ms over TCP |
| [head-of-line-blocking](head-of-line-blocking.md) | Large gets move to the bulk connection, and large puts pass a window | A small put's p99 falls from 394 to about 20 ms, for a quarter of the large puts' rate |
| [attempt-policy](attempt-policy.md) | A pure function decides a client's next attempt | Hot objects are read from all members; 2 of 4,000 seeds still miss P9 |
| [client-start](client-start.md) | A busy monitor redirects starting clients to nodes | Monitors make about 60% fewer handshakes |

## Transport

| Entry | Decision | Result |
|---|---|---|
| [event-loop-and-transport](event-loop-and-transport.md) | An epoll loop with shared buffers, not Asio | 25 KiB a connection instead of 67 |
| [tls-record-layer](tls-record-layer.md) | Our own TLS records after a library's handshake | About 20% less node CPU for a cached get; model-reviewed only |
| [resumed-connections](resumed-connections.md) | A stateless ticket as the pre-shared key | A handshake takes about 90 us instead of 513 |
| [datagrams](datagrams.md) | Small requests are encrypted datagrams, under one ticket for all nodes | Two packets a request; a lost write can have an unknown outcome |
| [packets-and-wakeups](packets-and-wakeups.md) | Keep the commit notice after 5 ms | Delaying it saved under 2 of a put's 13 packets, and slowed failovers |
| [send-size](send-size.md) | Send 65,000 bytes at a time | About 20% less node CPU for a 1 MiB get under BBR |

## The store

| Entry | Decision | Result |
|---|---|---|
| [store-log-and-compaction](store-log-and-compaction.md) | Never recycle a segment, and refuse a log with a missing one | Replay reaches no stale record; the first compaction pacing broke the space bound |
| [store-index](store-index.md) | RocksDB without a memtable, not an index in memory | With 15 million objects, it opens in 1.3 s instead of 113 s, and peaks at 1.2 GiB instead of 3.2 |
| [space-bound](space-bound.md) | Writers wait for the space that compaction frees | Disk use stays under 1.5 times the data; write p99 at saturation rises from 48 to 162 ms |
| [relocation-segments](relocation-segments.md) | Compaction copies to separate segments | 1.10 to 1.38 device bytes per byte put instead of 1.30 to 2.70, with short-lived objects |
| [disk-io](disk-io.md) | io_uring, with direct writes for large objects and bulk loads | Nearly twice the uncached reads of disk threads, and the 1 MiB appends of buffered writes |
| [full-disk](full-disk.md) | A reserve file, and start-up and peering that need no free block | A node on a full disk starts and serves reads |
| [location-table](location-table.md) | A table from key hash to record, saved as index rows | At 47 million objects, an uncached get takes 29 us instead of 101, and one read |
| [sequential-scrub](sequential-scrub.md) | Read segments in order | About 18 times as fast for small objects, in one run |
| [row-migration](row-migration.md) | A split leaves the parent's rows as a source, and moves them in the background | Children serve at once, and may split again meanwhile |
| [shard-rows](shard-rows.md) | One index row for each shard | The store holds shards in the same log and index as replicas |
| [segment-reuse](segment-reuse.md) | Removed segments become new ones, without zero fill | A lone small put writes half the log bytes |
| [cold-compaction](cold-compaction.md) | Garbage that has stopped growing is compacted | Cold data takes 1.1 times its live bytes |

## Corruption and disk faults

| Entry | Decision | Result |
|---|---|---|
| [disk-faults](disk-faults.md) | Evict after a failed sync, pad batches to 4 KiB, and record mount points | Fixes lost puts on a faulty device, at the cost of more compaction |
| [log-corruption](log-corruption.md) | Write each record header a second time, in a later batch | One flipped bit no longer truncates the log |
| [verified-scans](verified-scans.md) | Keep a digest for each 512 sequence numbers | An incomplete RocksDB scan is detected; one had lost 13,104 objects |
| [verified-checkpoints](verified-checkpoints.md) | Keep RocksDB 7.8.3, and verify each ingestion and merge | A read error no longer restores old rows, for at most 8% of the CPU |
| [repair-keeps-data](repair-keeps-data.md) | Find lost rows in the log, and keep what a repair discards in a quarantine | A corrupt index block on each of three nodes drops no pg |

## Large objects, pools and expiry

| Entry | Decision | Result |
|---|---|---|
| [large-objects](large-objects.md) | Chunks and manifest are conditional on an upload marker | A 5 GiB put is atomic, in 35 MiB of client memory |
| [closing-an-upload](closing-an-upload.md) | Commit the object, the marker's deletion and a receipt as one group | Exactly one request closes an upload |
| [chunk-collection](chunk-collection.md) | Collect concurrently, and find lost work by sizes in the index | Garbage stays level instead of growing by 85 MiB/s |
| [upload-listing](upload-listing.md) | Nodes keep the names of open uploads sorted in memory | 3 ms a page instead of 121, with 20,000 uploads |
| [pool-deletion](pool-deletion.md) | The monitors freeze, check and fence a pool before releasing its name | No racing put is lost, and 1,000 deleted buckets leave no pg |
| [expiry](expiry.md) | Members confirm an object's age by wall clock and cluster time; lifecycle rules are in the map | An early deletion needs three faults; a lifetime of 60 s ended within 81 s, also with a node down |
| [reader-leases](reader-leases.md) | A reader keeps the chunks of a replaced object | A download finishes the version that it began |

## Throughput and memory

| Entry | Decision | Result |
|---|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Work on the tail first | At full size, 0.4 completes 1,000,000 operations a second but meets the SLO at 400,000, against a limit of 1,600,000 |
| [baseline](baseline.md) | Commit d2aae50 is the baseline | The first tuning gained 18 to 31%; one later loss in 1 MiB puts is unexplained |
| [data-path](data-path.md) | jemalloc, polling, early sends and fewer cache misses | The second pass raised cached gets from about 630,000 to 1,400,000 a second |
| [bulk-throughput](bulk-throughput.md) | Transfer threads, and reads on kernel workers | Cached 1 MiB gets rise from 3,755 to 11,863 MiB/s; Ceph without encryption has 18,618 |
| [large-object-cache](large-object-cache.md) | Cache log records, and read the first miss directly | About 28% more cached gets and 19% more uncached ones |
| [huge-page-buffers](huge-page-buffers.md) | Huge pages for direct I/O | About 70% more 1 MiB puts in bursts; appends reach 90% of fio's rate |
| [process-footprint](process-footprint.md) | Group initializers, link statically, and release freed memory in the background | An idle node among 1,000 takes 19.4 MiB instead of 30 |
| [io-threads](io-threads.md) | I/O threads, and no copy into the log | Loop time is halved, and CPU time barely changes |
| [round-trips](round-trips.md) | One reply for a large object, and chunks beside their marker | About half the round trips on a new connection |
| [loop-threads](loop-threads.md) | Callbacks stay on one thread | Turns at the loop saved a quarter of the sleeps, and almost no CPU time |
| [peer-datagrams](peer-datagrams.md) | Occasional appends and notices are datagrams | 9.2 packets for a put instead of 10.7 |
| [early-performance](early-performance.md) | Figures of releases 0.1 to 0.3 on one machine | Replaced by the manual |
| [early-scale](early-scale.md) | The same, with up to 1,000 nodes | Replaced by the manual |
| [early-many-machines](early-many-machines.md) | The same, on separate machines | Replaced by the manual |

## Clients, keys and monitoring

| Entry | Decision | Result |
|---|---|---|
| [client-threads](client-threads.md) | Callers run event loops that share one map, ticket and budget | 32 threads get up to 258,000 objects a second, against 48,000 on one loop |
| [python-binding](python-binding.md) | Blocking calls stay on the caller's thread, and client threads never take the GIL | About 3 us more than C++ for a get, on one core |
| [revocation](revocation.md) | Gateways hold a lease, revocation waits for each process, and `monitor recover` suspends access | The command names each process that may still grant the key |
| [narrow-rights](narrow-rights.md) | Nodes check the name in each stored record, and add conditions to a narrow key's mutations | A forged request reaches no foreign chunk, even with a hash collision |
| [request-tracking](request-tracking.md) | Count only during `reckon top`, and sample the stages of old requests | 2% of a node's CPU, and up to 3% during `top` |

## S3 gateway

| Entry | Decision | Result |
|---|---|---|
| [s3-buckets](s3-buckets.md) | A bucket is a pool, and gateways get only derived secrets | All clients share names and rights; hiding deleted pools failed and was replaced |
| [s3-gateway-threads](s3-gateway-threads.md) | Each thread serves HTTP and the cluster on one loop | 61 us of CPU for a 4 KiB get, against radosgw's 1,013, in one run |
| [s3-shared-transfers](s3-shared-transfers.md) | Readers join one transfer, and each checks the version | 32 reads cause one transfer, and stay linearizable |
| [s3-fair-shares](s3-fair-shares.md) | A key may hold three quarters of what the others leave, and HTTP bodies are scheduled by key | Beside a saturating key, 4 KiB requests meet the SLO, and those of 667 kB still miss it |
| [s3-checksums](s3-checksums.md) | `reckon put` computes an MD5, and so does a HEAD below 8 MiB | `rclone sync --checksum` detects overwrites of those objects |
| [abandoned-requests](abandoned-requests.md) | Commit on the version read before the connection was checked | An abandoned write cannot replace a later one |
| [private-objects](private-objects.md) | Store a part's privacy in its manifest | A multipart copy of a private object stays private |
| [slow-downloads](slow-downloads.md) | A download's memory follows its client's rate | 10,000 slow downloads fit in the default limit |
| [s3-cpu-cost](s3-cpu-cost.md) | MD5 in vector lanes, and bodies received in place | 0.66 times the CPU time for a put, and 0.76 for a get |
| [s3-bucket-policies](s3-bucket-policies.md) | A policy is a set of grants to anybody | Anonymous downloads without listing, and by prefix |

## Code and formats

| Entry | Decision | Result |
|---|---|---|
| [coroutines-and-compiler](coroutines-and-compiler.md) | Callbacks on the request path, and coroutines elsewhere, over injected I/O | The simulator runs the same protocol code; the build needs Clang |
| [message-encoding](message-encoding.md) | A codec by reflection, not Protocol Buffers | Each type is defined once, at about the same speed |
| [format-evolution](format-evolution.md) | Size-prefixed structs, a marker on stored values, and feature levels | Directories of 0.1 open without a rewrite, for two bytes a value |
| [upgrade-window](upgrade-window.md) | Rolling upgrades start from a finalized 0.4 | The first leader raises a stopped older cluster to level 4 |

## Testing

| Entry | Decision | Result |
|---|---|---|
| [simulator](simulator.md) | Add directed faults and a probe for the rules whose removal no seed detected | It found over a dozen defects, including lost writes |
| [simulated-congestion](simulated-congestion.md) | Model TCP and drop-tail queues | It reproduces the collapse of 0.2, at a higher load than real machines |
| [history-checker](history-checker.md) | Our own linearizability search, ordered by versions | It agrees with brute force on 100,000 histories; 5 million operations take 9.6 s |
| [independent-checkers](independent-checkers.md) | The checkers of P5, P9 and health do not ask the product | Each detects a mutation; 2 of 12,000 fault configurations still miss P9 |
| [mutation-testing](mutation-testing.md) | Each safety rule has a scripted interleaving and a patch that removes it | The first run detected 41 of 42, and exposed one wrong script |
| [load-generator](load-generator.md) | Derive content from the key and a value id, and pace sends by replies | Every reply is verified, and the open loop survives its own backlog |
| [promise-audit](promise-audit.md) | Models that did not write the product check histories against its promises | No history showed a lost write; directed tests found defects, and some runs missed P9 |
| [ci-duration](ci-duration.md) | Unity builds, and no clang-tidy run for unchanged inputs | About 100 translation units instead of 641 |
| [cost-of-fixes](cost-of-fixes.md) | Keep the fixes of 0.4, and do not tune | Gets and puts are level with 0.3, and `video` is 6% slower |
| [fault-check-0.5](fault-check-0.5.md) | A model that did not write the changes checks histories under faults | No random run found a violation; directed tests found a stale answer, lost shards, a leak, and request rows that each split multiplied |
