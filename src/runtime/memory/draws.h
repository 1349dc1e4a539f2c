// Which pages of generated code may hold a draw (code/generated.h), and so must be guarded.
//
// Its bytes count wherever they lie, also across the page's ends. But a guarded page runs a
// thousand times slower, and compilers emit those bytes by chance. So they do not count where they
// are known to be part of another instruction. No compiler runs the same bytes in two ways.
#pragma once

#include "base/bytes.h"
#include "runtime/carrier/layout.h"

namespace understudy::runtime {

struct CodeAround {
  Address start = 0;
  ByteView bytes;
};

// All are for the current carrier. The page must be executable and readable.
bool may_hold_draw(Address page);
// With enough of its neighbours to decode by, where they are code.
CodeAround code_around(Address page);

// For an instruction that is about to run, and is no draw. True if that clears bytes which counted.
bool note_operands(Address address, ByteView code);

}  // namespace understudy::runtime
