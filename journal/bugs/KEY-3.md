# KEY-3: an anonymous get read a re-created private bucket

Found by the model tester of the open leads, with a gateway pause of 0.6 s.

## Cause

After waiting for a map, the router repeated the request with the pool's plain name instead of the pinned one.

## Fix

It keeps the caller's name, for reads and mutations.

## Test

`PinnedNames.StayPinnedWhileTheClientFetchesItsFirstMap`
