// Finds the unsteady instructions in a program or a library, and the moves before its system calls.
//
// Their bytes also occur inside other instructions, and in tables that lie among the code. So a
// place counts only if following the code leads to it, from the start of a function, and nothing on
// any path from that start is other than a program's instruction. See journal/processor.md.
#pragma once

#include <vector>

#include "runtime/code/code_file.h"

namespace understudy::runtime::code {

// Offsets in the file of escape bytes, in order.
struct Findings {
  std::vector<uint64_t> certain;
  // What looks like a cpuid, but nothing is known to lead to it. Only running it can tell.
  std::vector<uint64_t> doubtful;
  // Each `syscall` that follows an instruction which moves a small constant to %eax or %rax.
  std::vector<uint64_t> calls_after_moves;
};

// It depends on the file's bytes alone.
Findings find_unsteady(CodeFile& file);

}  // namespace understudy::runtime::code
