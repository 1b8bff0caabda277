# The Python binding

**Problem.** A 4 KiB get may cost at most 10 us more than in C++, and Ctrl-C, fork and exit must work.

## Design

- Waiting for an asynchronous call would be easy to interrupt, but it adds two thread switches: in C++,
  142 us against 80 us. Blocking calls therefore stay on the caller's thread and poll
  `ClientOptions::is_interrupted`. [client-threads.md](client-threads.md) says what an interruption does.
- The client's threads never take the GIL. Input is copied 1 MiB at a time, and asyncio completions
  pass through an eventfd. So nothing can call into a finalized interpreter.
- `~Client` waits for calls in flight, which would delay exit by their timeout. `Client::close()`
  expires every deadline first.
- A writer's `close()` does not commit. `io.TextIOWrapper` and `IOBase.__del__` call it after an
  exception too, which would commit a truncated object.
- scikit-build-core would have to be downloaded, so the build backend is in the tree.

## Measurements

`benchmarks/python_client/compare.py`, three runs, on a machine shared with builds; indicative only.

| Operation | C++ | Python |
|---|---|---|
| put, 4 KiB / 1 MiB / 64 MiB | 0.89 / 7.2 / 248 ms | 0.90 / 9.3 / 261 ms |
| Streamed read / write, 64 MiB | 81 / 244 ms | 73 / 253 ms |
| Asynchronous 4 KiB get, 1 / 256 at once | 0.14 / 1.7 ms | 0.26 / 3.7 ms |

The two worst gaps were in `get`. The extra copy was the expected cause, but both were page faults.

| Change | Before | After |
|---|---|---|
| `MADV_HUGEPAGE`, 64 MiB in Python | 211 to 258 ms | 99 to 131 ms |
| The same in C++ | 145 to 159 ms | 80, 104 and 394 ms |
| A higher glibc trim threshold, 1 MiB in Python on one core (C++: 1.48 ms) | 3.54 ms | 1.88 ms |

The 394 ms run was not investigated; synchronous memory compaction is a possible cause. Unpinned, the
4 KiB difference ranged from -17 to +66 us between runs. On one core it is 2.9 to 3.5 us.

## On one core, at commit 350095b

That commit predates the object cache and the faster large transfers.
With the client and three nodes on one core of a 32-core virtual machine, which removes wake-up
noise, cached and verified gets take (median and range of five alternating runs):

| Size | C++ | Python |
|---|---|---|
| 4 KiB | 32.2 us (31.9 to 32.4) | 35.1 us (34.6 to 35.4) |
| 1 MiB | 1.48 ms (1.20 to 1.94) | 1.88 ms (1.76 to 2.49) |
| 64 MiB | 159 ms (153 to 234) | 175 ms (145 to 189) |
