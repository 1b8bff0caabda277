#pragma once

#include "gateway/auth/access_grant.h"

namespace reckon::gateway {

// The body of a request or a response, or the source of a copy. Each piece and the end arrive only
// while the grant lasts.
class AuthorizedBody final : public ByteSource {
 public:
  AuthorizedBody(ByteSource& body, AccessGrant grant) : body_(body), grant_(std::move(grant)) {}
  AuthorizedBody(std::unique_ptr<ByteSource> body, AccessGrant grant)
      : body_(*body), owned_body_(std::move(body)), grant_(std::move(grant)) {}

  Task<HttpResult<Bytes>> read_piece() override;
  void limit_piece_size(uint64_t size_bytes) override { body_.limit_piece_size(size_bytes); }
  Duration get_stall_duration() const override { return body_.get_stall_duration(); }
  bool should_release_buffers() const override { return body_.should_release_buffers(); }
  void release_buffers(size_t unread_size) override { body_.release_buffers(unread_size); }

 private:
  ByteSource& body_;
  std::unique_ptr<ByteSource> owned_body_;
  AccessGrant grant_;
};

}  // namespace reckon::gateway
