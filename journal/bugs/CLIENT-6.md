# CLIENT-6: `list --json` skipped or repeated keys that are not UTF-8

Found by the model tester of the clients. Paging returned 2 of 10 keys, or never ended.

## Cause

JSON output replaced such bytes with U+FFFD, also in `next_start_after`.

## Fix

All JSON output of the command line writes such a byte as `\udcNN`, the form of the Python client.
Since jq turns that into U+FFFD too, a page that would end at such a key fails instead.

## Test

`test_unusual_arguments.py::test_json_listing_keeps_keys_that_are_not_utf8`
