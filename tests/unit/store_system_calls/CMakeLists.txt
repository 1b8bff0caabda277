# A program of its own, because it forks, and a child would lack the threads that RocksDB started.
# SHARD_COUNT equals kPartCount, so that each shard runs one part of every case.
reckon_add_unit_test(store_system_calls SHARD_COUNT 6 reckon_disk reckon_net reckon_simulation_runtime
                     reckon_store RocksDB::rocksdb)
target_sources(store_system_calls_test PRIVATE ../store/store_harness.cc)

file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/cluster/fixtures/0.1.0.tar.xz PATTERNS node-0)
set_source_files_properties(system_call_test.cc PROPERTIES COMPILE_DEFINITIONS
                            VERSION_1_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/node-0")
