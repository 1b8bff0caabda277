# OPS-80: `node lost` counts the garbage of old disks

**Found by.** A directed test on real processes, after the author of the [slot tables](../slot-tables.md) had suspected it.

**Symptom.** A 4+3 pg has no primary, and three holders run on old disks. `node lost` gives up a fourth holder without asking for
`--accept-data-loss`, and every object of the pg is then unreadable.

**Cause.** Without a primary, a slot counts as intact if its set has at least as many shards as the pg has locators. The shards of replaced
objects satisfy that count.

**Fix.** If a digest differs, the monitors ask a member with the whole history, or else every replica, to compare the holders' listings with its committed
and pending locators. A locator that may have been replaced elsewhere is ignored if no holder has a shard of it. Dropping the count without a replacement would have
demanded `--accept-data-loss` after every recent overwrite.

**Tests.** `test_node_lost_counts_no_garbage_of_old_disks` and `ShardRetirement.*Uncollected*`.
