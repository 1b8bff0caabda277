# S3-18: GetObjectAnnotation returned the object

Found by the tester of the clients and connectors. `GET KEY?annotation` got 200 with the content.

## Cause

Reads accept unknown parameters for CDNs, and the list of refused subresources lacked this one.

## Fix

It gets 501. The tester found no other unsupported operation of that CLI's model that succeeded.

## Test

`test_s3_requests.py::test_annotation_is_not_taken_for_the_object`
