#include "runtime/destination.h"

namespace reckon {

std::string ServerId::format_name() const {
  if (kind_ == Kind::AnyMonitor) return "monitor";
  return (kind_ == Kind::Monitor ? "monitor-" : "node-") + std::to_string(value_);
}

bool ServerId::matches_name(std::string_view server_name) const {
  if (server_name == format_name()) return true;
  return kind_ == Kind::Monitor && server_name == ServerId().format_name();
}

}  // namespace reckon
