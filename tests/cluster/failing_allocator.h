#pragma once

#include <cstddef>
#include <cstdint>

namespace reckon {

// Makes the `number`th further allocation of at least `min_size` bytes throw std::bad_alloc, on any
// thread. If `is_lasting`, all later ones throw too. Needs the linker's option --wrap=_Znwm.
void start_allocation_failures(int64_t number, size_t min_size, bool is_lasting);
// Returns whether an allocation has failed.
bool stop_allocation_failures();

}  // namespace reckon
