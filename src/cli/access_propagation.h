#pragma once

#include "cli/admin_command.h"

namespace reckon {

// As print_change(), for a change of access. It waits for the nodes, monitors and gateways, and
// names those that lack the change. Fails with OutcomeUnknown if one of them may still serve.
Result<void> print_access_change(AdminConnection& admin, const AdminArguments& arguments,
                                 const Result<Epoch>& epoch, std::string_view message);

// The same for all changes so far.
Result<void> print_access_propagation(AdminConnection& admin, const AdminArguments& arguments);

}  // namespace reckon
