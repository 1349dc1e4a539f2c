// Serves the instructions whose result would depend on the host.
#pragma once

#include "runtime/carrier/registers.h"

namespace understudy::runtime {

// For a thread that has had a general protection fault. False if that was not for one of these.
bool emulate_instruction(Registers& all);

}  // namespace understudy::runtime
