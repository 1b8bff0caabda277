#pragma once

#include "gateway/auth/identity.h"

namespace reckon::gateway {

// The body of an authorized request. A client can make it last for days, so each piece and the end
// arrive only while the access key still has the permission.
class AuthorizedBody final : public ByteSource {
 public:
  struct Grant {
    // Null for an anonymous request.
    std::shared_ptr<const AccessKey> access_key;
    Permission permission;
    std::string bucket_name;
  };

  AuthorizedBody(ByteSource& body, Scheduler& scheduler, const DirectoryCache& directory,
                 Grant grant)
      : body_(body), scheduler_(scheduler), directory_(directory), grant_(std::move(grant)) {}

  Task<HttpResult<Bytes>> read_piece() override;

 private:
  bool is_still_granted() const;

  ByteSource& body_;
  Scheduler& scheduler_;
  const DirectoryCache& directory_;
  Grant grant_;
};

}  // namespace reckon::gateway
