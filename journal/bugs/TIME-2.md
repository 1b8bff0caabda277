# TIME-2: objects expired early after an outage with slow wall clocks

Found by the model tester of deletion. Objects with a lifetime of an hour were deleted after 10 s.

## Cause

Each node subtracted only the steps of the cluster time that it had observed. The node that brings a
step observes none.

## Fix

The expiry clock of [TIME-1](TIME-1.md) replaces that correction.

## Test

`Outage.StepThatNoMemberObservesAndWrongWallClocksExpireNothing`
