# STORE-34: a failed removal of the quarantine was never repeated

**Found by.** A model tester of the fix of STORE-6, whose node briefly had no free descriptor.

**Cause.** The node tried once. The quarantine then kept its space until a restart.

**Fix.** It checks the copies again and repeats the removal, at intervals of up to a minute.

**Test.** `test_failed_removal_of_the_quarantine_is_repeated`.
