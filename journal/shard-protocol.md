# The protocol of erasure-coded records

Puts stay replicated. In the background, a pg's primary turns an old, large record into k+m **shards** and
replaces it by a small replicated **locator**. Each of the pg's k+m **slots** holds one shard of every such
record, in a **shard set** on one store. [coded-reads.md](coded-reads.md) explains that layout.

The protocol discards replicas, so `specs/shards.pml` checked it before it was built. A name in capitals below
is the model's `WITHOUT_` variant: without that rule, Spin finds a violation. A rule without a name is reasoned only.

## What the model changed

| First design | Counterexample | Variant |
|---|---|---|
| Members learn a slot's new holder before the old one is released | A locator's shards go to the new holder earlier. Without the monitors, another member cannot find them. | `TABLE_BEFORE_LOCATOR` |
| At most m targets in a rack | A former holder has the only copy of its slot while its rack takes m others. | `FORMER_HOLDERS_IN_RACK_LIMIT` |
| Equal digests verify a holder | A repair times out, and its unsynced row counts. The former holder is released, and the power fails. | `SYNC_BEFORE_DIGEST` |
| Only additions of holders are confirmed against cold starts | A store reads its release. Two commits are lost, it is added again under a lower version, and drops the set. | `CONFIRMED_RELEASE` |
| A store drops its set on any later table | It restarts, forgets the last request's version, and reads an old table. | `FRESH_TABLE` |
| A locator needs any k+R-1 shards | The slot still counts as complete, so `ok-to-stop` would count a missing shard. | `RECORDING_GAP` |
| A slot update that times out is abandoned | It marks a slot complete after a locator has skipped that slot. | `RESOLVING_SWAP` |
| Digests and erasures name the version | After a rebuild with data loss, a store has other content under that version. | `HASH_IN_DIGEST`, `HASH_IN_ERASE` |

Two parts proved unnecessary. Collection needs no read barrier after its listing, only a watermark that covers
the shard. Verification needs no digests of ranges, because one task adds all locators and erases all garbage.

One wrong guess: a single flag, "verified", for each slot. It cannot tell a slot that is moving from one that lacks
shards, so an expansion that moved over m slots would have made a pg look unreadable. A slot is now **complete** if its holders
together have every shard, and **verified** if it also has only one holder.

The largest complete search has two writes, two activations, a move, a cold start and a damaged disk: 108 million states in
9 minutes, with hash compaction. Two searches that add a delayed request found no violation but were stopped unfinished, at 492 million states
with the damaged disk and 236 million without.

## Slot tables

`protocol/slot_table.h` has the table and all its transitions.

1. The leader creates a pg's table, and calls `assign_slots()` when `SlotPlacer`'s targets change and after each
   release. A down node keeps its slot, so a flap moves nothing. A pg that may have locators never gets a new table from
   `create_slot_table()`, whose slots are complete.
2. Counting former holders, a host has one slot (`ONE_SLOT_PER_HOST`), and a rack or zone at most m (`RACK_LIMIT`).
3. No other process sees a table before `CommitConfirmer` has confirmed it (`CONFIRMED_TABLE`). Pg records spread
   unconfirmed, in views, so the table is not a field of `PgRecord`. A new activation reads it after its own commit.
4. The primary's `SlotUpdate` compares the activation (`ACTIVATION_IN_SWAP`) and the table's version
   (`VERSION_IN_SWAP`). The primary repeats it, and does nothing else, until it reads a later table.

## The shard task

One task of the writable activation's primary (`pg/coding`) runs these jobs, one at a time, and ends with the activation.
Every request to a holder names the store, the slot, the table's version and the `ShardId`. Every vote is a `VersionCheck`, as for
expiry and chunks, and carries the table, which each member keeps.

**Encoding**

1. Select a record that is old and large enough, not disputed (`SKIPPING_DISPUTED`), and not about to expire.
2. All R members confirm its version and sequence number (`VOTE_BEFORE_ENCODING`).
3. `encode_content()`, and write each shard to its slot's current holder. The holder calls `verify_shard()`, keeps one row
   for each version (`ROW_PER_VERSION`), syncs even if it has the row (`SYNC_OF_DUPLICATE`), and replies with the stored
   content hash, which must match (`HASH_IN_ACKNOWLEDGEMENT`).
4. `can_commit_locator()` must hold (`EVERY_ACKNOWLEDGEMENT`). After a holder has failed for 2 minutes, its slot is recorded as
   incomplete, and the encoding starts again without it.
5. Submit the locator to this activation only (`LOCATOR_IN_OWN_ACTIVATION`), on the condition (`CONDITION`) that the
   row's `sequence` is unchanged (`SEQUENCE_IN_CONDITION`).

**Collection** of a shard that a holder lists, or whose locator was replaced a grace period ago

1. All R members (`PEER_IN_VOTE`), each with the history since the key's row (`HISTORY_IN_VOTE`) and a watermark at or above the shard's version
   (`WATERMARK_IN_VOTE`), confirm that the version is not current, or has a locator with another content hash.
   The shards of a current version are never garbage, even without a locator (`KEEPING_CURRENT_VERSION`).
   Each syncs its log before it answers ([OPS-82](bugs/OPS-82.md)).
2. Erase the shard by its `ShardId`. A write that arrives later is garbage for the next pass.

**Repair** needs no vote. It follows a digest that differs: list the slot, and compare it with the locators. Mark the slot incomplete if it
lacks rows. Fetch each shard from a former holder, or any k, through `ShardDecoder` (`HASH_IN_REPAIR`), and write it as in encoding. [Any holder](coded-repair.md) may do that for the primary. A node
repairs four pgs at a time, those with the fewest spare slots first.

**Verification and release**

1. No locator is queued or pending (`NO_PENDING_LOCATOR`). The encoder waits for its commits without a timeout.
2. All R members (`PEER_IN_VERIFICATION`) have the whole history (`HISTORY_IN_VERIFICATION`), the primary's
   locator digest and the table (`TABLE_BEFORE_RELEASE`).
3. The current holder syncs, and returns its digest without the shards that the primary names as garbage. It must
   equal the members' (`DIGEST_MATCH`). Naming a live shard can only cause a mismatch.
4. A corrupt row or a placeholder passes only if no former holder has that shard, and it cannot be reconstructed. Even then the
   slot stays unverified while it lists a lost holder, which may return with the shard.
5. A `SlotUpdate` marks the slot verified.

## Holders and readers

A store deletes a shard set if `can_drop_shard_set()` holds for a table that the current leader has just sent it, and no request for
the set has named a later one (`DROP_FENCE`). The test and the deletion are one step. If this process has served no request for the set, the pg's
primary must also report the slot intact at that table version ([MON-80](bugs/MON-80.md)). It also deletes the sets of a pool that the map
shows as deleted, but never because a pool is absent. It serves shards without a lease.

The member that receives a get reads the locator, and fetches through `ShardReadPlanner` and `ShardDecoder` (`HASH_IN_READ`).
If the planner ends with `Missing`, it reads the key (`READING_KEY_AGAIN`) and the leader's table (`READING_TABLE_AGAIN`) again, and
reports `corrupt` only if both are unchanged. Without the monitors it reports `unavailable`.

## Outside the model

The model has none of these.

| Subject | Rule |
|---|---|
| `monitor recover` | Reported sets become holders of incomplete slots. A store that missed the rebuild cannot join. A pg with reported shards never starts empty, and none of them is collected. |
| Split | A vote refuses a key outside the pg's hash range, and a holder a set at the other side of a [split](pg-split.md). |
| Relabelled hosts and racks | They can break the limits of an existing table. Status must say so until the slots have moved. |
| Disputes | `restore_key` needs k shards. |
| `node extract` | It decodes from shards, or fails. |
| Liveness | A coded read needs k reachable holders, also through relays and on nodes that are down but running. |

## What building it showed

| Subject | Finding |
|---|---|
| Garbage without a key | A listing has no keys, and a corrupt row or a placeholder has no header to read one from. So each member scans its index for up to 4,096 versions at once. A wrong index then counts an earlier row of the key as a replacement too. The model was changed to allow that, and to let a member with a row of the key vote without the earlier history; all its searches gave the same outcomes. |
| Forgotten garbage | The queue of replaced locators is in the primary's memory. A listing costs a scan on each member, so a verified slot that has only too many shards is listed at most every 5 minutes, unless an operator's command asks about it. |
| Idle pgs | The encoder keeps the ranges that it has scanned, and reads each row once. An idle pg costs k+m digest requests in 10 minutes. After a restart, a primary scans its pgs once more. |
| A primary's pg record | Wrong guess: that it shows when a new member has the history. Members tell only the monitors, so idle pgs never encoded their older records, in about 1.5% of the seeds. The task now reads the record while it waits. |
| `node lost` | It first asked only active primaries for intact slots, while a pg can need that command to become active. 4% of the seeds deadlocked. |
| Placeholders | They first let any slot be verified. A store that returned after it had counted as lost then dropped the last shards ([REC-60](bugs/REC-60.md)), and status showed no damage. Both need more faults than P1 allows, so neither the model nor the random simulation found them. |
| Holders that refuse shards | The encoder first went on to the next batch, so two full holders let the others fill with shards of current versions, which no vote may erase. It now repeats the same batch, and the node's other pgs start none. |
| `monitor recover` | A store that joined afterwards and held only shards was refused at its next restart. One seed of 600 found it. |

**Pacing.** `CodingLoad` in `load_test` converts 2,000 objects of 256 KiB on 15 nodes with links of 6 and 12 MB/s, under 40 operations a
second. Its times are simulated, from one seed. Without encoding, the p99 is 76 to 101 ms for reads and about 260 ms for writes.

| Variant | Read p99, ms | Write p99, ms | 95% coded after, s |
|---|---|---|---|
| The first shared pacer, which counted steps | 465 | 793 | 21 |
| That, and a byte rate for encoding alone, lowered when shard writes were late | 309 | 450 | 33 |
| The [pacer](repair-pacing.md) that counts bytes, with batches of 1 MiB | 369 | 422 | 28 |
| **That pacer, with batches of its page size** | 179 | 321 | 44 |

The second variant was discarded, since the third does the same for all background work. [coded-repair.md](coded-repair.md) explains the read p99 that remained.

**Repair** reads exactly k shards for each lost one. Background reads first hedged after 500 ms, the time for which the throttle lets a step queue, and then read 8.5.

**Evidence.** `ShardChecker` checks the model's invariants at each step of a simulation that could break one. The scenarios `Encoding`, `ShardCollection`,
`SlotRepair` and `ShardReturn` detect a mutation of each rule of the shard task.

| Not handled | Effect |
|---|---|
| A primary without the history, as on a full disk | It repairs and verifies no slot, although another member could repair. |
| A locator that is corrupt on all members | Its pg's slots are not verified after a move until the object is deleted. The shards' headers could restore it. |
| Other content under the version of a current record, after a rebuild that lost data | That record stays replicated. |
