#pragma once

#include "gateway/services.h"

namespace reckon::gateway {

// Fails with Unavailable, and names them, if gateways may still use outdated bucket settings. With
// `may_reduce_access`, it also fails under a leader that cannot tell.
Task<Result<void>> wait_for_other_gateways(Services& services, bool may_reduce_access);

}  // namespace reckon::gateway
