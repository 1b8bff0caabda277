#pragma once

// The text and JSON forms of access keys, without their secrets.

#include "cli/output.h"
#include "runtime/role_names.h"

namespace reckon {

Json make_key_json(const AccessKey& key);
Json make_key_array(const std::vector<AccessKey>& keys);
void print_key_table(const std::vector<AccessKey>& keys);

}  // namespace reckon
