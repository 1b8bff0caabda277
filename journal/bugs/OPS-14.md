# OPS-14: `cluster stop` selected processes by the text of a path

**Found by** the model tester of deployment: it stopped another container's cluster, and nothing after a rename.

**Fix.** The path must resolve to this directory in the process's own mount namespace, or the process's standard error
must be this directory's log. Both work for processes of earlier releases.

**Test.** `test_stop_finds_the_processes_of_a_renamed_directory`. The other namespace was run only by the tester's
script.
