# Monitor cold start

When no majority of monitors votes, the starting design lets a majority with state continue if the storage
nodes that are up, less R-1, have seen no later commit. That rule alone breaks "no two maps share an
epoch".

## The hole

1. Monitors A and B commit epoch 11 while C is cut off. Only node N receives it.
2. B and N go down. A restarts from an old disk.
3. A and C have state, and every node but N reports epoch 10. They commit another epoch 11.

A and C cannot tell this from "two monitors and a node died, and one monitor is back", from which the
cluster must recover unattended. `specs/monitor_recovery.pml` finds it with `WITHOUT_EPOCH_SKIP`.

| Option | Cost |
|---|---|
| Wait for every node | One dead server blocks recovery; a client may still have seen the epoch |
| Publish a commit only after R nodes have persisted its position | A round trip and a sync on every map change and peering; no map changes with fewer than R nodes |
| Never reuse the epochs that may be lost (chosen) | The epoch jumps by millions after such a cold start, and every pg peers once |

## The protocol

A ballot has a **generation**, which each cold start raises, so that it exceeds ballots that no
reachable disk remembers.

1. The monitor with the most recent log among those present checks the conditions, changing nothing.
2. Those present promise a ballot of a new generation. The request names their processes, so a delayed
   copy does not affect one that has restarted since.
3. If a monitor is absent, the nodes persist the generation, refuse lower ones, and only then count
   as witnesses. A majority of all nodes must report too, so that any two cold starts share a witness.
4. The first entry of the ballot says whether any monitor's state was unreadable. If so, applying it
   advances the epoch by 1,000,000 for each generation since the last such entry. The total is
   proportional to the generation, so it also passes the jumps of cold starts that were lost.
5. Learners vote in other ballots only once that entry is committed and on their disk. Otherwise an
   ordinary election could overwrite it and lose a commit without the jump.

An absent monitor that had applied a lost commit finds its commit position missing from the leader's
log, and installs the leader's snapshot. When every monitor is present with state, as after a restart
of the whole cluster, nothing can be lost and the epoch does not jump.

## A wrong guess

The first version took "highest known generation + 1" and relied on each monitor promising a
generation only once. That passed the model with one restart and 30,000 seeds of the fault test. With
two restarts, Spin found after 55 million states that a monitor rolled back twice joins two concurrent
cold starts of the same generation, which then jump by the same amount. Each generation now belongs
to one monitor (by remainder), and a witness counts only for exactly the generation that it reports.

## Remaining assumptions

- At most a minority of monitor disks is old or empty at one time. Beyond that, a cold start with all
  monitors present may succeed, but no node with a later commit follows it ([MON-1](bugs/MON-1.md)).
- With an old disk and an absent monitor together, commits that no reporting node saw are lost. None
  of them was acknowledged ([admin-change-durability.md](admin-change-durability.md)).
- A lost history is shorter than 1,000,000 epochs.
- `reckon monitor lost --accept-data-loss` waives absent witnesses, but never a witness that has
  seen a later commit ([MON-7](bugs/MON-7.md)).
