# Readers of replaced objects

## Problem

The chunks of a replaced object were collected after 10 s. A download of a title that was replaced or deleted then ended early, behind a status of 200.
[Releasing the buffers of stalled downloads](slow-downloads.md) exposed objects of a few MiB to that too.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| A longer grace period | Holds every replaced object, for a time that no download is bound by. |
| A member that has recently served a chunk refuses its vote | Needs no message. But a reader at 8 KiB/s may read no chunk within the grace period, and a longer memory delays the collection of everything that was read. |
| A stored marker for each reader | Survives a failover, but turns each long read into replicated writes, which a read-only key or a full disk refuses. |
| A lease in the primary's memory (chosen) | A read of under 5 s sends nothing. A new primary learns the leases within the grace period that it waits anyway. |

The first version consulted leases only in the collector. A test of a returning primary failed, because another member collects too, so the primary's vote
now refuses as well.

A lease only postpones a deletion whose reasons the members still confirm, so it needs no model. The space is bounded, not the time: a reader at 8 KiB/s needs
a week for 5 GiB. The bound is 2% of each primary's capacity, which is about 6% of the cluster with three replicas.

## Limits

- An object of up to 1 MiB is one record, and has no chunks to keep. The gateway keeps it in memory until its download ends.
- Leases are not divided among keys, so one reader can use up a primary's share.

`ReaderLease.*` and `test_s3_downloads.py` test it.

## A loop without a delay

Retained chunks were queued again for one grace period. With `chunk_grace_period` at 0, the collector then checked the lease in an endless loop, and
the node hung. One of 10,000 random seeds found it. The delay is now at least 100 ms (`ReaderLeaseWithoutGracePeriod.*`).
