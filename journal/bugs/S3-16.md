# S3-16: listings and HeadObject gave different times

Found by the model tester that followed public bug reports. `aws s3 sync --exact-timestamps` downloaded
everything again.

## Cause

Listings had milliseconds.

## Fix

Listings of objects and the results of copies have whole seconds.

## Test

`test_s3_requests.py::test_listing_has_the_time_of_head_object`
