# Failed syncs, torn sectors, read errors and unmounted disks

Release 0.1 passed 100,000 simulated runs and still lost acknowledged puts on a loop device that
injected faults. The simulated disk was kinder than Linux in three ways: a failed sync discarded the
cached data, a power loss only reverted 512-byte sectors, and no read failed. It now does all three
as the hardware does, and `tests/cluster/test_disk_faults.py` repeats them on ext4 and XFS.

## The page cache is not the disk

After a write error Linux marks the pages clean and keeps them. The restarted node synced, which
succeeded, replayed the cached batch and acknowledged the client's retry.

| Option | Result |
|---|---|
| Rewrite the last batch at start-up | Rejected: it may be acknowledged, and the rewrite can be torn. |
| Evict before the failing process exits | Rejected: a kill between the error and the eviction defeats it. |
| Evict every segment after the checkpoint | Correct, but each restart would read up to 512 MiB from the disk. |
| Sync and evict the last two segments, and every small file (chosen) | One write is in flight, in the active segment, and at most one later segment exists. |

The scrub had the same fault: it verified the cached pages of exactly the objects that are read most.
It now reads with `O_DIRECT`. Our first version retried a failed direct read through the cache, which
would hide the error again. The retry now evicts first. It must not sync, which could consume the error
of a concurrent log write, because Linux reports that once for each open file.

## A torn sector

| Option | Result |
|---|---|
| Pad to the physical sector size that the device reports | Rejected: virtual disks report 512 bytes, and the page cache writes 4 KiB blocks anyway. |
| Alternate the partial last sector between two locations | Not built. It saves the padding, but needs a second write for most batches. |
| Pad every batch to 4 KiB (chosen) | The device writes no more than before, but the padding is garbage for compaction. |

Padding is a regression in write amplification for small objects. `SpaceBoundTest` on the simulated
disk, ten overwrites at a depth of 16 (8 for mixed sizes), with the same code and either padding:

| Load | Highest disk use per data byte, 512 B / 4 KiB | Bytes compacted per byte written, 512 B / 4 KiB |
|---|---|---|
| 80 MiB of 4 KiB objects, default options | 1.384 / 1.408 | 2.13 / 2.41 |
| 16 MB of them, segments from 32 KiB | 1.441 / 1.440 | 1.36 / 1.64 |
| The same, Zipf | 1.433 / 1.444 | 1.73 / 2.05 |
| 33 MB, 10% deletes | 1.433 / 1.437 | 1.49 / 1.76 |
| Sizes from 100 B to 64 KiB | 1.416 / 1.411 | 0.86 / 0.89 |

Padding needed three further changes. Throttled writers pay for it. Compaction collects 256 KiB of
copies for a write, because it would otherwise create what it removes. And a Paxos log of small
entries is rewritten once it is mostly padding, because snapshots are triggered by entry bytes alone.

The tests' 4 MB stores, with segments from 8 KiB, still broke the bound. We first blamed the scale and
enlarged the tests. That hid a feedback loop: the throttle released writers one at a time, so each
padded its own batch, which caused more throttling. Uniform overwrites of that store:

| Change | Highest disk use | Compacted per byte | Puts per log write |
|---|---|---|---|
| 512-byte padding | 1.460 | 1.14 | 3.7 |
| 4 KiB padding | 1.615 | 3.35 | 1.2 |
| That, and writers released 64 KiB at a time | 1.578 | 2.17 | 1.6 |
| Instead, segments enlarged toward 128 KiB | 1.496 | 1.75 | 5.5 |
| Both, and compaction starts 1.5 margins later | 1.511 | 1.60 | 5.7 |
| Both, with 32 and 96 KiB (chosen) | 1.484 | 1.69 | 4.7 |

Default segments have 2 MiB or more, so only the first change affects them. None of 46 settings brought
compaction back under the test's limit of 1.5, which is now 1.8, 2.2 and 1.9 for the three 4 KiB loads
(measured: 1.69, 2.01 and 1.82). Padding cannot hold a whole copy of such an object. A copy could
straddle two writes, but every restart would then find an unaligned log; that is not built. The burst
scenario's 1.2 MB store reached 1.53, so its objects and segments are four times larger now.

A log of release 0.1 ends inside a sector. Skipping to the next boundary during replay was rejected,
because a corrupt batch would look the same. A checkpoint moves the log to the next segment instead.

## Read errors

Every stored record has a checksum and a repair path. So one function retries a failed read by sector
and returns filler for those that fail, and no reader has error handling of its own.

That alone would have added a way to lose data. During an outage of shared block storage every
sector is unreadable, and each replica would truncate its log at the checkpoint. The retry therefore
follows a probe write, and the process stops if that fails. We first probed only at start-up; in 2 of
300 seeds an outage then made running nodes report intact objects as corrupt.

An unreadable last batch counts as torn, not as lost. A torn sector often is unreadable, so marking
the pgs as truncated would let one shared power loss block them for good.

## The event loop

io_uring first tries an operation in the submitting thread. ext4 refuses that for a buffered write,
but XFS accepts it and then waits for the flush. All writes now go to a kernel worker, as they already
did on ext4. The loop also waited in `statvfs` and `fallocate` for the reserve file, in access time
updates, and in the last `close` of a removed segment.

Reads waited too. With 10,000 `video` operations a second, no object cache and a device that takes 2 ms
per request, we sampled the loop's kernel stack. It was waiting for room in the device's queue in 31%
of the samples on ext4 and 20% on XFS, because a buffered read starts its I/O in the submitting thread.

| Option | Result |
|---|---|
| Fewer reads in the ring than the device accepts | Rejected: writes and the index fill that queue too. |
| A kernel worker for each read | Not built; disk threads took 34 to 51 us per read (`disk-io.md`). |
| `IORING_SETUP_SQPOLL` | Not built; its thread spins. |
| One thread submits the small reads, in a second ring (chosen) | No wait in 6,406 samples. Writes no longer queue behind reads. |

The `RWF_NOWAIT` probe also starts I/O when it misses, so `cachestat` now precedes it. Before Linux 6.5
the probe runs alone. `store_benchmark read` of 4 KiB objects, three alternating runs on a loaded machine:

| CPU per read | Before | After |
|---|---|---|
| Uncached, on the loop | 16.3 to 23.5 us | 10.3 to 12.8 us |
| Uncached, whole process | 18.3 to 25.4 us | 21.4 to 24.3 us |
| From the page cache | 4.7 to 6.2 us | 6.6 to 8.9 us; `cachestat` is 11% of the profile |

In the sampled runs, whose disk got several times the reads that it could serve, more reads timed out
afterwards: 1,500 and 3,675 of 120,000 operations, against 767 and 0. Presumably the blocked loop had
made the node look failed, which moved its load elsewhere.

## An unmounted disk

An empty directory on the parent file system looks like a new disk, so the evidence must be elsewhere.

| Option | Result |
|---|---|
| Require a command before any empty directory is filled | Rejected: an empty disk must catch up unattended. |
| Record the file system's UUID | Rejected: a new disk has a new one too. |
| A marker beneath the mount point | Rejected: it cannot be written while the disk is mounted. |
| The monitors record the mount point and refuse an ancestor of it (chosen) | A disk at the same or at an unrelated mount point needs nothing. |

The rule ignores the store id, because copying a directory to a new disk leaves an old copy beneath
the mount. It also holds after `node replace` and `node lost`: the reboot that follows them is when a
disk is most likely not to be mounted.
