find_package(RocksDB REQUIRED GLOBAL)

reckon_add_module(store reckon_erasure reckon_protocol absl::node_hash_map)
# The static library, because loading the shared one adds milliseconds to every command.
target_link_libraries(reckon_store PRIVATE reckon_disk RocksDB::rocksdb)
