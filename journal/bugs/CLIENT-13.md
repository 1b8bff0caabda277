# CLIENT-13: a half-done completion of release 0.1 replaced a later write

Found by the model tester of the operator's tools. Its repetition restored a deleted object, or
replaced an acknowledged put.

## Cause

Release 0.1 deleted the marker with a second request. A marker that survived was recognized only
while the object still had that upload's manifest.

## Fix

Such an upload counts as closed if its key has been written or deleted since the marker. The cost is
that an upload with no part since 0.1 must then be sent again, even if it had not been completed.

Once the tombstone was purged, nothing showed the deletion. The collector now deletes such a marker,
and until then the primary keeps the compared floor below the key's version. The cost is a read of
the pg's multipart markers in each comparison.

## Second fix

A tombstone that an earlier release has already purged leaves no trace. In one execution, 0.1 writes the manifest and dies, and
the object is deleted. In another, the upload is never completed, and another key is put and deleted at the same sequence
numbers. After the purge both have the same marker, parts, purge floor and absent key.

Both are now refused: an upload of 0.1 counts as closed if its key has no row and the purge floor is above its marker. The client of the
second execution sends its upload again, as it already had to after a write of the key.

The first attempt at this rule failed the test of 0.1's fixture, because the new release raised the floor itself. So no purge now passes
a marker of 0.1. That delays the pg's purges until the upload gets a part, closes or expires, which is at most 14 days. The rule is in the
client, so clients and gateways of 0.4 lack it.

## Test

`UploadRemainsTest.*Release01*`, `Release01Upload.*`, `test_format_fixtures.py`.

**Independent review.** By reading, the fix holds. It has a price: an open upload of 0.1 loses its acknowledged parts if an earlier release purged any later tombstone of its pg, although nothing shows that it was completed.
