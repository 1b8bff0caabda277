# CLIENT-12: `BufferError` from a failed put, and chunks left by `close()`

Found by the model tester of the clients. A failed put of an `mmap` raised `BufferError`. An aborted
writer's chunks stayed for 30 minutes if its client was closed at once.

## Cause

The frames of the traceback held views of the buffer. `close()` failed the deletion of the upload
marker like any other call.

## Fix

Each view is released at the end of a `with` block, and no slice is kept in a variable. `close()`
first waits for discarded streams, for at most 1 s.

## Test

`test_python_interruption.py::test_failed_put_releases_the_buffer` and
`test_close_lets_an_aborted_writer_free_its_chunks`
