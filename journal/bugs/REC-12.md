# REC-12: `scrub restore` reported success for a large object without chunks

**Found by.** The model tester of the operator's tools, on a replica that had diverged under 0.1.

**Cause.** The other replicas had deleted the object and collected its chunks. The command rewrote only the
manifest.

**Fix.** It checks every chunk first. Otherwise the object stays disputed, and the error names `reckon delete`.

**Limits.** A scrub still does not compare manifests with their chunks, so an object that 0.3 restored in this way
fails only when it is read.

**Cost.** One index lookup for each chunk.

**Test.** `Dispute.ObjectWithoutItsChunksIsNotRestored`.
