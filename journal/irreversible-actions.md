# No single index decides an irreversible action

## Problem

Replication protects against one faulty store only if that store cannot decide for the others. In release
0.2 it could:

- After one failed read, a primary's index returned outdated manifests. Its collector deleted the current
  chunks on every replica, and up to 6 of 12 large objects were lost.
- Tombstones were purged every 10 minutes, and replicas compared every 7 days. A scrub then took 24,583
  deleted objects from a replica that had missed their deletion, and gave them to the others.

## Every irreversible action

| Action | What a wrong index did | Now |
|---|---|---|
| Chunk collection | Deleted current chunks, or the parts of an open upload | All R members confirm that the marker is absent and which manifest references the upload |
| Expiry of an upload or receipt | Aborted a renewed upload; the condition used the same index | All R members confirm the marker's version |
| Tombstone purge | Destroyed the evidence of a missed deletion | Limited by the compared floor |
| Repair of differing replicas | Restored deleted objects | A one-sided key below the purge floor is voted on or disputed |
| Copying | Passed a wrong row on, if the digests agreed with it | A second holder lists the versions of each page |
| Release of a former holder, and its drop of the pg | Could remove the last right copy after such a copy | Follows only checked copies |
| Deletion of an empty pool | Deleted objects that the primary did not list | Every member lists the frozen pool |
| Repair of a corrupt record | Nothing: it takes only the same version, with its checksums | Unchanged |
| Drop of a store below the purge floor, truncation in peering | Nothing: they use claims and logs, not rows | Unchanged |
| Compaction, index rebuild, quarantine | They change only that store | The other replicas are untouched |
| A client's conditional write, completion or abort | Trusts the primary's index, as a read does | Unchanged; the index verifies what it ingests |

## Confirmation

| Option | Verdict |
|---|---|
| Members refuse the append of a wrong deletion | Too late: peering can commit the entry from the primary's log. |
| One `LookupRequest` per key and member | Four calls per upload, and it sends whole manifests. |
| Members compare the object's version with the primary's | A key that is overwritten often would never be collected. |
| Members evaluate "absent" or "the manifest of this upload, at this version" | Chosen. The reply is a set of indexes. |

One request carries the checks of up to 256 uploads, in any pgs, and each member evaluates them
concurrently. In `OneRequestConfirms*`, 40 uploads take at most three requests. The message stores nothing
and 0.2 answers it with an error, so it needs no feature level: collection waits while a member runs 0.2,
not until finalization. An upload from before a substitute joined also waits, because a store without the
marker's row cannot tell an open upload from a closed one.

## The compared floor

A primary compares digests once in each `purge_interval` if the pg has changed, and reports a watermark at
which all members were equal. A new activation lowers it to the purge floor.

The first version limited only the monitors, and the reproduction still failed, with 27,454 deleted objects
listed. Before finalization a cold start must derive the floor as 0.2 does, or two monitors would get
different states from one log, and the upgrade itself was such a cold start. So a store that has the
history now adopts no floor above the compared one. That also covers a leader of 0.2 and the floor of
`monitor recover`, whose records start uncompared. The cost is that 0.3 purges nothing before finalization.

## One-sided keys

Below the purge floor, a key that only some stores have was either lost or deleted.

| Option | Verdict |
|---|---|
| Keep it (release 0.2) | Restores deleted objects. |
| The majority decides | Deletes the last copy after damage to R-1 disks, and under 0.1 two replicas could copy one wrong one. |
| Placeholders on the stores that lack it | The repair of corrupt objects fills them from the store that has it, and a placeholder there would destroy the data. |
| Write it again through the log, marked as disputed | Chosen. All replicas agree, so purges and releases continue, and the data and version remain. |

One case needs no operator: the floor was compared, and all other members, at least two, have the version.
The reverse, one member that has it, is disputed even then, because P1 covers its loss on R-1 disks. Chunks
are always copied: no read reaches one without a manifest, and collection removes the others.

A dispute is a new field, so it waits for feature level 3. Until then the replicas stay different.

## Copying

Range digests already show a holder's own wrong rows. They show nothing if they agree with those rows, as
after the migration of a replica that had diverged under 0.1.

Comparing the members before a release was rejected: three new members that copied one source are equal.
Instead a second holder returns the sequence numbers of the page, which costs one round trip and an index
scan, and no object read. If the sets differ, both pages are merged. That is usually a concurrent overwrite;
200 random runs did it 302 times. The effect on the rebuild rate was not measured. With no second holder
up, only the source's digests check the page. Waiting for an absent holder would leave one copy for longer,
which is the likelier loss. Keeping absent holders recorded until they have been compared was rejected too:
with two replicas, every dead node would stop all purges until an operator declared it lost.

A first version stored the old version of a key that it had just had disputed, before that entry committed
locally. The claim checker found it (`WrongPurgedSource.*`, seed 6). The page is now fetched again.

## Tests

`FaultyIndexStore` wraps every simulated store. The scripted cases make scans and digests agree with the
wrong row. The random campaign makes only lookups wrong, for keys that no client reads meanwhile, since a
read trusts one index and an unchecked copy is legitimate while the other holders are down.

## A source that reads an older version than it scanned

One of 10,000 random seeds made a deleted key disputed, with two replicas. A source with a resurrected row scanned the key's tombstone, and read the deleted
version. Receivers refuse such a page because it lacks the tombstone, which the source's digests list. This page passed, probably because the source
purged the tombstone between its scan and that verification. The source now refuses the page itself (`WrongSource.SendsNoVersionOlderThanTheScannedRow`).
