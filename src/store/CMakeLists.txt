find_package(PkgConfig REQUIRED)
find_package(RocksDB REQUIRED GLOBAL)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)

reckon_add_module(store reckon_protocol absl::node_hash_map)
# The static library, because loading the shared one adds milliseconds to every command.
target_link_libraries(reckon_store PRIVATE PkgConfig::uring RocksDB::rocksdb)
