# REC-5: a drain never ended while a rack was down

**Found by.** The model tester of replication.

**Cause.** A former holder is released once every member has the history, and a substitute never copied it.

**Fix.** A substitute copies the history while a running former member awaits its release. That also frees space
after `node reweight`, `map balance` and the addition of a server.

**Rejected.** Counting the absent node in the release needs no copy, but gives up a running copy for one on a disk
that may never return. It also changes the replicated state machine, so it would wait for `cluster finalize`.

**Cost.** During an outage, each pg that moves and also has a substitute is copied twice. The absent node is
released from those pgs, and copies what it missed when it returns.

**Regression.** The model tester of this fix filled substitutes with these copies, which the 90% check of a drain
does not count. A substitute now stops them at 80% of its capacity, and the drain then waits for the absent node.
That wait is necessary: placement gives the third copy no other node, and a drain keeps every copy (O4). It named no
cause, so `reckon status` and the waiting command now name the substitute and the remedies. The earlier expected failure
demanded the release with two copies left; its replacement requires the third copy, the warning, and the end of the
drain once a node with room takes over.

The warning first advised freeing space. A model tester of the core showed that deleting large objects frees none, because their
collection waits for the same substitute. It now advises draining the substitute.

The waiting command first recognized that warning by the start of its text. The status now has the substitutes as a field.

**Open.** Another node may have room for the copy. Only members copy, and every client computes the members from the map, which has no free space.
A fix is possible, but each of these was judged more dangerous than a wait that loses nothing and names its remedy:

| Fix | Objection |
|---|---|
| Placement skips a nearly full substitute | Clients of 0.3 would compute other members, and the upgrade must keep them working. |
| The leader lowers the substitute's weight, or drains it | That moves the node's own pgs too, during an outage. It can push the next node over 80%, and so on. |
| A node that is no member copies the history | Claims, purge floors and the release of holders all assume that a holder gains ranges only as a member. A mistake there deletes a last copy or restores deleted objects. |

The expected failure is `SubstituteCopy.ForADrainGoesToANodeWithRoom`.

**Test.** `SubstituteCopy.LetsADrainEnd`, `SubstituteCopy.ForADrainDoesNotFillTheSubstitute`.
