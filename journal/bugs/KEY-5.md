# KEY-5: a monitor's key was revoked while in use

**Found by** the model tester of the monitors: `key revoke` exited 0 if the key's last user paused for 1 s.

**Cause.** A monitor that did not answer counted as not using the key.

**Fix.** The revocation of a monitor key is refused until every monitor has named its key. Nodes register theirs, so
they did not have this fault.

**Cost.** A dead monitor must be restarted or removed first.

**Test.** `Revocation.KeyThatASilentMonitorMayUseIsNotRevoked`.
