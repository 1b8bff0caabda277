# CLIENT-2: aborts, hangs and late writes without threads or memory

Found by the model tester of the clients. At a thread limit, calls aborted or hung, and a put that
had raised `OSError` was sent with the next call. A large get without memory aborted.

## Cause

A thread was started after the call had been posted, in a destructor, or inside a coroutine, where
an exception terminates the process.

## Fix

A stream or asynchronous call starts the first background thread before it changes any state. Every
further thread is optional. A `ThreadPool` that has no thread runs its work on the caller's, which
also covers the daemons. A get checks the allocation of its buffer.

Any other failed allocation still aborted the process, or left the loop marked as running, so that
the next call hung. A connection without memory for a frame or buffer now closes, and its calls are
repeated. A writer without memory for its buffer fails with `Unavailable`, and a thread without memory for
its datagram buffers drops the datagram, so that the call continues on a connection. If a blocking call is the
loop's only user, it passes `std::bad_alloc` on, and the next call gets a new loop. The old one leaks,
with its descriptors.

## Still open

A failed allocation of a few bytes, or of the entries of a listing, terminates the process inside a coroutine, or on a loop that
other calls or streams share. A fix is possible, but none of these was built:

| Option | Obstacle |
|---|---|
| Continue after the exception | The loop's state is not exception-safe, nor are Abseil's hash tables. A half-recorded send could turn `OutcomeUnknown` into a wrong `Unavailable`. |
| Fail every call of the loop | The completions and streams are inside that state. Destructors, such as a stream's, also allocate. |
| A reserve behind `std::set_new_handler` | The handler belongs to the application, whose threads would use the reserve too. |

## Test

`test_client_resources.py`, with the expected failure `test_stream_survives_a_failed_small_allocation`
