// Judges generated code, which has no tables to tell it from data, by its bytes alone.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace understudy::runtime::code {

// Whether the page likely holds a cpuid. Every way of decoding up to it must arrive at it, and
// what follows must be code too.
bool seems_to_hold_cpuid(ByteView page);
// The same, and what comes before it is code as well. Far less data passes this.
bool holds_cpuid_behind_code(ByteView page);
// Whether direct branches lead to one from the instruction at `start`.
bool leads_to_cpuid(ByteView bytes, size_t start);

// A *draw* is an rdrand, an rdseed or an rdpid. This many bytes follow its prefixes.
inline constexpr size_t kDrawSize = 3;

// Every offset at which the bytes could be run as a draw, whatever surrounds them.
std::vector<size_t> find_draws(ByteView bytes);

// Whether one of those is very likely real: direct branches lead to it from the instruction at
// `start`, or it lies among code that treats it as one.
bool seems_to_draw(ByteView bytes, size_t start);

// If every way of decoding up to the place makes it part of a direct call or jump: the offset that
// this leads to.
std::optional<int64_t> target_of_branch_around(ByteView bytes, size_t place);

}  // namespace understudy::runtime::code
