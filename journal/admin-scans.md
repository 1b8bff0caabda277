# Admin requests share their scans of the pg records

## Problem

With 600 nodes and 32,768 pgs, one `reckon status` took 0.15 s. When 80 machines ran it in a loop,
every call timed out for minutes and the monitor leader was deposed repeatedly.

Each request scanned all pg records. A scan yields after 512 records, which was assumed to protect
heartbeats, but one loop iteration runs a slice of every scan. A caller repeats its request after
1 s while the abandoned scan continues, so the number of scans grew until the leadership ended.

## Options

| Option | Outcome |
|---|---|
| Answer from the summary that metrics use | Rejected. It is up to 10 s old, and operators wait for `ok` before they stop the next rack. |
| Join the running scan | Rejected. It may have passed a pg before the caller's last command took effect. |
| Cancel a scan when its caller leaves | Insufficient. 80 waiting callers still need 80 scans. |
| One scan at a time per request type; equal requests share the next one | Chosen (`ScanQueue`) |

It applies to `status`, `node list`, `node ok-to-stop`, and `node remove`, `lost` and `replace`. Eight
scans per type may wait, with 1,000 requests each; further requests fail at once as overloaded. The wait
for lagging nodes counts from the oldest request's arrival, so a queued request does not pay it twice.

In `scan_queue_test.cc`, a burst of 80 requests of each of the four types caused 320 scans before the
change and 8 after it. On one machine with 12 nodes and 33,024 pgs, 80 loops then made 5,079 calls in
about 10 s with no failure or election: median 143 ms, maximum 226 ms, and 69 ms for one call alone. The
600-node run was not repeated.
