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
4. The same, but the successor is a background thread, which stays until no caller waits (chosen).

Several loops that share a map, ticket and budget were not built: they need locks throughout the sans-I/O
client, and still open connections for each loop.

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
every send. A program that needs more opens several clients, and so chooses its number of connections.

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

A variant spread blocking calls over four loops above 10,000 calls a second, sharing the map, the ticket and the
budget's credit. Each loop had its own window and floor, and the bound rose from 2 to 8 connections per node. On a
loaded machine, 32 threads got 14,200 to 23,800 gets a second against 13,300 to 17,000, which decides nothing. It
was not merged.
