# Datagrams between nodes

## Problem

A small put took 11 to 13 packets, where three requests and three replies need 6. With 600 nodes, two of them exchange about one append a
second. TCP then has no later data for an acknowledgement to travel with, so each follower costs five packets: the append, its
acknowledgement, the reply, the commit notice and another acknowledgement. On many machines, packets cost more CPU time than the nodes do.

## Options

| Option | Packets for each follower | Decision |
|---|---|---|
| No commit notices | 3 | [Rejected earlier](packets-and-wakeups.md#fewer-commit-notices-rejected): failovers stall. |
| `TCP_QUICKACK` after a notice, to stay in the mode of delayed acknowledgements | 4, by the kernel's source | Not built. A sync that takes over 40 ms would undo it. |
| Only notices as datagrams | 4 | Not built |
| **Appends, replies and notices as datagrams** | 3 | Chosen |

## Design

The datagram only precedes the connection. The call is registered on the open connection as before, and its frame is withheld.
Timeouts, late replies, the reset from a killed process and the search for relays therefore did not change. Appends were already
idempotent, and a follower already asked for a watermark that it had missed.

- **A trial goes on both media,** so a firewall that drops UDP, or only large datagrams, delays no put. A path that breaks later delays one for each peer.
- **A late reply counts like a loss.** An overloaded peer thus gets at most two duplicates in 10 s from each primary.
- **Only a follower with no append in flight** gets one, because a datagram could overtake the connection.

## Result

`compare.py --nodes 24 --loads independent-put` on an idle guest with 32 vCPUs: 3,000 puts a second from 2,000 clients, in three alternating runs.

| For each put | 405c2df | ed33e2f6 |
|---|---|---|
| Packets | 10.7, 10.7, 10.8 | 9.2, 9.3, 9.2 |
| CPU time of the machine, us | 1,686, 1,459, 1,422 | 1,799, 1,428, 1,680 |

With 256 pgs, many pairs of these nodes are busy enough to keep their connection. With 1,024 pgs, one run each on a busy machine gave 10.8 and 8.5 packets.
Loopback has no tunnel and no interrupts, so it shows no gain in CPU time. That goes to about 20 wake-ups, each of an idle virtual CPU.

## A congested link

The timeout of a datagram ignored the extension that every other timeout between nodes gets from a congested link. A failover's burst therefore moved the peers of a slow
machine to their connections for 10 s, which kept its link full. These are write p99 in ms of `OneSlowMachineFailsNoOperation`, for seeds 1 to 4:

| Packet rate of the slow link | Without the extension | With it |
|---|---|---|
| 17% of the others, as in the test | 1,144, 139, 188, 167 | 103, 116, 112, 151 |
| 14% | 289, 2,218, 689, 1,326 | 2,979, 463, 397, 783 |

The extension arrives only with a later heartbeat reply, so a slower link still overflows ([SVC-4](bugs/SVC-4.md)).

## Failed: immediate commit notices

An idle pg sent its notices with the reply to the client, which saves the timer's wake-up. ed33e2f6 has that. In the simulator's test
of a tenfold overload, 5 of 6 variations then recovered too late, against 0 of 12 with the delay. Restricting it to nodes with prompt
peers still failed 1 of 6. The cause was not traced, and the delay is back.
