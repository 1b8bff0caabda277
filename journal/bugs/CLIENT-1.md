# CLIENT-1: an interrupted Python stream accepted a repeated call

Found by the model tester of the clients. After a signal handler raised, 28 of 200 writers committed
a repeated packet, and 67 of 300 readers skipped data.

## Cause

The writer became usable again before `write()` returned. The reader guarded only one raw read,
while `io.BufferedReader` makes several for a call and loses the earlier ones.

## Fix

The outermost method guards the stream, and makes no call between its last change of state and its
return, because Python runs handlers only at calls and loops.

The same mistake elsewhere: the asynchronous reader joined its pieces after the guard, and its
iterator was a generator, which reports the end of the data after a cancellation. Streams inherited
through `fork()` served buffered calls. All three are fixed.

`gzip.open(client.open_writer(...))` stores nothing, because nothing calls `finish()`. That is the
documented rule, which keeps a truncated object from being committed. It was also silent, so the
garbage collection of a writer with uncommitted data now issues a `RuntimeWarning`.

## Test

`test_python_interruption.py`, and `test_an_unfinished_writer_commits_nothing`

The write test failed now and then on a busy machine: a signal arrived after its timer had been cancelled, and interrupted `finish()`, where the
script expected none. The handler now raises only while a round has armed it. With 16 scripts on four cores, 300 of 1,616 failed before, and 0 of 1,500 after.
