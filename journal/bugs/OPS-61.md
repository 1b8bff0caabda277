# OPS-61: `node drain --cancel` was refused for a half full node

**Found by** a model tester of the operator's tools; release 0.3 has it too. The command said that the node would be over 90% full, although it
still held the data that it would get back.

**Cause.** The capacity check added every pg that a node receives to its usage.

**Fix.** A node that is out holds only pgs that it gets back, so the check adds only the difference between its share and its live data.

**Test.** `test_cancelled_drain_counts_the_data_of_its_node_once`.
