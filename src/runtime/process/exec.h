// Starting a program.
#pragma once

#include "runtime/kernel/call.h"

namespace understudy::runtime {

// Serves as the first call of the first thread of the server, or of a job. A failure ends it.
Result exec_first_program(Thread& thread);

}  // namespace understudy::runtime
