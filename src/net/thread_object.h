#pragma once

#include <pthread.h>

#include "common/assertion.h"

namespace reckon::net {

// Returns this thread's default-initialized T. Unlike a thread_local variable, it outlives the
// destructors of all thread_local and global objects, in which an application may call the client.
template <typename T>
T& get_thread_object() {
  static const pthread_key_t key = [] {
    pthread_key_t new_key = 0;
    const int error =
        ::pthread_key_create(&new_key, [](void* object) { delete static_cast<T*>(object); });
    RECKON_ASSERT(error == 0);
    return new_key;
  }();
  if (::pthread_getspecific(key) == nullptr) {
    const int error = ::pthread_setspecific(key, new T);
    RECKON_ASSERT(error == 0);
  }
  return *static_cast<T*>(::pthread_getspecific(key));
}

}  // namespace reckon::net
