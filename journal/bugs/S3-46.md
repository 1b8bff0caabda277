# S3-46: the current AWS CLI could not copy an object of under 8 MiB

Found by a model tester of the clients. With version 2.36.47, `aws s3 cp`, `mv` and `sync` between two S3 paths got 501.

## Cause

That version sends `x-amz-object-annotation-directive: EXCLUDE` with each CopyObject, and the gateway refuses unknown headers.

## Fix

CopyObject accepts the two values of that CLI's service model, `COPY` and `EXCLUDE`. No object has annotations, so both are exact.

## Test

`test_s3_requests.py::test_copy_accepts_an_annotation_directive`
