# S3-25: a restart of all members cancels closed streaming uploads

Found by a model tester of the clients. With all three nodes down for 1 s, each of the 105 uploads that arrived
meanwhile was cancelled, although its key was 10 s old. None was acknowledged.

## Cause

Such an upload may replace only a version that is older than its arrival. Nodes keep ages in memory, so after a restart
they count from the restart. For an absent key, a pause or an outage of over 3 s has the same effect if the pg purges
tombstones meanwhile. A write on an open connection that waits for such a restart gets 503, since
[S3-4](S3-4.md) removed its tolerance.

## Fix

From feature level 5, each version and tombstone of an object stores when its entry was appended, by the expiry clock. For a put that is
`write_time`; an edit keeps `write_time` and adds `edit_delay`. That clock never runs ahead, so a later reading minus this time, minus the clock's margin
of 6 s, is a lower bound of the age. A reading counts only if it was requested after the append. The first version proved that by the time since
the node saw the commit, which failed for the writes that wait for the activation. A replica now also knows which entries it had when its store was opened.

Cost: 3 bytes in an object's record and index row, and 9 in a tombstone's.

| Option | Why not |
|---|---|
| `modified_time` | Depends on the wall clocks of two hosts. |
| `write_time` alone | A change of the ACL or the tags keeps it, so an upload would undo a later change to private. |
| The compared floor, which was 5 s old when it was raised | Already used. It covers only older versions, and outages of under 5 s. |
| A tolerance for open connections, as before | An abandoned write behind a proxy replaces a later one, which is worse than a 503 whose retry succeeds. |
| Store samples of the watermark with the kernel's boot id and monotonic time | Would work for a restart without a reboot, and for versions older than the last sample. It needs a new record in the store's log, or a file that each node rewrites several times a second, also on a full disk. It was not built. |
| One such time for the whole node, as the end of its last process | Does not validate itself: after a downgrade or a restored file, later writes would seem older than they are. |
| The version of the first read | Already used if that read was answered before the restart. The writes that fail had no answer. |
| A refused connection, as proof that a member had already stopped | A firewall or a proxy refuses too, while the pg serves other gateways. |
| Ages from the monitors | They learn a watermark only once in `node.purge_interval`, and a node that is marked down may still run. |

## Open

These writes are still refused, which changes nothing and acknowledges nothing:

- The key was written up to about 8 s before the request, or before feature level 5. A finer clock would only shorten that: the time of the
  write and that of the arrival are on different hosts, and no process that saw both is left.
- The key has no row, its pg has purged a tombstone, and the outage or the gateway's pause exceeds 3 s. After a purge, nothing shows which key a
  tombstone had. So for a pause, an execution in which the key was deleted after the upload's arrival equals one in which another key was. For an
  outage, the time of the purge floor in the pg record would help. It was not built, because a restarted node cannot prove that its first reading of the
  clock follows that time, and the waiting writes arrive before its second.

## Test

`OverlappingWrites.*RestartOfAllMembers`, in which `PutOfARecentKeySurvivesARestartOfAllMembers` is the expected failure.

**Independent review.** By reading, the fix is safe, also when the expiry clock goes back. The rest is unbuilt, not impossible: the stored samples above would cover a recent key, such as a live playlist, unless the host reboots.
