# CLIENT-7: a small writer of a deleted pool committed into its successor

Found by the model tester of the clients. It affected writers that had sent no chunk.

## Cause

The writer resolved the pool's name at its first request.

## Fix

`open_writer` never blocks, so the writer fetches the map in the background and pins the pool. The
cached map alone would not do: an idle client's new writer would pin a deleted pool. A writer whose
first request comes before that reply uses the pool that has the name then. The cost is at most one
map request for each writer.

A model tester found that this worked only for a client's first stream: later, nothing woke the idle
background thread. Posting to the loop now does.

Any node's reply first sufficed, and a model tester showed that an isolated node then made a new writer pin
the deleted pool. The writer now waits for a map that the monitors confirmed at most 500 ms before it was opened. Waiting for a later
confirmation failed the first test: it took longer than deleting and creating the pool.

## Test

`PoolDeletion.NewWriterUsesTheNewPoolDespiteAnIsolatedNode`,
`test_unusual_arguments.py::test_small_writer_of_a_deleted_pool_does_not_commit_to_its_successor`
