# REC-24: a repair without room discarded an intact record

**Found by.** A model tester of the core. After one transient read error on each of three full nodes, an object was
irreparable although no disk had lost a byte.

**Cause.** Since REC-3, a repair without room replaced the record by a placeholder once it had read an intact copy.
That copy could be the local record itself.

**Fix.** The record stays until a copy replaces it. The store no longer accepts a placeholder for a version whose record it has.

**Rejected.** Requiring a copy from another node: two nodes could each rely on the other's.

**Cost.** A corrupt record keeps its space until it is repaired.

**Test.** `FullMember.KeepsARecordWithATransientErrorThatItCannotRepair`.
