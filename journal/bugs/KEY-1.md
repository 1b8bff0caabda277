# KEY-1: `key revoke` exited 0 while the key still worked

**Found by** the model testers of the monitors, the gateway and the operator's tools, in four ways. Reading added five.

| Trigger | Cause | Fix |
|---|---|---|
| A firewall resets connections to nodes or a monitor | A refused connection counted as an exit. | Only a clean stop or `node lost` makes a node inactive. A silent monitor is unconfirmed. |
| A gateway loses the monitors, and then the nodes do | Nodes that had confirmed the keys were not counted among those that extend a lease. | The leader computes the last time at which a majority of the nodes had no leader. |
| Equal gateway names | One poll confirmed for both. | The name has a random number for each start. |
| Two gateways of 0.2 on a host, or equal names under 0.3 | The same. | Their polls are tracked by connection. |
| A gateway of 0.2 is silent for 10 minutes, or a newer one starts on its host | It was forgotten. | It stays until `reckon access forget`. |
| A node sends heartbeats but gets no lease | The leader took it for one that extends no gateway's lease. | A node that is down does not count, and a heartbeat says whether a lease has arrived recently. |
| A bucket request refreshes the directory while the poller is cut off | That extended the lease, unknown to the leader. | Only a named poll does. |
| An inactive gateway reaches the nodes late in a monitor outage | The drift margin on their outage hid that it had missed a leader. | An expired lease is revived only if no node can have had a leader after its end. |
| The leader runs 0.2 or 0.3 | The command trusted its report, or only warned. | Exit code 5. A gateway answers 503 to a change that reduces a bucket's access; a later tester found that it still trusted the report. |
| Old gateways of one name behind a monitor of 0.3 | It forwards no connection number, so one poll confirmed for all. | Each version that such polls report counts as a process of its own. |

The majority is that of the gateway's map, which may be smaller than the leader's, so the monitors keep the
lowest node count since every gateway last polled.

**Not chosen.** Treating any silent node as an extension is simpler, but one dead node and one crashed gateway would then
refuse every change of a bucket's ACL. Counting the gateways of 0.2 on a host cannot tell a restart from a second process.

**Cost.** `key revoke` exits 5 while a node has crashed or a monitor is stopped. A gateway of 0.2 is unconfirmed after any
reconnection or election until `access forget`. A crashed gateway, or one of 0.3 after an election, delays the command
by up to 5 s. Fields are only appended, so nothing waits for `cluster finalize`.

**Remains.** Gateways of 0.3 keep the two faults of their own lease.

**Tests.** In `Revocation`: `RefusedConnectionIsNoConfirmation`, `GatewayIsUnconfirmedIfNodesLose...`,
`GatewaysOfEarlierReleases...`, `GatewayOfRelease02...`, `LongMonitorOutage...`; `PropagationTracker.*`; and `test_revocation.py`.
