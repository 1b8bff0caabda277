#pragma once

// The text and JSON forms of access keys, without their secrets.

#include "cli/output.h"
#include "runtime/access_key.h"

namespace reckon {

// Indexed by Role.
const std::vector<std::string>& get_role_names();

Json make_key_json(const AccessKey& key);
Json make_key_array(const std::vector<AccessKey>& keys);
void print_key_table(const std::vector<AccessKey>& keys);

}  // namespace reckon
