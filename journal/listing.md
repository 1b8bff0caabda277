# Listing

## Problem

Keys are hashed over up to 32,768 pgs, but a page must be ordered, include every acknowledged write,
and cost the same in a pool of any size.

## Decisions

**The client assigns pgs to members**, and sends one request to each node. The alternative, in which
each node lists the pgs that it is primary of, needs no placement in the client. But any epoch
change between two replies would then lose or repeat a pg, and a page could not go around a dead
primary. A node replies with the pgs that it covered, and the client asks other members for the rest.

**Each node returns its share, not the limit.** Its share of a page is close to a Poisson variable,
so the client asks for the mean plus three standard deviations plus two. For 1,000 keys that is
about 1,250 rows from 6 nodes and 4,200 from 600, instead of 6,000 and 600,000. A node that ends
before the last key of the page is asked again, for four times as many.

**A scan stops after 1,024 rows or 1 ms**, and returns where to continue. The row limit alone does
not bound seeks that miss the cache. The time limit alone would never apply in the simulator.

**During recovery the member merges raw rows**, tombstones included, from enough holders to cover
the history. Skipping to the next common prefix at each source is wrong there: the one key that
proves that a prefix exists may have a tombstone at another source. Prefixes are collapsed after
the merge. A holder is used only if neither store may have purged a tombstone that the other has
not seen. Skipping the merge fails `IsExactWhileNoMemberHasTheWholeHistory`.

## Measurement

`client_library_benchmark`, pages of 1,000 keys on six local nodes with a cached index, three runs.
The machine was busy with builds, so the figures are indicative.

| Objects in the pool | ms per page |
|---|---|
| 10,000 | 2.4, 4.0, 3.8 |
| 1,010,000 | 2.6, 2.6, 2.4 |

## Limits

- Every node has keys under a large common prefix, so a page of 1,000 such prefixes does fetch
  1,000 rows from each node.
- Tombstones are scanned until they are purged, so a page over a freshly deleted range costs time in
  proportion to that range.
- One unavailable pg fails the page.
