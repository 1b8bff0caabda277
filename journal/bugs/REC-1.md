# REC-1: a lost substitute's copies were never rebuilt

**Found by.** The model tester of replication. With a rack down, a substitute lost its disk, and its writes stayed
on two disks.

**Cause.** The next substitute skipped every range with two live holders, assuming that the absent node had the
third copy.

**Fix.** A substitute skips the history only if the record lists, for each part of it, as many further holders as
the pg has substitutes. They must be in and not lost. That also covers a substitute that is marked out, or returns
with an empty or old disk.

**Cost.** Copying goes from new to old, so the substitute also copies the ranges above the lost one, and stops below
it.

**Test.** `SubstituteCopy.*`.
