#include "cli/admin_command.h"

#include <nlohmann/json.hpp>

#include "cli/output.h"

namespace reckon {

Result<void> print_change(const AdminArguments& arguments, const Result<Epoch>& epoch,
                          std::string_view message) {
  RECKON_RETURN_IF_ERROR(epoch);
  if (arguments.prints_json) {
    print_json({{"epoch", epoch->value}});
  } else {
    fmt::print("{} (epoch {})\n", escape_control_characters(message), *epoch);
  }
  return {};
}

}  // namespace reckon
