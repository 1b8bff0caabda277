# S3-12: `publish.sh` exited with 0 after redirects

Found by the model tester of the gateway. Nothing was stored.

## Cause

`curl --fail` accepts a 3xx status.

## Fix

The script requires status 200.

## Test

`test_hls_example.py::test_publisher_fails_with_a_redirect`
