# REC-50: without read leases, a read-only pg served no reads

**Found by.** The model's list of contradictions between the documents: P1 promised those reads, and `node.read_leases = false` refused them.

**Cause.** A read without a lease is confirmed by the other members. A read-only activation has fewer than R, and its successor may
have none of them, so it accepted only a lease.

**Fix.** Such a read waits for the reply to a heartbeat that was sent after the read arrived, and for that reply's epoch. The leader has then
confirmed, by a majority round, that no successor had begun. That needs only the order of two events on the node, so it holds if its clock stops.

**Failed attempt.** An exception in P1, which only weakened the promise.

**Cost.** With that setting, a read of a read-only pg waits for up to one heartbeat interval, and needs a monitor majority.

**Test.** `ReadsWithoutLeases.*`.
