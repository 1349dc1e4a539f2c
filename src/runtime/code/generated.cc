#include "runtime/code/generated.h"

#include <algorithm>

#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"

namespace understudy::runtime::code {
namespace {

constexpr size_t kRunUp = 64;
constexpr int kFollowed = 16;

// Runs may begin in padding or data, so each goes on behind whatever it cannot decode.
bool is_opcode(ByteView page, size_t place) {
  const size_t first = place - std::min(place, kRunUp);
  const size_t starts = place < kRunUp ? 1 : kLongestInstruction;
  for (size_t start = first; start < first + starts; ++start) {
    size_t at = start;
    std::optional<Instruction> instruction;
    for (;;) {
      instruction = decode_instruction(page.subspan(at));
      if (at + (instruction ? instruction->size : 1) > place) break;
      at += instruction ? instruction->size : 1;
      while (!instruction && page[at] == 0) ++at;
    }
    if (!instruction || at + instruction->prefixes != place || !decode_unsteady(page.subspan(at))) {
      return false;
    }
  }
  return true;
}

bool goes_on_as_code(ByteView rest) {
  for (int count = 0; count < kFollowed && rest.size() >= kLongestInstruction; ++count) {
    const std::optional<Instruction> instruction = decode_instruction(rest);
    if (!instruction) return false;
    if (instruction->flow != Instruction::kNext) break;
    rest = rest.subspan(instruction->size);
  }
  return true;
}

}  // namespace

bool seems_to_hold_unsteady(ByteView page, bool cpuid_too) {
  const std::string_view text = text_of(page);
  for (const char opcode : {'\xc7', '\xa2'}) {
    if (opcode == '\xa2' && !cpuid_too) continue;
    for (size_t at = 0; (at = text.find(opcode, at + 1)) != std::string_view::npos;) {
      const ByteView rest = page.subspan(at - 1);
      if (rest[0] == kEscape && decode_unsteady(rest) &&
          decode_unsteady(rest)->kind != Unsteady::kXsavec && is_opcode(page, at - 1) &&
          goes_on_as_code(rest)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace understudy::runtime::code
