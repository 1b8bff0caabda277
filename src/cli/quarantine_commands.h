#pragma once

#include "cli/command.h"

namespace reckon {

// Adds `restore` and `extract` to the group `node`.
void add_quarantine_commands(Command node);

}  // namespace reckon
