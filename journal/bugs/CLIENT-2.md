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

Other allocations on the event loop have at most a few MiB. If one of them fails, the process still
terminates.

## Test

`test_client_resources.py`
