# Verdicts on the faults that were suspected in release 0.3

The review of release 0.3 listed these without a reproduction.

## Decided in their own entries

| Suspicion | Verdict |
|---|---|
| A second waiter on a `Future` | [FUTURE-WAITER](FUTURE-WAITER.md) |
| Tasks that run after their cancellation; refused disputes; no reconciliation on a full store; no fence for disputed objects | [suspected-pg-faults](suspected-pg-faults.md) |
| A misplaced index block | [STORE-20](STORE-20.md) |
| A refused membership change executes later | [refused-membership-change](refused-membership-change.md) |
| Queued requests keep their old rights | [KEY-8](KEY-8.md) |
| A silent gateway of 0.2 is forgotten | [KEY-1](KEY-1.md) |
| A mount over a running node; EDQUOT; the thread limit; idle connections block `/health` | [STORE-11](STORE-11.md), [STORE-12](STORE-12.md), [STORE-13](STORE-13.md), [SVC-11](SVC-11.md) |
| The backup applies an uploader's `mode` and `uid` | [OPS-5](OPS-5.md) |
| Streams after `fork()`; `gzip.open()` on a writer | [CLIENT-1](CLIENT-1.md) |
| A half-done completion of 0.1; undecided stages of 0.1 | [CLIENT-13](CLIENT-13.md), [OPS-20](OPS-20.md) |
| Cancelled streaming uploads; no fence for absent keys below feature level 3 | [S3-2](S3-2.md), [S3-25](S3-25.md), [S3-23](S3-23.md) |

## The others

The runs are on real processes of release 0.4, on a machine with 32 cores and a load average of 90 to 120.

| Suspicion | Evidence | Verdict |
|---|---|---|
| One of 1,140 abandoned S3 puts replaced a later write, beside daemons of 0.2 | By the code. A gateway of 0.2 has no fence, and below feature level 3 an absent key had none. The history was not kept. | Either cause explains it, and neither is proven. The second is fixed (S3-23); only an upgrade removes the first. |
| A write-only key can list uploads | ListMultipartUploads now needs both rights (`test_listing_uploads_needs_the_right_to_read`), and a native listing the right to read. ListParts needs the upload's random id. | Real, and fixed |
| A sole holder's range is copied on its own digests | By the code. The digests expose a wrong index, but not a replica that had already diverged under 0.1. While it is the only holder up, nothing distinguishes it from a correct one. | Real, and kept as a limit: [irreversible-actions.md](../irreversible-actions.md) rejects both ways of waiting for an absent holder. |
| Seven wrong replies of 0.1 on 1,000 nodes | With one of two preload shards missing, `reckon bench --skip-preload` counts 104 of 200 reads as wrong, and 0 of 202 once it is written. All seven fell into such an interval. | A late preload explains them. The keys were not logged, so no proof is possible. |
| 65,536 pgs peer repeatedly on a busy core | Six nodes on one core, each paused for 30% of 20 s: every pg was available within the 60 s that followed, 71 of 169,867 operations failed, and no answer was wrong. One run. | Not reproduced |
| 85% of the writes time out in a flap of 1,000 nodes with CPU steal | That size was not rerun. Its cause, slow syncs, was: with 670 ms on nine nodes, 2,000 of 2,000 puts succeeded ([SVC-3](SVC-3.md)). | Cause fixed; unconfirmed at that size |
| 19,000 reconnects at once fail 8,879 calls | `reconnect --rate 19000` on six cores, twice: no call failed, 99% were back after 31.5 and 22.7 s, and the longest reads took 9.8 and 7.0 s. Only 12,178 and 15,154 clients had a connection at the reset. | Not reproduced, but the longest read was close to its timeout. That rate alone saturates the node. |
