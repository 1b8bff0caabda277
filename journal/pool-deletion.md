# Deleting a pool, and using its name again

## The problems

Release 0.1 deleted a pool by removing it from the map.

| Fault | Cause |
|---|---|
| With a key's replicas cut off from the other daemons, a put after a re-creation was acknowledged and lost | An intact pg serves without a lease, and the name was free at once |
| `pool delete` destroyed an acknowledged put in 13 of 100 races | The command listed the pool, then deleted it |
| A client's first call after a re-creation reported PoolNotFound | It kept the id |
| 1,000 deleted buckets took down 6 of 6 nodes, with 10.7 GiB of memory | DeleteBucket only hid the pool |

Reading the code for the same kind of fault found three more. A gateway applied a cached public flag to
whichever pool had the name. Versions restarted at 1, so `if_version` from the old pool could match a
different object. PoolNotFound came from any node's map after 250 ms.

The options below were compared by reasoning; only the chosen ones were built.

## Fencing

| Option | Result |
|---|---|
| Wait one lease | Wrong: isolated members confirm each other's reads and commit writes |
| Require a lease for every operation | Gives up serving without monitors (P5) |
| Send a seal request for each pg | Correct, with a message for each replica |
| Give the pgs no replica set, and read the applied epochs from heartbeats (chosen) | A node seals by the rule that it already has. No new message. |

One sealed member is enough, because a write and a read without a lease each need all members. A member
whose node has registered another store does not count as sealed: its old process may run elsewhere.
`node lost` had to ignore fencing pools when it looks for last copies, or each would wait for the other.

The fencing phase is confirmed against a cold start before the pool leaves the map, since nodes then
delete its data. The freeze needs no confirmation of its own: it precedes the fencing phase in the log,
so no cold start keeps the second without the first.

## The check for objects

| Option | Result |
|---|---|
| The command freezes, lists and deletes | A command that dies leaves the pool frozen |
| The freeze seals every activation, and a listing follows peering | Correct, but peers every pg |
| The leader asks each primary, which answers once it is frozen and has no mutation in progress (chosen) | One request for each node |

An ordinary listing of a frozen pool is not enough, because a primary lists without waiting for its
pending entries. A read-only activation cannot answer either: an absent member may hold an entry that a
later activation commits.

The same check first runs without a freeze. Otherwise repeated DeleteBucket calls on a full bucket would
stall its writers. A frozen check that makes no progress fails the deletion, so one blocked pg cannot
stop the writes of the others for good.

## A map known to be current

Asking the monitors on each miss would let a mistyped name in 20,000 clients load them. A lease already
proves that its epoch was current when the heartbeat was sent. So a node's reply to a map poll states
the age of that proof, and the client polls until the proof is younger than its call. A gateway
likewise waits for its next directory poll.

## Versions

Starting a new pool's sequence numbers above 0 would need claims, request rows and recovery to treat
that prefix as held. Adding a floor in the client's router touches none of them. A step of 2^32 for each
deletion keeps versions exact in JSON for two million deletions.

## Results

The churn of 1,000 buckets, run once on 5 cores of a loaded machine: health `ok` and 256 pgs at every
sample, 215 MiB in six nodes after 50 buckets and 265 MiB after 1,000. A node was then killed and
restarted under load, with 0 errors in 11,947 operations.

A directed scenario detects each mutation. Seeds 1 to 300 of the random simulation were also run on six:

| Mutation | Failed seeds |
|---|---|
| Versions recur | 20, at which the run stops |
| Only the check before the freeze decides | 8 |
| The name is released without a seal | 4 |
| A frozen primary accepts writes | 2 |
| A node without a lease reports a current map | 0 |
| A listing keeps the deleted pool's id | 0 |
