# Injected I/O, coroutines and Clang

## Problem

Protocol code has to run unchanged in a seeded simulator. Peering alone is five steps, each a
fan-out with retries, and any of them can be abandoned by a map change.

## Options

1. Pure state machines that return an output struct. Every wait becomes a state and every reply
   needs a check that it belongs to the current attempt. Ceph's peering shows where that ends.
2. Callbacks over injected interfaces. Cheapest per operation, but a multi-step protocol is scattered
   over many functions, and each callback needs a lifetime check.
3. Coroutines over the same interfaces. An attempt is one function, and abandoning it is destroying
   its frame.

This was decided by reading cost, not by a measurement.

## Choice

Options 2 and 3 over three interfaces (`Scheduler`, `Transport`, `FileSystem`): callbacks for the
paths that every request takes, coroutines for the rest. `runtime/task.h` is our own because Asio's
`awaitable` needs an executor and cancels by exception at the next wait, while sealing needs the old
attempt to be gone when the call returns.

The build uses Clang. Debian 12's GCC 12 has known bugs with aggregate temporaries in `co_await`
expressions, and every message is an aggregate. We did not try to code around them. The fuzzers need
Clang in any case.
