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
its datagram buffers drops the datagram, so that the call continues on a connection.

Every other failure **abandons the loop**. Its state is not exception-safe, nor are Abseil's hash tables, so it never runs again
and leaks. The next call gets a new loop.

| Where the allocation fails | What happens |
|---|---|
| On the loop, also in a coroutine | `std::bad_alloc` reaches the `CallDispatcher`. That keeps each call in an intrusive list outside the loop, and fails all of them without an allocation: blocking calls throw, and asynchronous writes get `OutcomeUnknown`. |
| In a stream of an abandoned loop | Its calls fail, and its destructor leaks it. |
| In a helper thread, or in a destructor that starts a timer or closes a connection | The loop stops with an error, which has the same effect. |
| In other destructors, and in Python's completions | Their memory is reserved beforehand. |
| In GnuTLS, where an assertion checked the status | `std::bad_alloc` |

Sweeps over every allocation found four more sites: a thread's cache of path MTUs, which outlives the loop; the transport's
destructor; `gnutls_priority_init()`, which reports the failure as an invalid request; and any copy of a `tl::expected`, whose
helpers are `noexcept`. The relocations of an unoptimized build listed the client's copies, which are now moves or `copy_result()`.

**Cost.** Each abandoned loop leaks its buffers, descriptors and idle helper threads. If a writer had just been opened on it, each later `fork()` can wait for 1 s.

**Rejected.** Continuing after the exception: a half-recorded send could turn `OutcomeUnknown` into a wrong `Unavailable`. A reserve behind
`std::set_new_handler`: the handler belongs to the application.

## Still open

With `malloc()` itself failing, about 4 of the 450 to 1,050 allocations of a new client still end the process, all in other libraries:

- GMP aborts if it has no memory for GnuTLS's key exchange, which a client needs only until it has a ticket. Its only hook,
  `mp_set_memory_functions()`, is global and belongs to the application.
- With a host name in the configuration, one failure crashed the first name lookup inside the C library. After another, the run did not end within 40 s; its cause was not examined.

The sweeps cover the paths of the five workloads, also while nodes are killed and paused. Nothing proves that no other path allocates in a destructor.

## Test

`test_client_resources.py`. `allocation_failure_client` fails each allocation in turn, and checks every reported outcome against the stored objects. It replaced
the former expected failure's program, which passes too, but takes a call that joins the failing loop for an unusable client.
The expected failure is `test_key_exchange_survives_a_failed_allocation`.
