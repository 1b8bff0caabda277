# Threads of the client library

## Problem

`reckon::Client` is thread-safe, but the client core is single-threaded. The usual answer, an I/O
thread behind a queue, costs two thread wake-ups per blocking call.

Releases 0.1 and 0.2 avoided that by giving each concurrent blocking call its own event loop, up to 32. Each
loop was a whole client. 32 threads made 32 key exchanges, opened 500 sockets to 12 nodes, and had 32 maps,
windows and retry budgets, so no limit that protects the cluster held for the process.

## Options

1. A loop for each concurrent call, as in 0.2.
2. One loop, always on a background thread. `max_direct_call_count = 0` selects it.
3. One loop, which a blocked caller runs while no other thread does. Others post their calls and wait. When
   its own call ends, it wakes a waiting caller as its successor (commit "Make one Client one client on any
   number of threads").
4. The same, but the successor is a background thread, which stays until no caller waits (chosen first).

5. [Several loops](#several-loops-under-one-map) of option 4, which share a map, ticket and budget (chosen later).

`client_library_benchmark`, verified gets from 12 local nodes, three alternating runs of 0.7 s. The 32-core
virtual machine had a load of 27 to 50 from other work, so only the ratios mean much. CPU is the whole
process's. System calls come from `perf stat`; with few threads most are the loop's polling before it sleeps.

| Threads, size | Option | 1,000 gets/s | CPU per get, us | System calls per get |
|---|---|---|---|---|
| 1, 4 KiB | 1 | 17, 18, 17 | 49, 39, 49 | 34, 27, 32 |
| | 2 | 10, 10, 9 | 87, 82, 89 | 46, 44, 48 |
| | 4 | 31, 16, 19 | 29, 47, 44 | 22, 28, 32 |
| 2, 4 KiB | 1 | 45, 29, 24 | 33, 63, 63 | 19, 48, 46 |
| | 2 | 13, 10, 10 | 80, 106, 95 | 37, 45, 41 |
| | 4 | 18, 14, 15 | 57, 79, 64 | 19, 37, 22 |
| 32, 4 KiB | 1 | 123, 128, 78 | 33, 33, 30 | 6.5, 8.1, 4.2 |
| | 2 | 40, 24, 17 | 48, 41, 34 | 5.2, 4.8, 4.4 |
| | 4 | 25, 28, 20 | 51, 48, 33 | 5.1, 5.3, 4.5 |
| 1, 1 MiB | 1 | 0.7, 0.7, 0.6 | 510, 488, 615 | 103, 80, 121 |
| | 4 | 0.6, 0.6, 0.6 | 546, 487, 571 | 81, 82, 88 |
| 32, 1 MiB | 1 | 5.5, 5.6, 5.9 | 543, 502, 560 | 33, 37, 35 |
| | 4 | 1.4, 1.2, 1.6 | 742, 942, 803 | 26, 29, 21 |
| 256 asynchronous, 4 KiB, one key | 1 | 125, 120, 146 | 5, 5, 5 | 0.3, 0.2, 0.1 |
| | 4 | 123, 119, 105 | 5, 5, 6 | 0.1, 0.1, 0.2 |

**One thread and asynchronous calls cost what they did. 32 blocking threads on one `Client` reach a
quarter to a fifth of their former rate,** at up to 1.6 times the CPU per get, because one core now makes
every send.

| Step, 32 threads and 4 KiB, each in its own series | Before, 1,000/s | After |
|---|---|---|
| The first caller that the loop wakes also wakes the others, and callers post outside the lock. Wake-ups had been about a third of the loop thread's samples, as much as `sendto`. | 24, 24, 20 | 35, 25, 25 |
| Option 4 in place of 3, whose loop stood still at each change of thread. With 2 and 8 threads they are equal. | 43, 43, 37 | 45, 51, 48 |

## Completions and interruptions

With one loop, a completion that ran on it could deadlock a program that worked with 0.2: it waits for a
mutex that a blocked caller holds, whose reply only the loop can read. So a background thread leaves the loop
before it runs completions, and a waiting caller takes over. `is_interrupted` also runs outside the loop,
since a Python signal handler may call the client.

The core cannot cancel one operation. An interruption destroys the loop if nothing else uses it, as 0.2 did;
otherwise the request continues until its timeout or `close()`, as it did beyond 32 threads.

An idle loop does not notice a closed connection, so its next call may need a retry. While a stream is open, a
background thread runs the loop, because chunks must move while the caller reads or writes its file.

## The gateway

Each of its threads remains one client, on the loop that serves its HTTP connections
([s3-gateway-threads.md](s3-gateway-threads.md)). The count is a setting, at most 8 by default, and does not
grow with the load.

## Several loops under one map

Each loop takes the newest map and TLS ticket when a call starts, and the budget's credit is one atomic value, so the
sans-I/O client needs no locks. The window and the budget's floor belong to each loop, because P9 needs the floor
for each set of connections. Only finished calls justify further loops, so an outage returns new calls to the first.

A first variant switched from one loop to four above 10,000 calls a second. On a loaded machine it got 14,200 to
23,800 gets a second against 13,300 to 17,000, which decided nothing. An idle machine showed that four are too
few. These are 32 threads on 12 nodes and 32 vCPUs, in three runs of 0.7 s:

| Most loops | 4 KiB, 1,000 gets/s | CPU per get, us | 1 MiB, 1,000 gets/s |
|---|---|---|---|
| 1 | 47, 48, 43 | 46, 46, 49 | 4.2, 3.9, 4.0 |
| 4 | 84, 81, 79 | 66, 70, 71 | 5.4, 4.9, 5.0 |
| 8 | 151, 143, 141 | 67, 71, 71 | 6.4, 6.2, 6.0 |
| 16 | 225, 217, 221 | 59, 61, 60 | 6.5, 6.3, 6.6 |
| 32 (chosen) | 258, 258, 189 | 58, 60, 66 | 6.7, 6.5, 6.2 |

A shared loop costs two wake-ups for each call, so no small count comes near a loop for each caller. The count
therefore follows the throughput, with one more for each 10,000 calls a second: a client has many connections
only while it keeps them busy. In the runs above it was recomputed every 50 ms, so each run started with too few
loops; the interval is now 20 ms.

Python is limited by the GIL. Its 32 threads got 18,900 to 19,300 gets of 4 KiB a second (0.2: 15,800 to 16,900),
and 2,070 to 2,250 of 1 MiB (2,330 to 2,510), with `benchmarks.python_client.threads`.
