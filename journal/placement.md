# Placement: flat straw2 with a hash threshold

## Problem

Every node draws `-log(hash) / weight` for a pg, and the best R in distinct racks win. The target
is 500 ns at 600 nodes. The prototype took logarithms only of the best few hashes, which is wrong
with mixed weights: a heavy node can win with a mediocre hash. After balancing, all weights differ.

## Decision

`-ln(1 - x) >= x`, so a node whose `hash / weight` exceeds a limit also has a score above it. Each
node gets a 32-bit threshold proportional to its weight, such that 8 nodes pass on average. The
vector code only hashes and compares. The nodes that pass are scored by scalar integer code, and
those below the limit are an exact prefix of the ranking. If the prefix is too short, the thresholds
double. The filter can therefore change the time taken but not the result; a property test compares
it with scoring every node.

The logarithm interpolates a 257-entry table. Chords of a concave function lie below it, so the
approximation errs (by at most 0.1%) in the direction that keeps the bound true.

With fewer racks up than replicas, the search for another rack would score every node. The map
therefore counts its racks, up to 5, once per epoch.

## Measurements

`map_benchmark`, weights 1 to 4, on a shared AMD EPYC machine while other builds ran. One binary
varied between 403 and 718 ns from run to run, so the figures are indicative.

| Version, 600 nodes | Medians of three alternating runs on one core |
|---|---|
| Filter and score block by block, then `std::sort` | 554, 543, 545 ns |
| Filter all blocks first, and sort by counting predecessors (not timed separately) | 457, 458, 473 ns |

The loop over each block's candidates still mispredicted about once per block. Collecting the
non-empty masks first, and then scoring in one loop of known length, took 260, 232 and 233 ns against
285, 392 and 277 ns in alternating runs on a quiet machine, and 350 and 352 against 520 and 404 ns on
a busy one. The filter is unchanged, so the scalar and vector paths still agree.

Adding one node to 600 moves exactly the replicas that it receives (`moved_ratio` 1.0).
