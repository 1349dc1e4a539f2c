// Finds the unsteady instructions in a program or a library.
//
// Their bytes also occur inside other instructions, and in tables that lie among the code. So a
// place counts only if following the code leads to it, from the start of a function, and nothing on
// any path from that start is other than a program's instruction. What is in doubt is left out.
// See journal/processor.md.
#pragma once

#include <vector>

#include "runtime/code/code_file.h"

namespace understudy::runtime::code {

// The offsets in the file of their escape bytes, in order. It depends on the file's bytes alone.
std::vector<uint64_t> find_unsteady(CodeFile& file);

}  // namespace understudy::runtime::code
