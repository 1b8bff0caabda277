# CLIENT-31: a seek ends a Python reader's 10 s after an overwrite

**Found by.** A comparison of the documents. P4 allows `object_changed` only from 10 s after an overwrite, and a Python reader raises it at its next seek.

**Cause.** A seek starts a new read, which requires the opened version to be the current one.

**Open.** No fix was tried. The reader could keep the manifest, whose chunks stay for those 10 s. An exception in P4 was added and removed again, because it weakened the promise.

**Test.** `test_seek_within_10_s_of_an_overwrite_reads_the_opened_version`, an expected failure. `test_seeking_never_mixes_versions` requires today's error.
