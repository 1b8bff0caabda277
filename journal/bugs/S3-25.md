# S3-25: a restart of all members cancels closed streaming uploads

Found by a model tester of the clients. With all three nodes down for 1 s, each of the 105 uploads that arrived
meanwhile was cancelled, although its key was 10 s old. None was acknowledged.

## Cause

Such an upload may replace only a version that is older than its arrival. Nodes keep ages in memory, so after a restart
they count from the restart. For an absent key, a pause or an outage of over 3 s has the same effect if the pg purges
tombstones meanwhile. A write on an open connection that waits for such a restart gets 503, since
[S3-4](S3-4.md) removed its tolerance.

## Open

Cancelling is the safe choice, and no stored time can replace the age.

| Option | Why not |
|---|---|
| `modified_time` | Depends on the wall clocks of two hosts. |
| `write_time`, from the expiry clock | A change of the ACL or the tags keeps it, so an upload would undo a later change to private. |
| The compared floor, which was 5 s old when it was raised | Already used. It covers only older versions, and outages of under 5 s. |
| A tolerance for open connections, as before | An abandoned write behind a proxy replaces a later one, which is worse than a 503 whose retry succeeds. |
| Store samples of the watermark with the kernel's boot id and monotonic time | Would work for a restart without a reboot. It needs a new record in the store's log, and was not built. |

After a purge, nothing shows which key a tombstone had. So an execution in which the key was deleted after the upload's
arrival equals one in which another key was.

## Test

`OverlappingWrites.ClosedUploadOfAnUnchangedKeySurvivesARestartOfAllMembers` and
`PutOfAnUnchangedKeySurvivesARestartOfAllMembers` are the expected failures.
