# Threads of the client library

## Problem

`reckon::Client` is thread-safe, but the client core is single-threaded. The usual answer, an I/O
thread behind a queue, costs two thread wake-ups per blocking call and limits a process to one core.

## Options

Both are in the code; `max_direct_call_count = 0` selects the first.

1. Every call goes to a background thread.
2. A blocking call takes an idle event loop, with its own connections, from a stack and runs it on
   the caller's thread (chosen).

`client_library_benchmark`, verified 4 KiB gets a second on six local nodes, three alternating runs.
The machine was oversubscribed (load 38 on 32 cores), so only the ratios mean much.

| Calling threads | Background thread | Caller's thread |
|---|---|---|
| 1 | 15,000, 10,400, 5,000 | 15,600, 16,200, 9,400 |
| 8 | 23,000, 25,300, 21,300 | 38,700, 42,800, 56,300 |

## Costs

Each loop is a participant with its own map and connections, so n simultaneous callers open up to n
connections to a node and fetch n maps. The count is capped at 32. An idle loop does not notice a
closed connection, so its next call may need a retry.

Streams stay on the background threads, because their chunks must move while the caller reads or
writes its file.
