// Where an x86-64 instruction ends, and where the processor goes from it.
//
// Zydis would do, but Debian has it only as a shared library and the runtime is static. The tests
// hold this decoder to it.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace understudy::runtime::code {

inline constexpr size_t kLongestInstruction = 15;
inline constexpr uint8_t kEscape = 0x0f;

struct Instruction {
  enum Flow : uint8_t { kNext, kCall, kBranch, kJump, kIndirectJump, kEnd };

  uint8_t size = 0;
  uint8_t prefixes = 0;  // Bytes before the opcode or its escape.
  uint8_t modrm_at = 0;  // Zero if it has none.
  Flow flow = kNext;
  // Both are from the instruction's end.
  std::optional<int32_t> target;
  std::optional<int32_t> operand;
};

// Nothing if the bytes are cut short, or are what no program holds: undefined, privileged or zeros.
std::optional<Instruction> decode_instruction(ByteView bytes);

}  // namespace understudy::runtime::code
