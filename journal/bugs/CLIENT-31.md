# CLIENT-31: a seek ended a Python reader's 10 s after an overwrite

**Found by** a comparison of the documents. P4 allows `object_changed` only from 10 s after an overwrite, and a Python reader raised it at its next seek.

**Cause.** A seek opened the key again, which required the opened version to be the current one.

**Fix.** A seek keeps the stream. `StreamReader::read_at()` continues at another position of the manifest, or of the inline data, that the reader has opened.

**Elsewhere.** The C++ reader and the gateway cannot seek, and read each range through one `StreamReader`. That reports `object_changed` only once a chunk is gone.

**Failed attempt.** An exception in P4 was added and removed again, because it weakened the promise.

**Cost.** A reader of an object of up to 1 MiB keeps its data until it is closed.

**Tests.** `test_seek_within_10_s_of_an_overwrite_reads_the_opened_version`. `test_seeking_never_mixes_versions` required the error at once, which
contradicts P4. It now requires the opened version's data for 10 s, and then the error.
