# OPS-70: `cluster stop` exited 0 beside daemons that it could not identify

**Found by** a model tester of the operator's tools, as a lead. Under another primary group and without a pid file, `cluster stop`,
`kill` and `pause` reported success, and the daemon kept running.

**Cause.** A daemon that the launcher could not identify in `/proc` counted as not running. A renamed directory under another
group, another pid namespace and `hidepid` have the same effect.

**Fix.** Every daemon locks its data directory. `stop` ends the processes that it has identified, and succeeds only once no
directory is locked. `kill`, `pause`, `resume` and `restart` check their daemons before they send a signal. Each waits
until its timeout, because an exiting process loses its command line before its lock, and then exits 5 and names the directory.

**Rejected.** Taking the pid from `/proc/locks`: that file is not read atomically, and its device numbers differ from those of `stat` on btrfs.

**Test.** `test_launcher_fails_if_it_cannot_identify_a_running_daemon`
