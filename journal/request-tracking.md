# `reckon top` and the slow-request log

An operator could see that a node was busy or slow, but not for whom or why. Both answers had to stay
off the hot path.

## Load

| Option | Verdict |
|---|---|
| Prometheus labels by key and address | 600 nodes times 1,000 keys are 600,000 series, and addresses are unbounded. |
| Counters in heartbeats | The leader would pay for them ten times a second, whether or not anyone looks. |
| Cumulative counters that the CLI reads twice | A bounded table fills with clients that left long ago, and an eviction corrupts the difference. |
| **The request names a duration, and the node counts only meanwhile** | Chosen. Each sample has its own table, so there is nothing to evict or reset. |

The first 4,096 rows get counted. A client with 1% of a node's requests misses them with a probability below
0.99^4096, so no heavy-hitter sketch is needed. A reply has at most 128 clients, which bounds the CLI's input
from 600 nodes.

## Slow stage

Timestamps at each stage would have changed every callback between `ClientService` and the store, and added
clock reads. Instead each heartbeat looks at the 256 oldest requests, and charges the time since the last look
to what their pg waits for. The resolution is 100 ms, against a threshold of 500 ms. The waits for a map and in
the fair queue were already measured, and are exact.

The client's address is saved when the request arrives: the slowest requests are those whose client has timed
out and closed its connection. The key names are copied into reused buffers.

A gateway stops its clock while it waits for the client. Otherwise viewers on slow links would use up the log's
rate limit.

## Measurements

Both are from a machine that was also compiling, so they only show the order of magnitude.

- One node served 138,000 cached gets of 4 KiB a second. `perf` attributed 1.9 and 2.0% of its CPU time to the
  tracker, its string copies and its address lookup, and 2.5 and 3.0% during `reckon top`.
- With 600 local nodes under 2,000 operations a second, `reckon top` took 2.3 s for its 2 s interval and 25 MB,
  and reported 2,007 and 2,030 requests a second. A monitor's first `/targets` took 0.26 s, and later ones 0.01 s.

## Request ids and bulk deletions

A gateway wraps its user's router in one for each S3 request, which puts the request's id into every header. A reader of chunks adds the object's
name itself, so a copy names its source. The node prints a name only if its hash is that of the stored key.

Only S3 has a message for a bulk deletion; `reckon delete --prefix`, rclone and scripts send single deletes. A flag from the client would miss most of those,
so each node sums up what it executes. The threshold is 2 objects, because 10,000 deletions are fewer than 3 for each of 3,840 nodes.
