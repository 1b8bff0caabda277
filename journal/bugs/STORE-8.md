# STORE-8: other local users could read the keys in the index

**Found by.** The model tester of deployment, with umask 022 and an existing data directory of mode 0755.

**Cause.** RocksDB creates its directory with mode 0755 and its files with 0644.

**Fix.** Each open of the index sets its directory to 0700, and each start does so for `quarantine/`. A umask would
have left existing files readable, and hidden `metrics-address`.

**Elsewhere.** All other files with state are created with mode 0600.

**Cost.** None.

**Test.** `test_only_the_owner_can_read_the_index`.
