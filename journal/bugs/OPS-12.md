# OPS-12: a stalled log reader blocked a daemon's exit

**Found by** the model tester of deployment.

**Cause.** The final error message and the join of the log thread both waited for the pipe. So did a node's restart in
place, and a failed assertion.

**Fix.** An alarm ends the process 2 s after its command has finished, with the same exit code, or 10 s after an
assertion. A restart keeps the log thread.

**Cost.** The last records are lost if the reader stays stalled.

**Test.** `test_node_serves_and_stops_while_its_log_pipe_is_full`.
