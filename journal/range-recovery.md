# Holes in range copying and purging

Both were found by tracing interleavings while writing `src/pg`.

## Ranges must be copied strictly newest first

The starting design copies "newest first, from all holders in parallel", and lets a substitute copy just the
range that has one live holder. [Rule S9](../docs/guarantees.md#safety-rules) covers a replacing
version that is pending at the receiver. It
can also lie in another range that the receiver lacks:

1. A has k@25, which replaced k@5. D holds (30, 40].
2. D copies (0, 10] from A. k is not in it, and D claims (0, 10].
3. D now claims the write k@5 and has neither it nor a later version.

So a store claims a range only when it holds everything above it. One pg copies one page at a time,
from a random holder; parallelism comes from many pgs. A substitute that must copy an old range
copies the newer gaps first.

This order also removes the delayed copy reply of S10. The floor cannot pass a gap that a member has
not reported, and a seal cancels the copy in flight. (That missed one case:
[lost-purge-floor.md](lost-purge-floor.md).)

## The purge floor can empty a member that has just staged

1. New members stage under floor 0. One is an old holder with (0, 10].
2. A delayed holder update from the old activation raises the floor to 20.
3. The swap succeeds. The member installs its stage, sees floor 20, and starts the pg empty.

It is now a continuous member without state. If that happens to every new member, the tail is lost
and no seal reply ever has state. The swap therefore also compares the purge floor. A sealed
activation sends only finitely many updates, so this cannot starve peering.

## A pending entry can predate a purged tombstone

The simulator found this one, in 1 of 105,000 seeds. A store below the purge floor starts the pg
empty, but the code skipped that for a store with watermark 0, as having nothing to drop. A disk
restored to a moment when the pg's first entry, k@1, was pending has watermark 0. It adopted floor 2,
committed k@1 during peering, and copied a range from which the deletion k@2 had been purged. The
condition is now "has any entry".

## A corrupt last copy stopped the recovery of everything older

A holder ended its page above a corrupt object, and copying is strictly newest first. With no intact
copy up, all older data of the pg therefore kept a single copy.

| Option | Outcome |
|---|---|
| Skip the object and claim the range | Wrong: the key reads as absent, or as an older version. |
| Skip it and leave its sequence number unclaimed | Every read of an older or absent key needs a holder of that number, so losing the corrupt holder still makes them unavailable. |
| Store a placeholder once every recorded holder has answered "corrupt" | Never applies in the usual case, in which the other holders are dead. |
| Store a placeholder and report the range | Loses data: a holder that is down with an intact copy is released, and deletes it on return. |
| Store a placeholder, claim it locally, and omit it from reports | Chosen |

A placeholder is an index row with the version and no location. Conditions and listings see the right
version, reads fail with `corrupt`, and the existing repair replaces it when an intact copy returns.
The receiver first asks the other holders for the object: otherwise three new members could all copy
from the one corrupt holder, and a client would get `corrupt` while an intact copy was up. The cost is
that the pg purges no tombstones and releases no holder until the key is repaired, overwritten or
deleted. A read through holders used to report a corrupt last copy as `unavailable`; it now says
`corrupt`.

The first version said so whenever all copies that were up were corrupt. One simulator seed in about
1,500 then gave a client a final `corrupt` while two intact holders were down for a second. A member with
a placeholder therefore reads through holders, and answers `unavailable` until every holder is up or
lost.

One seed in 100,000 (39287 at d335adf) gave a false `corrupt` in another way. A returning member had an
intact copy, but lacked a later range, and the only holder of that range had a placeholder of the same
version. Its error did not say which version was corrupt, so the member could not rule out a newer one.
A holder now replies with its claims and the version even if the object is corrupt, and the read fails
only if the highest version has no intact copy.

## The bound on a holder's ranges was soft

Above 16 ranges a member closes its gaps first, which bounds nothing if activations end before a page
is copied. Refusing to stage such a member would bound the record, but would block writes on recovery.
So the record now keeps a holder's lowest range and its 31 highest.

That makes the listed ranges a lower bound, which the old release rule ("every member holds its
listed ranges") cannot use. The rule is now that every member holds the whole history up to the end
of the holder's last activation. A former substitute is therefore kept longer while another member
still has a gap. `reckon status` may count too few copies of the omitted ranges, never too many. A
store's own claims are not truncated: they grow by 16 bytes per activation until it closes a gap.
