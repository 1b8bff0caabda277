# OPS-80: `node lost` counts the garbage of old disks

**Found by.** A directed test on real processes, after the author of the [slot tables](../slot-tables.md) had suspected it.

**Symptom.** A 4+3 pg has no primary, and three holders run on old disks. `node lost` gives up a fourth holder without asking for
`--accept-data-loss`, and every object of the pg is then unreadable.

**Cause.** Without a primary, a slot counts as intact if its set has at least as many shards as the pg has locators. The shards of replaced
objects satisfy that count.

**Open.** It needs m damaged holders besides the lost one, which is outside the fault model. An exact answer needs the primary's comparison of
listings, which the monitors would have to repeat.

**Test.** `test_node_lost_counts_no_garbage_of_old_disks`, an expected failure.
