# A load generator that checks every reply

## Problem

Over a million replies a second must be verified, for 10 million objects, including ranges, stats
and objects that another process wrote.

## Decisions

- **Content is a function of (key, value id), and the id travels in the object's tag.** A header in
  the content would not cover ranges, stats or empty objects. A table of digests would not cover
  other processes. The tag costs the cluster 16 bytes per object.
- **Staleness uses one atomic word per key**, the highest version that any thread has seen, read
  when an operation starts. It needs no clock and raises no false alarm under concurrency.
- **Deletes remove the oldest created objects.** Drawing `video`'s 2% deletes and 2% overwrites from
  the Zipf distribution of the reads would leave each hot key absent half of the time. Up to half
  of the reads would then transfer nothing, and the result would be overstated.
- **A failure enters the histogram as at least 10 s.** At its true latency, a quick refusal would
  improve the percentiles.
- **Each second has its own histograms**, so a fault window can be chosen after the run, and
  processes merge without averaging percentiles.

The alternatives were rejected on these arguments, without being built.

## The first open loop collapsed under its own backlog

It sent every operation that was due before reading any reply. Above one thread's capacity each
loop iteration was longer than the last, replies stayed unread, and the clients hedged and timed
out. That would have looked like an overloaded cluster.

Correct replies per second from one thread, with 6 local nodes on a machine that other jobs kept
fully loaded, so indicative:

| Sends in one loop iteration | 400,000 gets/s offered | 60,000 `video` ops/s offered, 1,000 connection pools |
|---|---|---|
| Everything due | 154 | 93 |
| At most 128 | 39,000 | 1,600 |
| One per reply; 256 if no reply arrived or few are in flight | 31,000 to 128,000 (5 runs) | 14,800 |
| The same with one per two replies (chosen) | 114,000 to 118,000 (3 runs) | 18,800 |

A fixed limit failed because the event loop bounds how much it reads per iteration. One send per
reply kept whatever backlog a short stall of a node had created. A slow cluster leaves the thread
with iterations without replies, so it still receives the full rate; and a delayed send keeps its
scheduled time.

In a closed loop on that machine, a verified 4 KiB get cost 6.7 to 10.6 us of generator CPU. In a
profile, `src/bench` had 10% of it, TLS 26% and the kernel 25%.

## Short-lived clients with too little CPU

`--clients 500 --connection-pools 500 --client-lifetime 3s --rate 800 --threads 1` collapsed in an
[audit](promise-audit.md). It does so whenever its thread gets less than the 15 to 20% of a core that it needs. Below, it shares
one core with busy loops, and a monitor and 3 of 12 nodes are silent for 8 of 30 s. Each cell is one run on a loaded machine:
successes of about 24,000 operations, and requests to monitors.

| Change | 4 busy loops | 10 busy loops |
|---|---|---|
| None | 2,714; 28,535 | 1,074; 30,565 |
| The loop reads for 2 ms per connection pool | All; 5,313 | 14,238; 11,780 |
| Also no further poll while a handshake waits for the CPU | All; 5,044 | 19,106; 6,092 |

The first row ended near 0 successes a second. In the others, no operation that was sent failed.

The guess was that hedged first polls cause it. They were the symptom. All 500 clients shared one event loop, which read for
2 ms and then ran every timer, so replies stayed unread while each timer opened another connection. Separate processes
would each have read first. The simulator shows the smaller fault of those: after 5 s with a quarter of their CPU,
`ShortLivedClientsRecover*` needed 20 s to recover with the hedged polls, and 10 s without.
