# REC-7: replaced parts stayed until their upload closed

**Found by.** The model tester of deletion. One part of 16 MiB that was sent four times counted as 64 MiB
toward the quota.

**Cause.** The collector examined an upload only once its marker was absent. Until then it could not tell the
chunks of a replaced part from those of a part in progress.

**Fix.** The mutation that writes a part also writes a commit record for its extent, which is an empty chunk. An
extent whose commit record is older than its part is collected, once all R members confirm both versions. A part writer
that is aborted, or whose commit is refused, deletes its own chunks.

A refusal is definite only if no earlier send can commit; otherwise the result is `OutcomeUnknown`, and the chunks stay. Each
deletion also has the condition that the upload is open and the extent has no commit record. At first only a lack of space counted
as a refusal; a model tester of the core showed that the parts which a gateway cancels stayed too.
Release 0.3 takes a commit record for an unreferenced chunk, and deletes it once the upload closes.

**Rejected.** Remembering the replaced record on the primary loses it in a failover.

**Cost.** One more record for each part until the upload closes. Parts from clients of 0.3 stay until then.

**Open.** So do the chunks of a part writer whose process died, which look like those of a slow writer. A fix needs a marker for each
part writer, on which its commit depends, and extent ids that tell such writers from those of 0.3. It was not built: it costs two more
writes for each part, and a mistake in it would delete parts. The expected failure is `UploadRemainsTest.ChunksOfADeadPartWriterAreCollected`.

**Test.** `UploadRemainsTest.*ReplacedPart*`, `UploadRemainsTest.AbortedPartWriterLeavesNoChunk`, `UnansweredPartTest.*`,
`test_replaced_parts_beside_the_previous_release`.
