#pragma once

#include <gnutls/gnutls.h>

#include <new>

#include "common/assertion.h"

namespace reckon::net {

// For a call that valid arguments cannot fail. Throws std::bad_alloc if GnuTLS is out of memory.
inline void check_gnutls_status(int status) {
  if (status == GNUTLS_E_MEMORY_ERROR) throw std::bad_alloc();
  RECKON_ASSERT(status == 0, "GnuTLS error: {}", gnutls_strerror(status));
}

}  // namespace reckon::net
