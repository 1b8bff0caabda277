# S3-1: `s5cmd mv` copied another key and deleted the source

Found by the model tester of the gateway. Moving `a b` copied `a+b`, or got NoSuchKey.

## Cause

s5cmd sends a space in `x-amz-copy-source` as `+`, and the gateway kept it.

## Fix

`+` is a space in that header, for CopyObject and UploadPartCopy. Users of Amazon S3 report that an unescaped
`+` does not find a key with a plus sign (aws-sdk-js issue 1821, aws-sdk-php issues 236 and 379), and botocore
sends `%2B`. Nothing ran against Amazon S3.

The request path keeps `+`, because objects that were stored through such URLs must stay reachable. A client
that sent an unescaped plus sign in a copy source must now escape it.

## Test

`test_s3_requests.py::test_plus_sign_in_a_copy_source_is_a_space`
