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
