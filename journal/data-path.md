# Tuning the data path

Figures are from `benchmarks/data_path/compare.py` on an idle 32-vCPU Zen 3 guest, unless marked
busy. Each is one run, and runs there differ by about 10%, so smaller gains are not established.
CPU is that of all nodes, per operation.

## What the profiles showed

We expected thread handoffs to be the first bottleneck. They are at depth 1, where a wake-up costs
about 50 us. Under saturation the profile is flat instead. After the TLS change, a cached get is
21% socket calls, 16% `preadv2` from the page cache, 10% `epoll_wait`, 9% AES-GCM and checksum, 12%
libc and 27% our code. No function of ours exceeds 3.3%, and most of them only miss the CPU cache.
A put is 29% socket calls (mostly waking the receiver), 15% the kernel's write worker and 20% the
log and index.

## Kept

| Change | Without | With | Cost |
|---|---|---|---|
| TLS records outside OpenSSL | See `tls-record-layer.md` | | |
| jemalloc, put | 58,500/s, 117 us | 76,000/s, 90 us | 1 MiB in an idle node |
| jemalloc, cached get | 387,000/s, 15.5 us | 437,000/s, 13.7 us | |
| Polling before sleeping, depth-1 get, p50 and p99 | 82 and 230 us | 68 and 164 us | Client CPU rises from 40 to 69 us |
| Vector dispatch in xxHash, cached 4 KiB and 1 MiB get | 13.5 and 1,504 us | 12.7 and 1,435 us | |
| Static Abseil and compression libraries, `reckon --version`, busy | 13.9 ms | 11.2 ms | Their updates need a rebuild |
| No OpenSSL clean-up at exit, `reckon stat`, busy | 28.3 ms | 25.9 ms | |

The glibc put run came after other loads on its cluster, and the jemalloc run after fewer, so that
row overstates the gain. Three alternating runs give 23% for all changes together.

Unconditional polling would waste up to 100 us for each event on a moderately loaded node. The loop
therefore polls only while nearly every poll finds an event, and otherwise once in 64 waits.

Chunks share their object's key hash, so a stream looked like a hot key, and each chunk was read
from a random replica and cached up to three times. Each chunk now has a preferred replica. The
gain was not measured.

## Rejected

| Option | Result |
|---|---|
| mimalloc; tcmalloc | Put 72,100/s and 70,800/s, with no gain for gets. tcmalloc adds 4.4 MiB to an idle node. |
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | No gain for gets. Put 91,200/s, beside 77,300 to 88,800/s without. Not the default, because idle nodes must stay small. |
| Disk threads instead of io_uring | Put 75,300 and 88,800/s against 58,500 and 77,300/s, on emptier stores. Uncached get 104,000 and 92,000/s against 84,000 and 90,000/s, at 61-68 us against 44-54 us, once with a p99.9 of 397 ms. Six nodes have enough threads for one disk; a node with its own disk does not (`disk-io.md`). |
| Direct writes for 4 KiB objects | 66,400/s and 91 us against 58,500/s and 117 us, on an emptier store. At depth 1 it wrote 60 kB per put instead of 43 kB, and first reads go to the disk. |
| Sending replies as soon as 60 KiB are queued (busy) | 11.7-12.6 us against 12.3-13.6 us in four runs each: overlapping. |
| No page cache probe after a miss in the same iteration (busy) | No gain in two runs. |
| CUBIC instead of the machine's BBR (busy) | No gain. |
| Not registering OpenSSL's legacy algorithm names | No gain in start-up time. |

## Not built

- **A cache of verified objects in the node** would remove about a quarter of a batched get, which
  still misses the target. It duplicates the page cache and saves little on unbatched requests.
- **Pipelined log writes.** Saturated 4 KiB puts are limited by the event loops, and six nodes
  already keep one disk busy with large ones.
- **Reading index blocks without a thread handoff, and link-time optimization.** Not measured.

## Mistakes in the measurement

The first comparison gave Reckon 16 generator threads and Ceph 6 clients. More threads were slower
(407,000-431,000 against 491,000-509,000 gets/s, busy), because each reply had to wake one. Both
systems now have 6 clients.
