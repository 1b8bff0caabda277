# Making a revocation hold

## Problem

Two directed tests on release 0.2 failed.

- After all three monitors had moved, a running gateway still polled the configured addresses. A
  revoked key read and wrote 30 s later, while `key revoke` and `/health` reported success. `key revoke`
  only slept for 400 ms; it asked no process anything.
- `monitor recover` took keys and bucket settings from a survivor of any age, and the members from
  `monitor.toml`, which keeps the entries of removed monitors.

Reading the code found two more cases. A gateway stopped polling at SIGTERM, while its requests ran for
up to 60 s. A restarted monitor checked a caller against its old keys and then forwarded the request
under its own, which the leader trusts.

The options below were compared by reasoning and by the scenarios in `revocation_test.cc`. Nothing
was timed.

## What a gateway does without the monitors

| Option | Consequence |
|---|---|
| Keep granting, and fail `/health` | The revoked key works for every client that bypasses the load balancer. |
| A lease from the leader alone | Every monitor outage becomes an S3 outage, although intact pgs serve and no key can change. |
| A lease that storage nodes extend while they have no leader either (chosen) | The gateway fails closed exactly when a change could have passed it by. It needs no new node message: a map reply already carries the time since the node's last read lease. |

The lease is 5 s, so that an election and two silent monitors fit in it. At first any of five random
nodes extended it, so a gateway that was cut off with one rack kept granting a revoked key. It now takes more
than half of the nodes that are in. No rule can close the remaining case: a gateway that reaches most nodes,
none with a leader, gets the same messages whether the monitors are dead or have just revoked a key. A gateway that has once seen a leader that it could
not reach stays closed through a later outage; the first draft reopened it.

`/health` fails after 5 s without the leader even while the lease is extended. From the gateway's side,
dead monitors look the same as a partition with the monitors and the operator on the other side.

The addresses come from the storage nodes' map, not from the leader's reply. That also works after a
gateway has missed every move, after `monitor recover`, and with monitors of release 0.2.

## Who has confirmed

Nodes already send their key version in each heartbeat, and gateways their directory version in each
poll, so the leader only records them. Monitors are asked directly. The check is a request of its own
and not part of the change, so that `reckon access check` can repeat it and old callers see no
difference.

A leader's memory of the gateways would miss one that was cut off before the election, so their names
are replicated. A name that stays for good would make every later revocation fail after one crash.
So the command waits for the lease to expire and then reports the gateway as inactive, and the name is
dropped after 10 minutes. While a node is silent, it may be extending that lease, and the gateway stays
unconfirmed. The first version dropped its name even then, and making a bucket private succeeded while that
gateway still served it. Names now stay while R nodes are silent; fewer cannot serve a pg.

A gateway of release 0.2 sends no name, so the monitor that receives its poll names it by its host. A name for
each connection would have outlived every reconnection. It also has no lease and sends nothing when it stops,
so it is unconfirmed and never inactive. Keeping its name for good was rejected: after an upgrade onto new hosts,
every revocation would fail until the gateway key was rotated.

Refusing admin requests only on a learner was not enough either. A voter that returns from a partition
knows the leader before it has the missed entries. A follower now asks the leader for its key version before
it forwards for an admin or gateway key. That costs a round trip, where a version in the request would
have changed the format of every admin message.

## What a rebuild can know

| Option | Why not |
|---|---|
| Trust the survivor if no node has witnessed a later commit | A change that every monitor has is acknowledged without witnesses, so the nodes may all have been down. |
| Trust the directories of a majority | Each may be a backup. |
| Save keys on the nodes | Secrets on every disk, and the same gap while nodes are down. |
| Suspend everything that the operator does not present (chosen) | One more step in the runbook. |

Suspended keys are moved out of the key set rather than flagged, so nodes and gateways of either release
refuse them unchanged. Admin keys are suspended too, since a revoked one could otherwise confirm itself.
They can still read the status, which explains the state. The monitor's key can confirm, because its holder
has just rewritten the whole state. Taking `admin.toml` from beside `monitor.toml` was rejected: after a
rotation, that is where the revoked key is likely to be.

The members need no confirmation. A change of them is acknowledged only once half of the nodes have
witnessed it, and the nodes save the map.
