#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include "common/assertion.h"
#include "common/codec.h"

namespace reckon {

// Each fuzzer defines this. It aborts if `input` violates a property.
void check_input(FuzzedDataProvider& input);

}  // namespace reckon
