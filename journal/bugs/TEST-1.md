# TEST-1: `RebuildWithCorruptClaim` discarded its first read

**Found by** the review of release 0.3. Commit b016a05, titled as a format change, stopped checking the first read from the
member whose copy is corrupt.

**Cause.** In one of the two cases that read returned `corrupt`. A member with the whole history answered from its own
store unless the pg had a former holder, and left it to the client to try the other members.

**Fix.** After a local error a member always reads through the other holders.

**Cost.** Each local read copies its key and allocates a callback. The effect was not measured.

**Test.** `RebuildWithCorruptClaim.*` requires the acknowledged value from a client's first get and from the first direct read.
