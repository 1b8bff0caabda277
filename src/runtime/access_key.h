#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace reckon {

enum class Role : uint8_t { Client = 0, Node = 1, Monitor = 2, Admin = 3, Gateway = 4 };

// Write permits the creation of objects. Delete also permits replacing them and letting them
// expire.
enum class PoolAccess : uint8_t { Read = 0, Write = 1, Delete = 2 };

// Returns a verb for an error message.
std::string_view describe_access(PoolAccess access);

struct PoolRights {
  static constexpr size_t kVersion1FieldCount = 3;
  // A pool name, or "*" for every pool.
  std::string pool_name;
  bool can_read = false;
  // Includes PoolAccess::Delete.
  bool can_write = false;

  friend bool operator==(const PoolRights&, const PoolRights&) = default;
};

// Feature level 5. These are no fields of PoolRights, because release 0.4 would skip those, and so
// grant the whole pool. It skips this struct, and grants nothing.
struct NarrowRights {
  // A pool name, or "*" for every pool.
  std::string pool_name;
  // Of the names of the objects. It may be empty.
  std::string prefix;
  bool can_read = false;
  bool can_write = false;
  // Requires `can_write`.
  bool can_delete = false;

  // Returns "POOL" or "POOL/PREFIX".
  std::string format_scope() const { return prefix.empty() ? pool_name : pool_name + "/" + prefix; }

  friend bool operator==(const NarrowRights&, const NarrowRights&) = default;
};

// A TLS pre-shared key and what its holder may do.
struct AccessKey {
  static constexpr size_t kVersion1FieldCount = 4;
  static constexpr size_t kSecretSize = 32;

  // The TLS PSK identity.
  std::string name;
  // kSecretSize random bytes.
  std::string secret;
  Role role = Role::Client;
  // Applies to Role::Client. Role::Admin and Role::Gateway may read and write every pool.
  std::vector<PoolRights> pool_rights;
  // In addition to `pool_rights`.
  std::vector<NarrowRights> narrow_rights;

  // Returns both kinds of rights.
  std::vector<NarrowRights> list_rights() const;
  // Returns whether the key has `access` to every object whose name starts with `prefix`.
  bool has_access(std::string_view pool_name, std::string_view prefix, PoolAccess access) const;
  bool has_pool_access(std::string_view pool_name, PoolAccess access) const {
    return has_access(pool_name, "", access);
  }
  bool has_access_to_any_prefix(std::string_view pool_name, PoolAccess access) const;
  bool is_valid() const { return role <= Role::Gateway; }

  friend bool operator==(const AccessKey&, const AccessKey&) = default;
};

}  // namespace reckon
