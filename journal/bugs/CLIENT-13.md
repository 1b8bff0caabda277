# CLIENT-13: a half-done completion of release 0.1 replaced a later write

Found by the model tester of the operator's tools. Its repetition restored a deleted object, or
replaced an acknowledged put.

## Cause

Release 0.1 deleted the marker with a second request. A marker that survived was recognized only
while the object still had that upload's manifest.

## Fix

Such an upload counts as closed if its key has been written or deleted since the marker. The cost is
that an upload with no part since 0.1 must then be sent again, even if it had not been completed.

Once the tombstone was purged, nothing showed the deletion. The collector now deletes such a marker,
and until then the primary keeps the compared floor below the key's version. The cost is a read of
the pg's multipart markers in each comparison.

## No fix exists for the rest

A tombstone that an earlier release has already purged leaves no trace. In one execution, 0.1 writes the manifest and dies, and
the object is deleted. In another, the upload is never completed, and another key is put and deleted at the same sequence
numbers. After the purge both have the same marker, parts, purge floor and absent key. The first must refuse the completion, and the
second must accept it, or it loses acknowledged parts. Such a marker expires within 14 days.

Refusing both was built (d86d15ff) and reverted. It took an upload of 0.1 for closed if its key had no row and the purge floor was above its
marker, and let no new purge pass such a marker, which kept 0.1's fixture working. An independent review showed its price: any delete in the pg that
an earlier release had purged cost an open upload its acknowledged parts. That deletes data without evidence, and breaks P4.

## Test

`UploadRemainsTest.HalfDoneCompletionOfRelease01*`, `Release01Upload.*`. The expected failure is
`UploadRemainsTest.HalfDoneCompletionOfRelease01RestoresNoKeyThatRelease03Purged`.

**Independent review.** The argument holds: the two executions leave the same state, and need opposite answers.

**Second review.** It also holds for the state that it does not name. The marker keeps the chunks in both executions, request rows have expired, and compaction may
have removed the manifest's record, so its absence proves nothing.
