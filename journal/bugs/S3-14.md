# S3-14: partly understood requests changed other objects

Found by the model tester that followed public bug reports. `Host: videos.s3.test.` wrote to another bucket,
and deleting `clip<b>2</b>` deleted `clip`.

## Cause

The host was compared literally. The XML readers skipped what they did not expect, and a copy ignored a date
that it could not parse.

## Fix

Host names lose a trailing period. Every XML body is refused if it has an attribute other than a namespace or
a type, a document type, a second root, markup in a value, a repeated element or stray text. That also covers
`<Filter Prefix="a"/>`, which expired a whole bucket, and ACLs. A copy with an invalid date gets 400; a read
still ignores one, as RFC 9110 requires.

## Test

`test_s3_requests.py::test_absolute_host_name_selects_the_bucket`, `test_no_part_of_an_xml_body_is_ignored`
and `test_copy_with_an_invalid_date_is_refused`
