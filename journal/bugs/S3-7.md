# S3-7: a library overwrite kept the S3 checksum

Found by the model tester of the gateway. After a put with the previous metadata, `aws s3 cp` refused the
object.

## Cause

The checksum is an ordinary metadata entry, with no link to the content.

## Fix

The entry `x-amz-checksum-type`, which gateways of 0.3 already hide, now holds the first 16 characters of the
tag. A checksum is returned only if the tag is an MD5 and matches. A checksum that 0.3 stored has no such
link, and is dropped only if the new version has no MD5 tag.

## Test

`test_s3_metadata.py::test_checksum_does_not_outlive_its_content`
