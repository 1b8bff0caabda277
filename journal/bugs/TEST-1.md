# TEST-1: `RebuildWithCorruptClaim` discarded its first read

**Found by** the review of release 0.3. Commit b016a05, titled as a format change, stopped checking the first read from the
member whose copy is corrupt.

**Cause.** In one of the two cases that read returns `corrupt`. A member with the whole history answers from its own
store, and leaves it to the client to try the other members. The test's direct request never does.

**Fix.** The test now asserts that a client's first get returns the acknowledged value, in both cases.

**Open.** The direct first read is checked again in `CorruptMemberAnswersItsFirstRead`, as an expected failure in that
case. The product was not changed. The member has the value 3 s later.
