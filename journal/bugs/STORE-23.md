# STORE-23: a node deleted the index of a disk that was mounted over its directory

**Found by.** A review of the fix of STORE-11. It then repeated on a real node.

**Symptom.** Another store appears at the path of a running node, as when its disk is mounted late. The node exits, as it
should, but index files of the other store are gone.

**Cause.** RocksDB uses paths. When it closes, it lists its directory and removes every table file that it does not use.
A running merge would likewise have written its output and manifest there.

**Fix.** `ManifestGuard` refuses to create, link, rename or remove a file unless the path still leads to the directory
that was opened. The removal of the quarantine checks the path too.

**Cost.** One descriptor, and two system calls for each such operation.

**Test.** `test_node_changes_no_file_of_a_store_that_appears_at_its_path`.
