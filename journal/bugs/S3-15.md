# S3-15: metadata did not survive a round trip

Found by the model tester that followed public bug reports. After s3fs appended to an object, rclone rejected
it as corrupt. A restore stored `Café` as an encoded word.

## Cause

s3fs sends the computed `md5chksum` back with the new content. RFC 2047 values were encoded but never decoded.

## Fix

Responses take `md5chksum` from the tag where that is an MD5, and HeadObject computes it for a small library
object even if one is stored. A multipart upload drops the entry if it is the MD5 of the single-part object
that it replaces. A multipart object that 0.3 stored with a wrong entry keeps it.

A value is decoded only if encoding it again gives the same text, so S3 clients still read exactly what they
sent.

## Test

`test_s3_metadata.py::test_computed_md5_does_not_outlive_its_content` and
`test_encoded_values_are_stored_as_their_text`
