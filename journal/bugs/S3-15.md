# S3-15: metadata did not survive a round trip

Found by the model tester that followed public bug reports. After s3fs appended to an object, rclone rejected
it as corrupt. A restore stored `Café` as an encoded word.

## Cause

s3fs sends the computed `md5chksum` back with the new content. RFC 2047 values were encoded but never decoded.

## Fix

Responses take `md5chksum` from the tag where that is an MD5, and HeadObject computes it for a small library
object even if one is stored. A multipart upload drops the entry if it is the MD5 of the single-part object
that it replaces. A multipart object that 0.3 stored with a wrong entry keeps it.

That alone missed a second flush of one open file, whose predecessor has other content; a model tester of the clients
found it. Comparing with stored entries would miss the third. So a computed value now comes with a copy in
`md5chksum-computed`, and a write that has both stores neither. Cost: S3 clients see that entry.

A value is decoded only if encoding it again gives the same text, so S3 clients still read exactly what they
sent.

## Test

`test_s3_metadata.py::test_computed_md5_does_not_outlive_its_content`,
`test_computed_md5_is_not_stored_by_later_flushes` and `test_encoded_values_are_stored_as_their_text`
