// Compiles spdlog and toml++ into the program from their installed headers, as each library's
// own source file does. Debian has them only as shared libraries, which would also load the shared
// C++ runtime (journal/process-footprint.md).

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

// These need the declarations above.
#include <spdlog/async_logger-inl.h>
#include <spdlog/common-inl.h>
#include <spdlog/details/backtracer-inl.h>
#include <spdlog/details/log_msg-inl.h>
#include <spdlog/details/log_msg_buffer-inl.h>
#include <spdlog/details/os-inl.h>
#include <spdlog/details/periodic_worker-inl.h>
#include <spdlog/details/registry-inl.h>
#include <spdlog/details/thread_pool-inl.h>
#include <spdlog/logger-inl.h>
#include <spdlog/pattern_formatter-inl.h>
#include <spdlog/sinks/ansicolor_sink-inl.h>
#include <spdlog/sinks/sink-inl.h>
#include <spdlog/sinks/stdout_sinks-inl.h>
#include <spdlog/spdlog-inl.h>

#define TOML_IMPLEMENTATION
#include <toml++/toml.h>

namespace spdlog {

template class sinks::stderr_sink<details::console_mutex>;
template class sinks::stdout_sink_base<details::console_mutex>;
template std::shared_ptr<logger> stderr_logger_mt(const std::string&);

}  // namespace spdlog
