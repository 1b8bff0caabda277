# OPS-18: `pool list` reported 0 objects while the holders were down

**Found by** a later model tester of the operator's tools.

**Cause.** The answer of an empty substitute counted as the pg's usage.

**Fix.** While any node is silent or any pg is blocked, a pg needs an active member with the whole history; otherwise the pool
shows `-`. A second tester found that the first fix missed holders that are up on empty disks.

**Test.** `test_pool_list_has_no_count_while_all_holders_of_a_pg_are_down`.
