# Telling a corrupt log from a torn one

Replay ended at the first invalid header and truncated the log there. One flipped bit after the
checkpoint therefore removed up to 512 MiB of acknowledged writes, and the store then answered seals
as if its log were whole. With such a bit on all R members, peering agreed on the short log and reads
returned `not_found`. Corrupt data in a pending entry did the same. The simulator could not find it,
because it damages at most R-1 disks.

## Options

1. **Refuse to start** once a later record proves that the damaged one was durable. Safe, but one bit
   costs an operator's visit and a 10 TB rebuild.
2. **Truncate, and mark every pg as truncated.** Peers repair one such store. But three unrelated bits
   on three nodes block every pg that they share for good, and with R = 1 one bit does.
3. **Skip the record and replay the rest.** Rejected on paper. The lost record may be a discard, a
   drop, a purge floor or a copy that a later claim covers, and its pg is unknown. Each needs its own
   argument, and a lost request row breaks at-most-once.
4. **Write the headers twice.** Replay is then exact, and a corrupt header is just a corrupt object.

We chose 4, with 2 for when both copies are destroyed. The second copy, the batch's summary, is
written only after the log is durable up to that batch, so it is also the proof of durability, however
many writes are in flight. It comes at the end of the later batch. At the start, it would share a page
with the end of the batch that it protects.

A saturated log writes 4,313 bytes per 4 KiB append with summaries (`store_benchmark load`, three runs).
Their CPU cost was not measured alone.

## Details that mattered

- The last batch before an idle period has no successor, and could stay unprotected for days. A timer
  writes its summary after 1 s without writes. A busy log never makes that write.
- Checksums were seeded with the store id, which every client reads in the map. That was harmless
  while replay never searched. Now an object's data could pose as a summary, so the seed is a secret.
- Crafted data could also announce a large header at every offset and make the search quadratic. A
  4-byte tag of the position rejects an offset before anything is read or hashed.
- The checkpoint that records the damage must precede the truncation, which removes the evidence.
- A checkpoint holds the headers of pending and staged entries, whose summaries it has passed.
