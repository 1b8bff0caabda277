# OPS-11: a duplicate id evicted a node, and unmounted disks went unnoticed

**Found by** the model tester of deployment.

- Any process could take the id of a silent node. Another store on another host or address now needs `node replace` or
  `node lost` first.
- Only the leader checked mount points, and monitors without their disks prevent a leader. An empty monitor now asks
  each other one.
- Behind a bind mount, the path of the mount does not change. The monitors also record its root for each daemon, to which
  an absent disk adds a prefix. A leader of 0.3 does not, as a second tester found after a rolling upgrade, so a monitor
  registers with each new leader.

**Cost.** A replacement disk in a container with a new host name needs `node replace`.

**Tests.** `RegistrationTest.RefusesAnotherServer...`, `UnmountedDisk.StopsMonitors...` and
`UnmountedDisk.StopsA*`.
