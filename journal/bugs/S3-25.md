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
| One such time for the whole node, as the end of its last process | Does not validate itself: after a downgrade or a restored file, later writes would seem older than they are. |
| The version of the first read | Already used if that read was answered before the restart. The writes that fail had no answer. |
| A refused connection, as proof that a member had already stopped | A firewall or a proxy refuses too, while the pg serves other gateways. |
| Ages from the monitors | They learn a watermark only once in `node.purge_interval`, and a node that is marked down may still run. |

## Saved watermarks

That left a key that was written up to 8 s before the request, such as a live playlist, and every new key in a pg that had ever purged a tombstone.

Each node now keeps the file `commit-times`. For each pg it has the last watermark and those of 0.5, 1, 2, 4 and 8 s before it, and it is rewritten every 100 ms while they change.
The time of the save is there by two clocks. The next process uses the monotonic one if the kernel's boot id and the time namespace are the same, and otherwise the expiry clock, less its margin.

"This pg had committed through S by then" stays true, so the file needs no sync, and an old, torn or missing one only gives less. A sample is used only
if the store id is that of the save and the pg's activation is no later, and only for entries that the store had when it was opened.

A reboot takes longer than the gateway's timeout of 10 s. The writes that still wait at its end arrived long after the last save, so the coarse clock suffices for them.

| Option | Why not |
|---|---|
| A time in each group commit of the log | Exact, and survives a power loss. But it changes the log's format, and a checkpoint would have to carry the samples too. |
| A file in `/dev/shm` | Needs no boot id, but outlives a removed node. |
| Ages that count from the save | Built first. The next process then replaced them all with the last one, so a second restart lost them. |
| The same activation as at the save | Built first. A second crash lost the unsynced record that starts an activation, and with it all samples. |
| Only the latest watermark | In a busy pg it is as new as the crash, and the gateway's margin for drift is 5% of the wait. |

## Open

These writes are still refused, which changes nothing and acknowledges nothing:

- The key was written in the last 100 ms before all members crashed, or the file was not written: on a full disk, or in the last 30 s before a power loss.
  After a power loss, a new key is affected only if its pg has purged a tombstone of that time.
- The key has no row, and during a pause of the gateway its pg has purged a tombstone that may be from after the arrival. After a purge, nothing shows which key a
  tombstone had, so an execution in which the key was deleted equals one in which another key was.

## Test

`OverlappingWrites.*RestartOfAllMembers`, `OverlappingWrites.ClosedUpload*`, `PurgedDeletion.*` and `test_s3_restarts.py`. The expected failure is
`OverlappingWrites.PutOfAKeyThatWasWrittenDirectlyBeforeTheCrashOfAllMembersSurvives`. Every odd seed of the random simulation has the file.

**Independent review.** By reading, the stored write times are safe, also when the expiry clock goes back. So are the saved watermarks, unless two machines share a boot id.

**Second review.** No complete fix exists, but only the second open case proves that: for any retention of tombstones, there is a longer pause. The first case
is a trade-off. A time in each group commit would remove it, at the price of a new log format.
