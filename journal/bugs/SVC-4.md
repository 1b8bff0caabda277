# SVC-4: calls time out in a closed loop over many clients

Found by a reproduction with 300 clients and 6,000 operations in flight ([simulated-congestion.md](../simulated-congestion.md)).
Two of three causes are fixed.

**Causes and fixes.** All clients see the same queue, so those with a short backlog kept their share while the operations of others timed
out. The target delay now rises from half its value to 1.5 times, at a backlog of 5 s. Second, lost datagrams shared two transmissions a
second with polls and pings, and waited up to 10 s. In congestion they are now repeated through the window after 2 s.

```sh
reckon_overload_simulator --warmup 0 --overload 15 --recovery 0 --steady --closed-loop 12000
```

| Variant | Failures of about 125,000, by seed |
|---|---|
| Before: 1 to 2 times the target at 2 s, only for small windows and without overload | 56, 105, 82, 129 |
| The same without the two conditions | 173 |
| 1 to 3 times at 5 s | 6, 0, 0 |
| 0.5 to 1.5 times at 5 s | 0, 0, 2, 2, 6, 0 |
| Also repetitions through the window (kept) | 0 in six seeds |

At five times the capacity, the new target changed the goodput of setups A and F by +1% and +2%. A maximum of 2 lowered that of A.

**Cost.** A client without a backlog closes its window at half the former queue delay.

**Still open.** On real processes and a busy machine, three runs had 0, 127 and 1,260 failures of about 450,000 before, and 6, 65 and 70
after. Only writes fail now. A trace shows single writes of 2 to 6 s among others of 200 ms. Each closes the window that the client has for
all nodes. In the simulator, with one machine at 40% of the others' packet rate, 135 to 276 of 25,000 calls fail. In one traced run, 98 of
138 were writes that had been sent, nearly all to pgs of that machine, and 33 were shed. A second window for the operations of slow nodes was
tried only with hot keys, where it gained little ([SVC-7](SVC-7.md)).

**The slow link is the cause, not the window.** In that test the machine carries 160 packets a second and is a member for a fifth of the
pgs. The other machines let the loop run at about 220 writes a second, so 44 writes of 4 KiB, with their replies and commit notices, fill it
without any read. It drops 30 to 50% of its packets, its replication connections back off, and the searches for relays add to that. A
client sends only three writes in ten seconds to those pgs, too few to steer a window. None of
these attempts helped, and none is in the product:

| Variant | Failures of about 25,000, seeds 1 to 3 |
|---|---|
| None | 170, 135, 217 |
| Reads wait behind a write that has waited 1 s longer | 121, 129, 196 |
| Also, in congestion an overdue write keeps its permit for 5 s | 189, 200, 163 |
| Reads leave a node 250 ms above the median four times as fast | 156, 273, 188 |
| In congestion, the first two rounds of a probe search for no relay | 214, 137, 186 |
| Also, probes close no stalled connection in congestion | 163, 153, 197 |
| All of these | 172, 89, 189 |
| In congestion, an overdue write shrinks the window of reads | 109, 207, 295 |

**Diverted reads oscillated in a saturated cluster.** At e038b2f0, seed 1 of the command above had 9 failures. All small reads avoided a
node as soon as the monitors listed it with a link delay, which suits a hot key. With every link full, the diverted reads overflowed the next
machines, until all 60 nodes were listed. The list lags and decays over seconds, so the queues then moved around the cluster: about five
links were at their limit and dropped up to a quarter of their packets, and the others were half idle. Goodput fell from 9,000 to 7,200, and
clients with a small window built a backlog of 10 s. The reads that waited for a lease were a symptom of those queues. The rule is older than
the failure; a change of the seed's course only exposed it.

Each variant was enabled at second 8 of that run, when the oscillation had begun, so that none could pass by changing the earlier course:

| Variant | Failures | Operations over 5.5 s |
|---|---|---|
| None | 9 | 900 |
| A lost datagram holds its permit for at most 2 s | 20 | 735 |
| Also, an overdue attempt to a listed node releases its permit | 25 | 716 |
| Newest first only while the backlog still grows | 2 | 756 |
| Clients do not avoid hosts that they found slow | 36 | 839 |
| A client that sees congestion diverts only by the gradual share | 0 | 25 |
| Only that share applies if over a quarter of the nodes have a link delay (kept, with a minimum of 12 nodes) | 0 | 26 |

The last one leaves the handling of a few hot keys as it was. The monitors list at most 128 nodes, so it has no effect from 512 nodes on.

| Failures | Seed 1 | Seed 5 | Seeds 2 to 4 and 6 to 12 |
|---|---|---|---|
| Before | 9 | 2 | 0 |
| After | 0 | 2 | 0; all but seed 11 with identical results |

Seed 5 has another cause, which is open. The burst of the first seconds delays one client by 5 s, so it serves its newest operations first,
and two old writes wait behind newer reads until they are shed.

**Tests.** `CongestionTest.ClosedLoopOverManyClientsHasNoFailure`, and the expected failure `SlowMachine.FailsNoOperationOfAClosedLoop`.
