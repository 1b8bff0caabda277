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

## Second pass: cache misses

These figures are from a 32-vCPU Zen 5 guest whose speed drifts: the unchanged program served
between 386,000 and 635,000 gets/s within an hour. Only the runs within a row, which alternated and
lasted 1 or 2 s, are comparable. The flat profile had one cause, memory latency (`object-cache.md`).

| Change, added to those above it | Without | With |
|---|---|---|
| Object cache, cached get | 386,000 and 445,000/s | 689,000 and 716,000/s |
| Sending as soon as 60 KiB are queued, cached get | 689,000 and 716,000/s | 881,000 and 1,019,000/s |
| Reading from the next member when the preferred one has a long queue, cached get | 881,000 and 1,019,000/s, p99 2.9 and 4.2 ms | 1,054,000 and 1,093,000/s, p99 1.9 and 2.0 ms |
| Sending a connection's replies right after its requests, 3,000 connections | 162,000 and 164,000/s | 183,000 and 193,000/s |
| Polling for 250 us instead of 100, 3,000 connections | 183,000 and 193,000/s | 235,000 and 259,000/s |
| The same, depth-1 get p50 and p99 | 160 and 356 us | 98 and 260 us |
| Uncached writes in a bulk load | See `disk-io.md` | |
| Prefetching keys in the merge of a checkpoint, share of the profile | 11.6% | 2.3% |
| All together, cached get | 620,000 and 635,000/s, 9.4 and 9.7 us | 1,361,000 and 1,469,000/s, 4.1 and 4.4 us |
| All together, 3,000 connections, one run; bare TCP 393,000/s | 237,000/s, 24.5 us | 329,000/s, 18.0 us |
| All together, put | 63,900 and 66,600/s, 120 and 127 us | 82,100 and 88,500/s, 73 and 78 us |

The first pass rejected the early send on a busy machine, while `preadv2` still dominated. Without
it, the busiest node queued megabytes of replies in one iteration and read them back from memory.
A p50 of 0.3 ms beside a p99 of 11 ms showed that nearly all requests waited at that one node.

Longer polling has a price. With 3,000 connections it helps mostly because the generator stays
awake, at 58 us per get instead of 35, and the bare TCP program does not poll. A saturated put takes
57-62 us with no polling, 62-64 us with 100 us and 65-69 us with 250 us.

A cached get is now 37% socket calls, 16% checksum (waiting for the object's memory) and 8%
AES-GCM. The nodes are the limit: 6, 9 and 12 generator threads reach 1,440,000, 1,365,000 and
1,234,000 gets/s.

| Rejected | Result |
|---|---|
| ThinLTO | 902,000-1,157,000 gets/s against 923,000-1,081,000/s, three runs each. |
| Huge pages for the heap, again | Put 81-83 us against 71-78 us, with twice the p99. |
| Polling for 1 ms or 3 ms | Depth-1 get p50 34 us and put p50 0.74 ms (against 1.1 ms), but one client then keeps most of six cores busy. |

## Not built

- **io_uring for sockets.** With 3,000 connections `send` is half of a node's time, but nearly all of
  that is TCP and waking the receiver. System call entry and descriptor lookup are under 3%.
- **Threads for the socket work of small requests.** They would raise the CPU time per request, and
  a server can run more nodes instead.
- **Reading index blocks without a thread handoff, and RocksDB without assertions.** Not measured.
  In these loads the row cache answers every get, and RocksDB's largest function on the loop is 0.8%
  of a put. Both matter only once the index outgrows its caches.

## Mistakes in the measurement

The first comparison gave Reckon 16 generator threads and Ceph 6 clients. More threads were slower
(407,000-431,000 against 491,000-509,000 gets/s, busy), because each reply had to wake one. Both
systems now have 6 clients.

`fio` had 768 random reads in flight on a device whose queue holds 256. It reached 47,000 to
56,000/s, against 107,000 to 123,000/s with 192, so the limit was understated on that guest.
