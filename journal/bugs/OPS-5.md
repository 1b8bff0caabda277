# OPS-5: the documented backup and restore was not exact

Found by the model testers of the operator's tools and of users' reports. It dropped tags and
metadata, published private objects, missed some overwrites of the same size, and copied nothing if
one key had a control character.

## Cause

The procedure used rclone through S3 and a directory tree. Neither can represent every key, tag or
metadata entry, and rclone guesses from sizes and times what has changed. Run as root, it also
applied an uploader's `mode` and `uid` entries to local files.

## Fix

No choice of rclone's options keeps the tags and metadata. The procedure is now
`examples/backup/backup.py`, which uses the Python client, writes a new archive each time, and
derives no file name from a key. It exits with 1 and names every object that it could not copy, also
when that archive is restored.

The cost: a backup is not incremental, and one process copies one object at a time. A restored
multipart object keeps its ETag and checksum, but has one part.

## Test

`test_backup.py`

**A repeated restore** sent each existing object before its condition failed, and so filled a quota, as a model tester of the operator's
tools found. It now compares first (`test_repeated_restore_needs_no_room_in_the_quota`).
