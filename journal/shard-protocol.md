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

One task of the writable activation's primary runs these jobs, one at a time, and ends with the activation.
Every request to a holder names the store, the slot, the table's version and the `ShardId`.

**Encoding**

1. Select a record that is old and large enough, not disputed (`SKIPPING_DISPUTED`), and not about to expire.
2. All R members confirm its version (`VOTE_BEFORE_ENCODING`). The request carries the table, which each member keeps.
3. `encode_content()`, and write each shard to its slot's current holder. The holder calls `verify_shard()`, keeps one row
   for each version (`ROW_PER_VERSION`), syncs even if it has the row (`SYNC_OF_DUPLICATE`), and replies with the stored
   content hash, which must match (`HASH_IN_ACKNOWLEDGEMENT`).
4. `can_commit_locator()` must hold (`EVERY_ACKNOWLEDGEMENT`). To go on without a slot, first record it as incomplete.
5. Submit the locator to this activation only (`LOCATOR_IN_OWN_ACTIVATION`), on the condition (`CONDITION`) that the
   row's `sequence` is unchanged (`SEQUENCE_IN_CONDITION`). `PgHost::mutate_object` and `apply_confirmed_mutations` do
   neither: they wait for the next activation, and compare versions. `Condition` needs a new kind.

**Collection** of a shard that a holder lists, or whose locator was replaced a grace period ago

1. All R members (`PEER_IN_VOTE`), each with the history (`HISTORY_IN_VOTE`) and a watermark at or above the shard's version
   (`WATERMARK_IN_VOTE`), confirm that the key is absent, has a later version, or has a locator with another content hash.
   The shards of a current version are never garbage, even without a locator (`KEEPING_CURRENT_VERSION`).
2. Erase the shard by its `ShardId`. A write that arrives later is garbage for the next pass.

**Repair** needs no vote, so any member that has the locator may do it. Fetch the shard from a former holder, or any k, through
`ShardDecoder` (`HASH_IN_REPAIR`), and write it as in encoding. Repair the pgs with the fewest spare slots first.

**Verification and release**

1. No locator is queued or pending, even after a timeout (`NO_PENDING_LOCATOR`).
2. At one watermark, all R members (`PEER_IN_VERIFICATION`) have the whole history (`HISTORY_IN_VERIFICATION`) and equal
   locator digests. The request carries the table (`TABLE_BEFORE_RELEASE`).
3. The current holder syncs, and returns its digest without the shards that the primary names as garbage. It must
   equal the members' (`DIGEST_MATCH`). Naming a live shard can only cause a mismatch.
4. A corrupt row or a placeholder passes only if no former holder that is not lost can have that shard, and it cannot be reconstructed.
5. A `SlotUpdate` marks the slot verified.

## Holders and readers

A store deletes a shard set if `can_drop_shard_set()` holds for a table that the current leader has just sent it, and no request for
the set has named a later one (`DROP_FENCE`). The test and the deletion are one step. It also deletes the sets of a pool that the map
shows as deleted, but never because a pool is absent. It serves shards without a lease.

The member that receives a get reads the locator, and fetches through `ShardReadPlanner` and `ShardDecoder` (`HASH_IN_READ`).
If the planner ends with `Missing`, it reads the key (`READING_KEY_AGAIN`) and the leader's table (`READING_TABLE_AGAIN`) again, and
reports `corrupt` only if both are unchanged. Without the monitors it reports `unavailable`.

## Outside the model

The simulator must check these, and the model's invariants after every step.

| Subject | Rule |
|---|---|
| `monitor recover` | Reported sets become holders of incomplete slots. A store that missed the rebuild cannot join. A pg with reported shards never starts empty, and none of them is collected. |
| Split | A vote refuses a key outside the pg's hash range. |
| Relabelled hosts and racks | They can break the limits of an existing table. Status must say so until the slots have moved. |
| Disputes | `restore_key` needs k shards. |
| `node extract` | It decodes from shards, or fails. |
| Liveness | A coded read needs k reachable holders, also through relays and on nodes that are down but running. |

## Remaining work

The formats, codec, read planner, slot targets and transitions, redundancy function and the store's shard sets exist. The three packages share
no file. The first adds `protocol/slot_messages.h` and the second `protocol/shard_messages.h`, before anything else.

| Package | Work | Files, under `src/` |
|---|---|---|
| Holders and reads | Write, read, list, digest and erase requests; the drop and its fence; each member's table; the coded reader, with length limits applied first and the wait reported; a cache of decoded records; `node extract`; copy pages sized by stored bytes; `detect_restriction` | `pg/shards/{shard_service,shard_set_dropper,slot_table_cache,coded_reader}.*`, `protocol/{shard_messages.h,object_settings.*}`, the rest of `node/`, `pg/host/`, `pg/holders/copy_page.*`, `erasure/`, `store/` |
| Shard task | The four jobs, their votes and the condition on `sequence`; pacing; disputes; the simulator's checks, scenarios and mutations | `pg/shards/{shard_task,record_encoder,shard_collector,slot_repairer,slot_verifier}.*`, `pg/{peering,write,collection,scrub}/`, `pg/holders/version_confirmation.*`, `protocol/{client,confirmation}_messages.*`, and `tests/simulation/` |
