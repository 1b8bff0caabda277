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

**Second fix.** The chunks of a part whose writer died stayed too, because they looked like those of a slow writer. A part's writer now creates a
stream marker of its own before its first chunk, and its commit is conditional on that marker. The marker's id is the extent's, and is even;
every earlier release chose odd extent ids. An even extent is collected once all R members find its writer's marker absent, its commit record
absent, and no manifest of its upload. A deleted marker is never created again, so the commit can no longer succeed. The primary also
checks with each deletion that the upload is open and the extent has no commit record. Nodes of every release expire such a marker.

A running writer renews its marker eight times in a lifetime, with or without data, so it may still pause for days. One that cannot write for
over 15 minutes may fail with `unavailable`, and the upload stays open.

**Rejected.** A commit that depends on the extent's first chunk needs no marker, but a repeated write can create that chunk again after the
collector has deleted the following ones.

**Cost.** Two more small writes for each part, one before its chunks and one after its commit.

**Open.** Parts from clients of 0.3 and earlier, replaced or abandoned, stay until their upload closes. Such a writer commits on the sole condition that
the upload is open, and sends nothing while it pauses. So the cluster's state is the same whether it has died or will commit tomorrow, as its release
promises that it can. It also writes no commit record, so its replaced extent looks like that of such a writer. Only the primary could write that record
for it, which was not attempted. The expected failure is `PartWriterOfRelease03.ChunksOfADeadWriterAreCollected`.

**Test.** `UploadRemainsTest.*ReplacedPart*`, `UploadRemainsTest.*PartWriter*`, `UploadRemainsTest.CommittedPartOutlivesTheMarkerOfItsWriter`,
`UnansweredPartTest.*`, `PartWriterOfRelease03.SlowWriterKeepsItsChunks`, `WrongIndexCollection.MissingCommitRecordDeletesNoPart`,
`WrongIndexCollection.MissingWriterMarkerDeletesNoChunk`, `test_replaced_parts_beside_the_previous_release`.
