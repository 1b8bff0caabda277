# CLIENT-9: a put from a destructor used freed memory

Found by the model tester of the clients. A put from the destructor of a global or thread-local
object crashed.

## Cause

Three buffers of the network code were `thread_local`, and so were destroyed before the
application's objects.

## Fix

They are POSIX thread-specific data, whose destructors run after those of `thread_local` variables,
and never for the thread that calls `exit()`. The client's other static objects have trivial
destructors.

## Test

`test_client_resources.py::test_put_while_the_process_or_thread_exits`
