# An acknowledged admin change survives a cold start

## The hole

1. Monitor C is down. A and B commit a key revocation, and A acknowledges it.
2. Power fails before any storage node has persisted the commit's stamp, which takes up to 1 s.
3. A stays down, and B returns on an old disk. B, C and every node agree on the older state, so the
   cold start succeeds and the key is valid again.

The docs admitted this. No test checked admin changes, so no campaign reported it.

## Options

| Option | Cost |
|---|---|
| A cold start waits for every monitor | A power loss that kills one server needs an operator |
| Acknowledge once every monitor has the commit | No admin change succeeds while one monitor is down |
| Acknowledge once R nodes have persisted the stamp, as for activations | None succeeds before nodes have joined. Also wrong: see below |
| Acknowledge on either every monitor or enough nodes (chosen) | With a monitor down, 50 ms and one 4 KiB write on each node |

If every monitor has the commit, a cold start reads it from a majority of disks, of which only a
minority can be old. This is the usual case, and needs no node.

## How many nodes are enough

The first guess was R, because a cold start tolerates R-1 absent nodes. But it counts only the nodes
that are up in the map that it recovers, and the R witnesses may all be down in that old map. The
rule that does not depend on liveness is that more than half of that map's nodes must report.

The second guess, a majority of the current nodes, fails after an expansion: four stopped nodes are a
minority of twelve, but a majority of the six in the old map. The monitors therefore replicate
`min_witness_count`, the smallest node count of any map that a cold start could still recover. It
falls with the map, and rises only after a larger map has been confirmed. At most half that many
nodes may lack the stamp, and at least R must have it.

That count still includes the nodes that are out, which no cold start consults. With 5 nodes, of which two had
been out, a return needed 4 witnesses, and a pg stayed unwritable for as long as a monitor was missing (seed 744
of release 0.2, with six checks of lasting faults and no warm-up request).

| Option | Problem |
|---|---|
| Never mark out a node that is merely held down | Fixes that seed, but not a cluster whose dead nodes are out |
| Check each map since the last confirmed one | Hours of epochs while a monitor is down |
| Replicate the nodes that have joined or left the witnesses since then (chosen) | One more commit for each such change, and only from feature level 3 |

Each changed node counts against the commit if it lacks the stamp, and never for it. The unchanged witnesses
with the stamp must be at least as many as those against, so no recoverable map has a majority without it.

## When neither is possible

With a monitor down and too few nodes up, no rule at cold start can help: the survivors see exactly
what they would see after a harmless power loss. The change takes effect, so a revocation still
closes connections, but the reply is `outcome_unknown` and says what is missing. Every admin request
can be repeated.

`monitor replace` does not wait for the monitor that it replaces. That disk already counts as one of
the damaged minority.

## Remaining assumption

A witness on an old disk reports an old stamp. If that happens too, the change survives as long as at
most R-1 nodes are damaged or absent in total, which is also what protects an activation.
