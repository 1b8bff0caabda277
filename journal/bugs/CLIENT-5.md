# CLIENT-5: `create_upload` returned `unavailable`, and the upload existed

Found by the model tester of recorded histories. It took a lost reply.

## Cause

Every write of a marker counted as invisible, so its unknown outcome became `unavailable`. Listings
show the marker of a multipart upload.

## Fix

The creation of such a marker keeps `outcome_unknown`. Renewals, chunks and the markers of streams
stay invisible; parts, completions and aborts already kept the code.

## Test

`UploadCreationTest.LostReplyLeavesTheOutcomeUnknown`
