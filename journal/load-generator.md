# A load generator that checks every reply

## Problem

Over a million replies a second must be verified, for 10 million objects, including ranges, stats
and objects that another process wrote.

## Decisions

- **Content is a function of (key, value id), and the id travels in the object's tag.** A header in
  the content would not cover ranges, stats or empty objects. A table of digests would not cover
  other processes. The tag costs the cluster 16 bytes per object.
- **Staleness uses one atomic word per key**, the highest version that any thread has seen, read
  when an operation starts. It needs no clock and raises no false alarm under concurrency.
- **Deletes remove the oldest created objects.** Drawing `video`'s 2% deletes and 2% overwrites from
  the Zipf distribution of the reads would leave each hot key absent half of the time. Up to half
  of the reads would then transfer nothing, and the result would be overstated.
- **A failure enters the histogram as at least 10 s.** At its true latency, a quick refusal would
  improve the percentiles.
- **Each second has its own histograms**, so a fault window can be chosen after the run, and
  processes merge without averaging percentiles.

The alternatives were rejected on these arguments, without being built.
