// Judges generated code, which has no tables to tell it from data, by its bytes alone.
#pragma once

#include "base/bytes.h"

namespace understudy::runtime::code {

// Whether the page very likely holds an rdrand, rdseed or rdpid or, if that is asked for, a cpuid.
// Every way of decoding up to it must arrive at it, and what follows must be code too.
bool seems_to_hold_unsteady(ByteView page, bool cpuid_too);

}  // namespace understudy::runtime::code
