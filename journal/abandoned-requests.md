# Abandoned S3 requests

A client timed out on a CopyObject of 192 MiB, closed its connection and put a new object. The copy ran
on and replaced it. Every write had this fault: a put whose body had arrived, a delete, a part, a
completion, and an ACL change.

## Options

These were compared by their interleavings; only the last was built.

| Option | Why not |
|---|---|
| Cancel when the connection closes | A mutation that is already sent can wait in a paused node, or be retried after a failover, and then race with the later write. Clients time out in exactly those stalls. |
| Make the later write wait for the abandoned one | Works only within one gateway. |
| Stamp each write with its arrival time, and let the later stamp win | Depends on wall clocks, and can move `Last-Modified` backwards. |
| Read the version, check the connection, commit on that version | Chosen. It costs one read and one `poll` for each write. |

## What the fence needed

- **Absent keys.** "Put times out, client deletes the key to clean up" changed no version, since a delete
  of an absent key wrote nothing. The condition `AbsentSince` compares tombstones too, and a delete that
  has it writes one. Nodes of 0.2 do not know it, so until `cluster finalize` the gateway sends `Absent` ([bugs/S3-23.md](bugs/S3-23.md)).
- **Edits that change nothing.** PutObjectAcl `private` on a private object returned without a write, so
  an abandoned `public-read` could still commit. It now always writes.
- **Bucket settings** have their own version from feature level 3. The version of the whole directory
  would have let the creation of other buckets starve a change that makes one private. CreateBucket and
  DeleteBucket only check the connection, once the monitors have shown a quorum. A late one replaces no
  object: a creation fails if the name exists, and a deletion if its pool id is gone or has objects.
- **Concurrent writes to one key** would fail each other's fences. Treating the loser as overwritten is
  wrong when the winner is conditional, so it retries, and a queue per key keeps that to one contender
  for each gateway.
- **ffmpeg** closes without waiting for any response, so cancelling would lose the end of every stream
  that follows the documentation of 0.2. Its requests are chunked and have no signature header. The next
  section is about those.
- **Purged tombstones.** `AbsentSince` held again once the later tombstone was purged. A key without a row
  now has the version of the purge floor.

The gateway learns of the close from TCP. A proxy that keeps its own connection open hides it, so release 0.4 also
orders the writes of open connections: see [bugs/S3-4.md](bugs/S3-4.md) and [bugs/S3-2.md](bugs/S3-2.md).

## Clients that close and still expect the write

| Option | Verdict |
|---|---|
| A first attempt after any close | Built first. It replaced the later write of a client that had timed out. |
| The same, if the FIN follows the data within 500 ms | Built second. A client that closes sooner had the same fault, and so had one whose body was still in its send buffer. |
| Cancel these too | Correct, but ffmpeg would lose the end of each stream, or all of it, and exit with 0. |
| Compare `Last-Modified` with the arrival | Depends on the wall clocks of two hosts. |
| Ask the node how old the version is | Chosen. Both sides measure durations on monotonic clocks. |

Each replica keeps samples of its watermark, thinned so that they give at least half of any age. `TCP_INFO`
gives the age of the request. It is read before the first `recv`, which opens the window and lets the rest
of a buffered body arrive late. The version is read at the start of the upload, since a node that restarts
during a long one no longer knows its age.

Ages alone would lose the last playlist, which ffmpeg often sends before the previous one has committed. So
the gateway remembers which request wrote the last 65,536 versions of streaming uploads. Faster than real
time, two playlists arrive within one tick of the kernel, and 2 of 8 streams kept an earlier one. Such a tie now
goes to the connection that was accepted last, and 24 of 24 were complete.

## A deletion that is purged during the upload

A key without a row may have had a tombstone up to the purge floor. The upload compared the age of that floor with its
last input, so it re-created a key that was deleted and purged after its arrival. An audit found this for a paused
gateway. The test showed that a long body is enough, because the floor rose to commits that were milliseconds old.

| Option | Verdict |
|---|---|
| Compare the floor with the arrival | Safe, but each purge would cancel every upload of a new key in its pg: 1 in 100 segments of 6 s. |
| The node refuses a commit whose request is older than some lifetime | Limits the duration of an upload, and tombstones had no lifetime. |
| Tombstones stay for 5 s, and the upload reads its key three times in that period | Chosen. Each read proves that no deletion was missed since the previous one. |

The primary reports a compared floor only up to a watermark that it had 5 s earlier. So any replica knows that age
of the floor, even directly after a restart, when such uploads used to be cancelled. Below feature level 3 a tombstone
can be purged at once, and the former rule remains.

In the first version, the poll and the commit could both await the first read. A `Future` has one waiter, so the commit
never resumed. A review found that, and `FinishAlthoughLaterReadsOvertakeTheFirst` reproduces it.

## ffmpeg loses segments by itself

With `-http_persistent 1`, ffmpeg 5.1 closes a socket that has unread responses. The kernel then resets
the connection and discards what it has not sent, so no gateway can store it. Without that option it
still ignores the status. `examples/hls/publish.sh` therefore uploads with curl.
