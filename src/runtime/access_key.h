#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace reckon {

enum class Role : uint8_t { Client = 0, Node = 1, Monitor = 2, Admin = 3, Gateway = 4 };

enum class PoolAccess : uint8_t { Read = 0, Write = 1 };

struct PoolRights {
  static constexpr size_t kVersion1FieldCount = 3;
  // A pool name, or "*" for every pool.
  std::string pool_name;
  bool can_read = false;
  bool can_write = false;

  friend bool operator==(const PoolRights&, const PoolRights&) = default;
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

  bool has_pool_access(std::string_view pool_name, PoolAccess access) const;
  bool is_valid() const { return role <= Role::Gateway; }

  friend bool operator==(const AccessKey&, const AccessKey&) = default;
};

}  // namespace reckon
