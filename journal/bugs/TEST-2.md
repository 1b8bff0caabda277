# TEST-2: CI never upgraded from the previous release

Found by a review of the tests. The test was skipped unless a variable named a build.

## Cause

Nothing built that release.

## Fix

`make test-cluster` builds 0.2 and 0.3 from the repository's history. Fixtures that 0.3 wrote, with
lifetimes, a relocation segment and open uploads, and its complete format catalog are committed too.

## Test

`test_upgrade.py`, `test_format_fixtures.py`, `Formats.MessagesAndRecordsHaveFixedBytes`
