# SVC-32: nodes of 0.3 cannot copy from a stalled disk once the monitors are upgraded

Found by a model tester of the core. A regression from [SVC-30](SVC-30.md).

**Symptom.** The monitors run 0.4 and the nodes 0.3. The writes of the disk with a pg's only copy stall. The pg stays blocked even after
`reckon node drain`, which with monitors of 0.3 gets it served and copied within 2 s. Nodes of 0.4 serve and copy it with either kind of monitor.

**Cause.** The leader no longer releases a node with a stalled disk, and a primary of 0.3 neither seals nor copies from a node that is down.

**In 0.4.** No fix was tried. The leader could release a stalled node that is drained, since it is a member of no pg. It would also have to ignore that
node's reports of the stall, or the node would flap twice a second. From the code, upgrading the other nodes ends the fault.

**Obsolete.** Release 0.5 [does not run beside nodes of 0.3](../upgrade-window.md).
