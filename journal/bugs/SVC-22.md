# SVC-22: a listing through holders failed on slow bulk connections

Found by simulator seed 3969 at a2fd0c4, whose final listing timed out after two of three members were lost.

**Cause.** A substitute scans the holders of the ranges that it lacks, on bulk connections. Their round trip took 600 ms, and each scan was
abandoned after the 500 ms of `peer_timeout`. So only the surviving member could list a pg, and its replies waited for the failing scans of other pgs.

**Fix.** The member still asks the next holder after `peer_timeout`, but accepts each reply for 2 s, or for as long as its data arrives.

**Cost.** A member that reaches no holder reports that after 2.5 s instead of 1 s. The client has asked another member by then.

**Test.** `ServiceDelay.SubstituteListsThroughHoldersWhoseRepliesOutlastThePeerTimeout`.
