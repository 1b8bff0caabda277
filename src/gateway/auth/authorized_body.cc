#include "gateway/auth/authorized_body.h"

namespace reckon::gateway {

Task<HttpResult<Bytes>> AuthorizedBody::read_piece() {
  HttpResult<Bytes> piece = co_await body_.read_piece();
  const Result<void> access = co_await grant_.confirm_access();
  if (access) co_return piece;
  const bool is_denied = access.error().code == ErrorCode::AccessDenied;
  co_return make_http_error(is_denied ? kAccessDenied : kServiceUnavailable, "{}",
                            access.error().message);
}

}  // namespace reckon::gateway
