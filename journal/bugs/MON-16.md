# MON-16: a witnessed cold start admitted a node of outdated monitors

**Found by** a model tester of the operator's tools, as a way around the fix of [MON-1](MON-1.md). A new node joined monitors on a backup, and
stored a pool whose id the real history had given to another. The monitors returned to their current directories, one of them late. The node
was admitted, and 29 of 100 reads returned the other pool's data.

**Cause.** A cold start with witnesses excused the loss of any lineage that branched off the last shared one, wherever it branched.

**Fix.** The first entry of each lineage records how far the log was known to be committed. A cold start excuses no lineage that left the shared
one before that point, unless that lineage had itself been entitled to lose commits. The node exits with its data unchanged.

**Limit.** If nodes witnessed the outdated monitors' own cold start, or the operator waived them, its lineage counts as a legitimate one.

**Test.** `PaxosCommitHistory.ColdStartAccountsForNoLineageThatDroppedACommit`.
