# REC-30: two wrong indexes could delete referenced chunks beside a full member

**Found by.** A review of the second fix of REC-3. With the same row missing on both other members, and the former holder
down, a full member confirmed the collection of a live object. Before that fix, three indexes had to be wrong.

**Cause.** The member replaced its own vote by that of two holders, which can be the other two voters.

**Fix.** It needs R holders for each range that it lacks, so R stores decide, as before. Fewer suffice only for evidence
that no wrong index can produce, because one can hide a version but not invent it: the marker's tombstone and a version of the key
from after it, or the member's own history up to a point at which the upload was closed and unreferenced. Neither fact can
change again.

**Cost.** One case waits again; see "Open" in REC-3.

**Also reviewed.** A substitute votes only from its own index, on keys whose relevant writes it claims, so it is an independent
voter. A replaced part needs all R votes on the part, its commit record and the absence of a manifest, and clients of 0.2
and later complete only at an unchanged marker.

**Test.** `FullMemberWithoutTheObject.*`, `FullMemberAfterPurge.*`.
