# OPS-14: `cluster stop` selected processes by the text of a path

**Found by** the model tester of deployment: it stopped another container's cluster, and nothing after a rename.

**Fix.** The directory of the process's open log must resolve to this directory in the process's own mount namespace. If
the log was deleted or rotated, the path in its command line must. Both work for processes of earlier releases.

**Failed attempt.** The first fix accepted either, and a second model tester stopped a renamed cluster through a new one at its
former path. The second took the parent of any directory `logs` for a cluster, so a third tester's `cluster stop` found nothing once `logs` was
a link. That parent must now have a `cluster.toml`. A fourth stopped nothing under another primary group, which may not read
those links in `/proc`. The path in the command line and the pid file then decide together.

**Tests.** `test_stop_finds_the_processes_*` and `test_stop_spares_a_renamed_cluster...`. The other namespace
was run only by the tester's script.
