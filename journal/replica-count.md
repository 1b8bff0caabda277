# Changing a pool's replica count

## Problem

The count was fixed at creation. Peering and recovery already move a pg to any replica set, and release a former holder only
once the members have the history. Three things were missing: a pace, a test for completion, and agreement on the count itself.

## Decisions

**The pool keeps its count until every pg has the next one.** `PoolInfo::replica_change` has the target, the next count and a bit for each
sixteenth of the key hashes, like a [domain conversion](domain-conversion.md), and one class on the leader advances both. A step waits for the pgs
that already have the count that it assigns, and for no others. The same rule therefore reverses an increase whose pgs are read-only, and lowers the count
of a pool that has too few hosts. A split needs no exclusion: a child may have another count than its parent, and peers anyway.

**The swap names the count that the members staged for.** With two hosts up, a stage under a count of 3 is read-only and stores no tail. If the count
falls to 2 before its swap arrives, the replica set is the same, and the record would call it writable. Spin finds the lost write without this rule. The plan put the
count into `Activation`, and so into every record. Only the request needs it, because a member whose count has changed has sealed the attempt.

**A step waits until its target is confirmed.** A surplus store deletes its copy on a record that only it may have witnessed. A cold start that then
lost the command would leave a pool with fewer copies than it shows.

**Completion counts the stores that are down, but not the lost ones.** Otherwise one flapping rack would stop a large pool's change for good. A store that was down
before the end is no different from one that fails after it.

**The witness rule uses the lowest count of a changing pool.** Either choice is safe, since `former_reporter_count` already covered a requirement that falls.

## What the model found

The first version of `specs/replica_count.pml` let a released store rejoin before it had deleted its copy. Its activation then releases the
other holder at once, and that one deletes. If a cold start loses this activation, the record lists the empty store and not the full one, and the pg has one
copy fewer until it has recovered. This needs no change of the count, but an old monitor disk, the absence of the store that witnessed the release, and two moves
of one pg within 10 s. No write is lost, so the model now assumes that the deletion comes first.

## A gain for conversions

`AssignmentTracker` placed every pg of the pool again at each step of a conversion. It now keeps the last members of the pgs whose domain and count are the same, so a step places a sixteenth of
the other nodes' pgs.
