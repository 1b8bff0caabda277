# CLIENT-10: `close()` waited for calls that began after it

Found by the model tester of the clients. It did not return while many threads repeated their failed
calls.

## Cause

It waited for a count of callers that included the later ones. A completion that repeats its
asynchronous call had the same effect.

## Fix

A closed client refuses a call before it counts it. The completion of a refused asynchronous call
still runs on a background thread, so a repetition cannot recurse, and only the destructor waits for
it.

## Test

`ClientThreads.CloseDoesNotWaitForLaterCalls`
