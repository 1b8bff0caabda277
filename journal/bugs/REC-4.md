# REC-4: one undecided write made every listing fail

**Found by.** The model testers of replication and of the store, on three nodes after one died during a put, and on
full disks.

**Cause.** The read barrier of a listing was closed if any key of the pg was undecided.

**Fix.** A node ends its batch before the first undecided key that could change it, and refuses only a request that
starts at that key, which the error names. A key inside a common prefix that is listed anyway is ignored. Clients
are unchanged.

**Elsewhere.** The key of a failed condition counted as undecided, although that entry changes nothing. A listing of
uploads now fails only for an undecided marker, whose object name is unknown.

**Cost.** None. A page that would contain the key still fails, because the write may have been acknowledged.

**Test.** `UndecidedKey.*`.
