# S3-20: presigned uploads of the JavaScript SDK got BadDigest

Found by the tester of the clients and connectors. With the SDK's defaults, every non-empty upload failed.

## Cause

The SDK signs the URL without a body, and puts the CRC32 of no bytes into its query.

## Fix

That one value is ignored in a query; any other value, and any header, is still verified. Reports differ on
what Amazon S3 does. Cost: a CRC32 in the query cannot restrict a URL to empty content.

## Test

`test_s3_requests.py::test_query_checksum_is_verified_unless_it_is_that_of_no_content`
