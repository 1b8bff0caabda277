# S3-13: two valid requests were refused

On the list of known bugs of 0.3. A signature with `Date` got 400, and DeleteObjectTagging got 507 at a quota.

## Cause

Only `x-amz-date` was read. A full pg admitted only the rewrite that makes an object private.

## Fix

`Date` gives the time if `x-amz-date` is absent. A full pg admits any rewrite that keeps the content and the
time, and adds no metadata but the private mark. Without the comparison of the time, it also admitted a put of
equal content.

## Test

`test_s3_requests.py::test_signature_can_take_its_time_from_the_date_header`,
`OverlappingWrites.FullStoreRecordsTheWritesThatChangeNothing`
