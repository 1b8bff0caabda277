# Expiry

## Problem

A live stream leaves a segment every few seconds that nobody needs after a minute. Deleting by age is
irreversible, and depends on two things that the fault model lets be wrong: wall clocks and one store's index.
All choices below were made by reasoning; only the last section has measurements.

## Which clock

| Option | Result |
|---|---|
| The wall clock | One bad time source moves every machine's. |
| The cluster time alone | It jumps to the highest value heard. After a cold start it resumes from the stores that are present, so an absent one can later step it forward by hours. |
| Each store's own running time | It never steps, but a store that copies an object starts from zero, so a drain would double a lifetime of 30 days. |
| A clock that the monitors commit | It never steps, but needs a periodic commit and a second time in every heartbeat. |
| Wall clock and cluster time, less the observed steps, on every member | Chosen |

Both clocks alone were not enough: a power loss is a likely cause of both a wrong wall clock and a cold start. So each
process subtracts the steps that it has seen. The returning node sees none, and may become the primary, which is why
the members vote on the age too. What remains is a wrong wall clock, a step, and a restart of every member in
one lifetime. Only the committed clock would close that.

An idle store logged the cluster time only with its next write, so a cluster that is restarted daily would
never have aged its objects. A primary with expiring objects now writes it at each check.

Every object gets its write time in cluster time, about 7 bytes, because a lifecycle rule may be added later.

## Who confirms

Chunk collection needs all R members with the whole history. That would stop expiry for the 10 minutes until a
failed node is out, since a substitute copies nothing. Expiry needs less: a member that claims the history from the version
on can confirm it, and a substitute can still refuse if it has a later version. Two confirmations and no refusal
suffice. With R = 2 the substitute copies at once, because the range has a single live holder.

## Finding the due objects

| Option | Result |
|---|---|
| Scan the pool | A live window beside 100 million permanent objects would read them all every few seconds. |
| A heap of keys in memory | Unbounded for long lifetimes, and a new primary needs that scan. |
| An index table by expiry time | A third row for each put, and a new table for verification and merges |
| Digests of the expiring versions, by ranges of 512 sequence numbers | Chosen. The type existed, so the index needs one more line. |

A changed digest also tells a new primary that recovery has copied older objects into a range.

## Lifecycle rules

| Option | Result |
|---|---|
| A gateway lists and deletes | Nothing expires without a gateway, and no member votes. |
| A gateway gives each put a lifetime | A removed rule would still delete, and a new one would miss existing objects. |
| The enabled rules are in the map | Chosen. A lease names an epoch, so it already proves that the rules are current. Every client gets them, hence the limit of 32 KiB. |

The lease is checked when the deletion gets its sequence number, since the vote before it can take seconds. The
first version used the read lease, so a review found that `node.read_leases = false` disabled every rule. The leader's
wait for old leases first restarted with each retry, so with a lease of 3 s no change was ever acknowledged.

`monitor recover` cannot know that a rule was not removed, so it disables all. Objects of 0.2 have no cluster
time, and their wall time alone must not delete them, so they age from the pool's first rules.

## Measurements

Six local nodes in three racks, on a machine that was also compiling; one run each. About 1,000 puts a second
with a lifetime of 60 s, for 200 s. Node 0 was killed at 100 s and restarted at 150 s. A listing every 2 s
found no object missing before its expiry, and these highest ages:

| Who scans | Before the kill | Node down | After its return |
|---|---|---|---|
| The primary | 78 s | 128 s, and growing | 139 s |
| Also the first member with the whole history | 81 s | 81 s | 80 s |

The wrong guess was that a substitute ranks last, as it does in the scenarios, where each node has its own rack. The
second node of the failed one's rack can outrank the other members, and then is a primary without the older rows.
