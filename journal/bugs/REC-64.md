# REC-64: a corrupt shard waits for the periodic check if its notice is lost

**Found by.** `combined_campaign.py`, with seed 61 at 3e520fd4.

**Symptom.** A node with a corrupt log reported corrupt objects for the 120 s that the campaign waits for health. Its one replicated record was repaired at once, so the rest were shards.
Meanwhile the pool split, and slow marks changed the primaries. No object was unreadable, and health was `degraded`.

**Cause.** A holder sends `ShardDamageNotice` only when a set's count of corrupt shards rises, and nothing acknowledges it. If the primary does not get it, or has no task for the pg yet,
the shard waits for the comparison that runs every 10 minutes. The scenario confirms that defect. That it caused the campaign's timeout is inferred: corrupt shards of deleted objects, which
can also remain for 10 minutes, would look the same.

**State.** Open. The holder could repeat the notice with a backoff while the count stays above 0. It must not repeat it at a fixed rate, because an irreparable shard stays corrupt.

**Tests.** `SlotRepair.CorruptShardIsWrittenAgainSoonAfterItsNoticeIsLost`, an expected failure. It also checks that the periodic comparison repairs the shard.
