# From 60 to 600 nodes on separate machines

The final figures are in [docs/many-machines.md](../docs/many-machines.md). All runs here are `video`.

## The return of a rack was worse than its failure

With 180 nodes on 18 machines at 120,000 ops/s, read p99 was 0.5 s in the second in which a rack was
killed and 1.1 to 1.7 s when it came back. At a sixth of the load the return still cost 1.1 s, so it
was not queueing. A node was up before it had a connection to any of its roughly 150 peers, and
clients preferred it at once. That the handshakes were the cost is an inference; the one profile that
we took was dominated by log replay.

Three changes followed, and were measured only together, along with reads during peering:

1. A restarted node connects to its peers, in both directions, before it registers.
2. Clients avoid a node for reads for 2 s after it comes up.
3. The hedge delay follows the p99 of reads. At a fixed 25 ms, 4 to 8% of operations were hedged on
   this network, which is about the whole budget.

With 600 nodes, the worst second of a return then had a read p99 of 135 ms in one run. The machines
differed too, so this is not a clean comparison.

## Wrong guess: larger machines

60 storage machines of 8 cores and 20 client machines gave a read p50 of 22 ms at 400,000 ops/s, with
the cores half idle. A refused TCP connection took 14 to 19 ms at p50 under the same load, so the
delay was the tunnelled network, and it grew with each machine's packet rate. 150 machines of 4 cores
and 80 client machines gave 3.6 ms.

## Bugs that only this size showed

- Peer reports marked nodes down 381 times in one deployment, many during a saturating preload, and
  each peering added load. See [overload.md](overload.md). After that fix, and on the smaller
  machines, the preload marked none down.
- 80 machines that polled `reckon status` deposed the monitor leader for minutes, because each request
  scanned every pg record. Scans are now shared and bounded.

## A whole rack, before and after

Write p99 at 400,000 ops/s on 600 nodes, in two deployments on different machines. The changes between
them are in [rack-failure.md](rack-failure.md) and [rack-peering.md](rack-peering.md).

| Fault | 1903927 | 6229b42 |
|---|---|---|
| Kill every 4 s, damping off | 582 ms | 246, 240, 219 ms |
| Pause | 795 ms, every 4 s with damping on | 307, 303, 287 ms, every 2 s with damping off |
| Epochs a minute with no fault | 0, 56, 32 | 0, 0, 0 |

One operation of the first deployment took 7.3 s. We never found the cause; the longest at that rate
in the second was 1.3 s.

## Two spoiled runs on 1,000 nodes

The first counted 2.2 million wrong replies, 23% of its reads. Our deployment script had
given 25 of the 80 preload commands a shard index out of range. They refused it, so 31% of the keys
were never written, and `reckon bench --skip-preload` counts a missing key as wrong. Check the exit
status of every preload.

## Wrong guess: connecting before registering

Change 1 above is gone again; 1e5d01e removed it. A returning rack made about 26,000 handshakes at
once, which kept all 26 cores of the one-machine cluster busy for 2 to 3 s, with a fifth of the samples
in OpenSSL. Peering began 1.2 to 2.9 s after the restart. Now that [idle pgs peer
later](rack-peering.md), connections open on demand, and peering begins after 0.1 to 0.6 s. Connecting
to substitutes ahead of need was not built, for the same reason.

## The stall of 7.3 s

In one run with damping off, one operation took 7.3 s. Its cause is not known. The `RackFlap` scenario
tests found no lost wake-up in 60 runs of each fault, with 20 outages of random length each. Their
longest stall was 1.21 s, before the [faster detection](rack-failure.md). A candidate is the client's
former [retry delay](client-retries.md), which could outlast the healthy part of a cycle.

In the next deployment the preload ended 18 s after the start time that we had given to the load. Each
machine started its load when its own shard was done, up to 2 s before the last shard. That load
counted 7 wrong replies, all of them reads in the first second of such a machine, which fits keys that
were not yet written. We could not confirm the keys: `reckon bench` logged them on standard output,
which the script discarded. It now logs on standard error. The following load, 10 million operations on
the same keys, had none.

The late load also overlapped that following one for 12 s, so the cluster got 800,000 ops/s. Over their
whole windows, read and write p99 were 426 and 541 ms, and 180 and 332 ms. Set the start time only
after the preload has ended.

## Next for throughput per core

The nodes' own CPU per operation doubles from 60 to 600 nodes, so even a free network would leave the
ratio near 50%. One connection per pair of hosts, instead of per pair of processes, would let more
messages share a packet where a host runs several nodes. It is not built.
