# STORE-2: a new node destroyed the operator's files

**Found by.** The model tester of deployment. `node run` on a used disk removed `quarantine/` and `index/` and
truncated `reserve`. Nodes and monitors accepted each other's directories.

**Cause.** Only a segment without an identity made a directory count as used.

**Fix.** Before it writes anything, a daemon that finds no state of its own role refuses a directory that has state
of the other role, or a name that it would overwrite. A `reserve` of zeros and short status files are accepted,
because a first start that was killed leaves them.

**Elsewhere.** The quarantine moved every name that starts with `index` or `store-`, and later removed all of
`quarantine/`. Both now match only the names that a store creates.

**Cost.** None.

**Test.** The first three tests of `tests/cluster/test_data_directory.py`.
