# Starting and stopping a storage node

Timings are single runs on a 32-core machine that was also compiling.

## Listen only after the first heartbeat

A node keeps the access keys in memory only, so a restored disk cannot revive a revoked key. If it
listened at once, a valid client would get AccessDenied, which is final, for as long as no monitor
answered. So the node fetches the keys with a heartbeat, then listens, then registers. Until then
clients get a refused connection and use another replica. Listening before registering keeps a
process with a port conflict from taking a boot id.

## Changing monitors

The lease lasts 400 ms and heartbeats are 100 ms apart. A timeout long enough for a busy monitor
would let the lease lapse when a monitor pauses. So there is no failover timeout: after any interval
without a lease the node sends its next heartbeat to the next monitor, and a late reply from the
previous one still counts. An unnecessary move then costs nothing. The unit test pauses one monitor
and crashes another, and the lease never lapses.

## Witness writes

The first plan persisted the commit stamp before applying each epoch. At 1,000 nodes and 7 epochs a
second that is 7,000 syncs a second, on the failover path, and a stalled disk would freeze the node's
map. The epoch jump after a cold start (monitor-cold-start.md) makes it unnecessary. Only replies
from the leader wait for the write; heartbeat stamps are written within 2 s. The file has two slots,
so an update is one write, not a rename with two syncs.

## Handover

After SIGTERM the node gives up its lease and has the monitors mark it down. It must then stay to
answer seals, or each new primary waits for the lease to expire. The options for deciding when to
exit were a fixed delay, which is too long or too short; counting seal requests, which misses a
second peering attempt; and reading its pg records until none names this process, which is exact.
The last one was chosen.

A rolling restart of 6 nodes with 256 pgs, under `video` at 5,000 ops/s, failed no request. The
longest stall was 29 ms, and each handover took 29 to 40 ms. After SIGKILL, a put took 0.4 s.

Three later runs also failed no request, but missed the 100 ms target with stalls of 119, 110 and
145 ms. Two things differed: about 70 other threads were runnable on the 32 cores, and peering had
gained a round trip and a sync (activation-witnesses.md). Their shares were not separated.

## The launcher finds processes by command line

A pid file can name a reused pid, and tests delete or restore directories while processes run. A
lock on the pid file solves only the first problem. The launcher reads `/proc` for the `--dir`
argument that it gave each daemon, and signals through a pidfd. It also waits on the pidfd, because a
process's command line disappears before its sockets and directory lock are released.

Starting 997 nodes with 32,768 pgs took 22.6 s, at a lower priority than a load average of 75 from
other work. Every node had registered after 7.2 s; the rest was peering. In that phase every node had
a heartbeat time out and the monitor leader changed, although no node was marked down. Heartbeats
share a connection with pg record requests, which is the first suspect.

## Start-up time and idle cost

`reckon --version` took 16.5 ms, against 2.9 ms for `/bin/true`, with 86% of the samples in the
kernel and the dynamic loader. `-no-pie` and `--gc-sections` changed nothing (16.4 to 16.5 ms).
Static Abseil gave 13.3 ms, but Debian's CMake package exports only shared libraries, so it was not
adopted. CLI11 is included by one file, behind `cli/command.h`, because a precompiled header would
not have shortened clang-tidy runs.

With 200 idle nodes, each had 4 threads, 0.24% of a core, and 24.3 MiB resident, of which 6.1 MiB
was its proportional share; the rest is code shared by all the processes. The metrics endpoint uses
Beast on one sleeping thread and prometheus-cpp's serializer, because that library's own server
cannot add a `/health` path. The serializer was later replaced; see `process-footprint.md`.

## A restart that hung under AddressSanitizer

About 1 in 80 restarts of a sanitized monitor hung after "stopped", with LeakSanitizer's tracer attached
and an io_uring worker that had not stopped. The wrong guess was that such workers cannot be traced.
Ending them before the leak check left 9 hangs in 7,700 restarts, now with only the main thread.

The launcher sent SIGTERM and then SIGCONT, for paused processes. If it was preempted between the two,
SIGCONT arrived during the leak check and discarded the tracer's pending SIGSTOP. With the order
reversed and no other change, 5,372 restarts had no hang.
