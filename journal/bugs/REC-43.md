# REC-43: a pg whose former members were all down took puts without a quota

**Found by.** A model tester of the core. The three disks of a pg stalled, substitutes took over (SVC-30), and the pool accepted 80 MiB at a quota of 20 MiB.

**Cause.** The new primary measured the pg only through a holder that is up. Without one it reported nothing, and the leader kept its last sample.
If the holder died later, the measurement stopped in the same way.

**Fix.** The primary also asks the holders that are down, as reads do. If none answers, it reports what it stores as a lower bound, and the leader counts the
larger of that and the last sample.

**Second fix.** With the larger of the two, the pool could exceed its quota by the pg's earlier size. No rule is exact: the running processes are in
the same state whether the new writes replace the earlier objects or have other keys. Release 0.4 rejected the sum, because it counts an overwritten object twice.
It is now used, since a refused put can be repeated and an exceeded quota cannot be undone. The pool is then full early by at most that pg's last size, until a holder answers.

The sum applies only once the primary has asked every holder in vain. The first sample of each moving pg is a lower bound too, and adding that
would count its copied history twice during an ordinary expansion.

**Test.** `QuotaWithoutFormerMembers.*`, `MovingQuota.AddsNewKeysToThoseOfFormerMembersThatAreDown`.

**Independent review.** By reading, the fix and the argument hold. History that the primary has already copied also counts twice once its holders stop answering, so the pool can be full early without any overwrite.
