# REC-9: the read of a corrupt object did not name the down node

**Found by.** The model tester of replication, in 9 of 12 reads.

**Cause.** A member with the whole history returned its own `corrupt`, which replaced the substitute's explanation
in the client. If every member did so, the error was final although a former member had a copy.

**Fix.** While a pg has a holder that is not a member, a failed local read is repeated through the holders. It
returns their copy, or names the node that is down. Older clients get the fix too.

**Cost.** Reads of such a pg copy their key once more.

**Test.** `Corruption.ReadNamesTheDownNodeThatMayHaveAnIntactCopy`.
