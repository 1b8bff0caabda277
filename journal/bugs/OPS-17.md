# OPS-17: an object over 5 GiB stopped `node extract`

**Found by** a later model tester of the operator's tools.

**Cause.** Every object went through one stream, and the first refusal ended the command.

**Fix.** An object with several parts is copied as a multipart upload. A refused key is named, and the command
continues.

**Test.** `test_extract_keeps_parts_and_lifetimes`.
