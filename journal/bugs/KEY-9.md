# KEY-9: a gateway kept the keys of monitors on outdated directories

**Found by** a model tester of the operator's tools. A gateway ran while the monitors started once on a backup. After they had returned to their
current directories, it ignored every revocation, and `key revoke` exited 0. Clients that had run meanwhile denied that a pool existed.

**Cause.** Versions of the gateway's directory, and epochs in a client, were compared by size alone. The outdated monitors' epoch jump made
theirs the higher ones.

**Fix.** Each leadership gives the directory a random id. A poll with another id confirms nothing, and gets the directory again. A gateway whose
version is higher than a confirmed leader's exits, as a node does, and so does one whose map conflicts. A client accepts no confirmation from a node with a lower
epoch, so it answers `unavailable` until it is restarted.

**Rejected.** A hash of the directory would differ between releases that add a field.

**Cost.** Each gateway fetches the directory once after each election.

**Limit.** While the outdated monitors run, a gateway follows them, so it accepts the keys of their backup. No node serves it then.

**Tests.** `GatewayOfOutdatedMonitors.*` and `LostCommits.ClientOfOutdatedMonitorsDeniesNoPool`.
