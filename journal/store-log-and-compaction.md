# Log replay and compaction

## Stale records

After replay truncates the log, a later replay must never reach a record beyond that point. Instead
of epochs in records, the store truncates the file, removes the later segments and syncs before it
accepts a change. Segments were not recycled ([they now are](segment-reuse.md)), and one write is in flight at a time. Batches are
atomic and end on sector boundaries, so no sector with acknowledged data ever gets new contents.

A missing segment followed by existing ones is refused, not truncated. Otherwise a lost index
directory would make replay stop at the first compacted segment and delete the rest of the store.

## Holes found

- The first version synced only the last segment at start-up. After a kill, the last batch can be in
  the page cache only and can have ended the preceding segment. A later power loss then cut off
  everything acknowledged since the restart. The model test failed on 8 of 60 seeds.
- The scrubber read only objects. Damage to the identity file or the index went unnoticed until a
  restart, so it could accumulate on any number of nodes; the cluster simulator found this. A scrub
  now covers both.
- Dropping an unreadable pending entry is not enough, because later records commit it. See
  [log-corruption.md](log-corruption.md).

A damaged index could in principle be rebuilt from the segments, but compaction discards commit
records and tombstones, so the result could resurrect deleted objects. The node refuses to start.

## Compaction

With garbage limited to a quarter of the live bytes, peak disk use passed 1.5 times the data in the
unit test: headers, the index, preallocation and segments that await a checkpoint add the rest. The
limit is a fifth. Uniform overwrites, the worst case, then write 11.9 kB per 4 KiB append and use
1.46 times the data (`store_benchmark overwrite`, 30,000 objects, depth 64, one run).

The first pacing made one step per log write. At depth 4,096 it fell behind, and disk use reached
5.96 times the data. Now each appended byte earns credit to scan six without waiting: 2.06 times in
the same run, where an eighth of the data is in flight, at 21,000 appends/s instead of 25,600. At
depth 64 the p99 is unchanged (16.6 and 16.3 ms, on a busy machine).

[space-bound.md](space-bound.md) replaced both the limit and this pacing.
