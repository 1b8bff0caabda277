#pragma once

#include "gateway/services.h"

namespace reckon::gateway {

// Fails with Unavailable, and names them, if gateways may still use outdated bucket settings.
Task<Result<void>> wait_for_other_gateways(Services& services);

}  // namespace reckon::gateway
