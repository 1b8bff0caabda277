# MON-2: another cluster's directory overwrites the monitors

**Found.** By the model tester of the monitors. One monitor started on the directory of a trial cluster with a higher
ballot, and the other two installed its snapshot.

**Cause.** No Paxos message named its cluster.

**Fix.** Each request carries the cluster id of its sender's state, and a receiver with another refuses it. A learner
exits when a leader of another cluster calls. A monitor without state takes no incarnations or promise from replies, so
it cannot carry foreign ones to the others. `cluster init` also writes `cluster_id` into `monitor.toml`, with which the
monitor exits before it listens.

**Rejected.** Comparing the configured monitor key with the directory's would also refuse an old disk after a key was
created again under its name. Requiring `cluster_id` would break the files of 0.3.

**Cost.** Nine bytes in each Paxos request.

**Tests.** `LostCommits.MonitorOnAnotherClustersDirectoryExits`, `test_monitor_directories.py`, and
`cold_start_history.pml` without `CLUSTER_ID`.
