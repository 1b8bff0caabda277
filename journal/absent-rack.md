# A cold start without a whole rack

## The problem

A rack fails with its monitor, and a second of three monitors restarts with an intact disk. If the
rack was marked down before that restart, the monitors recover by themselves. Otherwise its nodes are
still up in the map, more than R-1 witnesses are absent, and the monitors wait for
`reckon monitor lost`. Replicas are in distinct racks, so it seemed safe to tolerate any number of
absent nodes that share a rack.

## The counterexample

`specs/witness_quorum.pml` finds it with `WITH_ABSENT_RACK`, and
`AbsentRack.ColdStartWaitsForARackThatMayHaveServedAlone` replays it on the real code.

1. Monitor C stops receiving commits, and the nodes of racks 1 and 2 are cut off.
2. Monitors A and B mark them down. Placement falls back to distinct hosts, and an activation within
   rack 0 acknowledges a write.
3. Rack 0 and A fail. B restarts on a disk from before step 1, and the other racks return.

B, C and every reporting node are now exactly as an intact restart would leave them, so no rule of the
cold start can separate the two runs. A pool whose failure domain is the host does not even need step
1's partition.

| Option | Spin | Cost |
|---|---|---|
| Tolerate an absent rack | Loses the write | |
| The same, and no activation within one rack while a monitor is missing (`WITH_TWO_RACK_ACTIVATIONS`) | Safe | Step 2 blocks, although R hosts and a monitor majority run. With two racks, that is the ordinary failure of one. |
| Keep waiting (chosen) | Safe | An operator is needed if the restart precedes the rack's mark-down, about a second after its failure |

## A hole in the existing rule

The model also refuted the rule that was already in use. A cold start does not wait for nodes that are
down in the map that it recovers, but they may have returned in the lost commits:

1. Nodes b and c are down. Monitor C stops receiving commits.
2. Both return, and {a, b, c} witnesses its activation and acknowledges a write.
3. These three and A fail, and B restarts on its old disk. Only one node that is up in that map is
   absent, so the cold start succeeds and the write is lost.

[admin-change-durability.md](admin-change-durability.md) had noticed this for admin changes only.

| Option | Cost |
|---|---|
| Count absent nodes that are down too | No unattended cold start while any rack is down; nodes that the old map lacks remain a hole |
| Half of all nodes witness each activation | Hundreds of writes for each failover while a monitor is down |
| Confirm each node's return before it joins a writable activation (chosen) | One confirmation for each epoch that marks nodes up |

A return is confirmed once every monitor has it, which is the usual case. Otherwise R nodes whose own
return is confirmed witness it: they are up in every earlier map that can be recovered, so one of them
reports. With fewer such nodes, half of all nodes must, as for an admin change.

So writes wait for a returned node only while a monitor is missing, fewer than R other nodes are up, and
an admin change could not be confirmed either. In that state P1 takes precedence over availability.

The first version stalled in 2 of 1,200 random runs although enough nodes were up: the leader could not
call them, and they reached only its followers. After a failed call, the stamp now also goes through
the followers.
