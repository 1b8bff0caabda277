#pragma once

#include <rocksdb/env.h>

namespace reckon {

// Returns an environment over `base` that never removes the manifest that file CURRENT names.
// RocksDB 7.8 does so if an ingestion wrote a new manifest but then failed to replace CURRENT, as
// on a full disk, and the database can then not be opened.
std::unique_ptr<rocksdb::Env> create_manifest_guard(const rocksdb::Env& base);

}  // namespace reckon
