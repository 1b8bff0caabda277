reckon_add_unit_test(store SHARD_COUNT 8 reckon_disk reckon_net reckon_pg reckon_simulation_runtime reckon_store
                     RocksDB::rocksdb)

file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/cluster/fixtures/0.1.0-degraded.tar.xz
     PATTERNS node-0)
set_source_files_properties(migration_test.cc PROPERTIES COMPILE_DEFINITIONS
                            VERSION_1_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/node-0")
