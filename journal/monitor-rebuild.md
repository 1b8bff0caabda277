# Rebuilding the monitors from the stores

## The problem

Two events left every object intact and unreachable. After all monitor addresses changed, no quorum
existed to commit `monitor replace`. After two of three monitor disks were destroyed, a cold start
rightly refused a survivor that lagged: its pg records name members that may have been released
since, and its map lacks later pools, whose pgs the nodes would then drop.

`reckon monitor recover` handles both. The code calls it a *rebuild*, since *recovery* already names
two other things.

| Option | Result |
|---|---|
| Let a cold start override the witnesses | Loses every write of a later activation, and drops later pools |
| Rewrite the addresses in each directory | Solves only the first event |
| Correct the survivor's records with the stores' reports | The survivor's log can end with an activation that never committed, or that a cold start undid, and whose id is above the winner's |
| Derive each record from the stores alone (chosen) | Needs every node. The survivor's record only serves to notice that all members of a pg are lost. |

## What the stores did not hold

- **Pools and nodes.** A node kept no map. It now saves the map when the settings or the topology
  change, and answers a seal or a stage only afterwards. So each member of an activation, and a member
  of its predecessor, has the pool and the other members on disk. Liveness changes cause no write, so
  a failover never waits for this file. A store that release 0.1 wrote has no such file; an unknown
  pool is then derived from its pgs and named `recovered-ID`.
- **The predecessor of a stage.** Two rules without it were tried on paper:

  | Rule | Counterexample |
  |---|---|
  | Ignore undecided stages | {a, b, c} acknowledges entry 6. {a, b, d} wins with 6 in its tail, c is released, and a and b are lost. Only d's stage has 6. |
  | Take the longest stage | A primary that read a stale record stages a tail that the winner has discarded and overwritten |

- **The ends of earlier activations.** The first version kept a former member's pending entry only if no store
  claimed it. One of 10,000 seeds lost an object that way: one member was lost, the claimed record was corrupt, and the
  third member discarded the only intact copy. Keeping every such entry is unsafe, because an old disk with a superseded
  entry gives the same reports. Verifying the claim would miss damage that follows the rebuild. So each stage
  records the ends for the holders that are not its members, usually none.

## The argument for P1

At most R-1 disks are damaged or lost, so every activation has one intact member that reports. Only a
process that no monitor has answered reports, so no store changes during the rebuild.

1. An activation has won if a store has installed it, or has a stage that continues it. Call the
   latest W. No later one has acknowledged a write, since all its members would have installed it.
2. A stage that continues W may have won and served its tail. All such tails, and the logs of W's
   members, are prefixes of one log, so the longest is chosen. Committing an entry that was never
   acknowledged is harmless.
3. Every other store becomes a holder, and commits up to the end that the members recorded for its
   activation. Without such an end, an entry that no store claims may still be pending on a former
   member, which missed the end of its activation. A later activation never appends a committed
   sequence number again, so the entry from the latest activation is the committed one.
4. The purge floor is the highest among the members. Any other store's may be one that a cold start
   [lost](lost-purge-floor.md).

The record's members get boot id 0, so ordinary peering then hears them all. A remaining gap is
reported, and needs `--accept-data-loss`.

## Fencing, and P2

Rebuild n starts at generation n x 10^9 and epoch n x 10^12. Boot ids and record, key and bucket
versions continue from that epoch. A jump relative to the survivor was rejected: two rebuilds from one
backup would produce the same epochs.

- Each node persists the rebuilt position as its highest commit before the directory is written. It
  then refuses old monitors, and its witness report blocks their cold start. A node accepts one
  position for each n, so two concurrent commands cannot both finish.
- A higher generation alone is not a fence. An old leader that hears the new promise adopts it, and
  the old majority then elects its own log under a ballot that the nodes accept. So a monitor stops
  voting when its promise crosses a rebuild, and its log counts as no state.
- A store that missed the rebuild stops its node instead of joining. With more than R-1 nodes lost,
  its sequence numbers may have been reused.

## Limits

- While the members of an activation run release 0.2, they record no ends of earlier activations.
- Keys, bucket settings and drains come from the survivor, so later changes to them are lost.
- A node that only lost nodes knew, and that is not running, cannot be awaited.
- With more than R-1 members of one pg lost, the loss of its newest activation goes unnoticed unless
  the survivor's record names it.
