#include "runtime/code/generated.h"

#include <algorithm>
#include <array>

#include "runtime/code/decoder.h"
#include "runtime/code/unsteady.h"

namespace understudy::runtime::code {
namespace {

constexpr size_t kRunUp = 64;
constexpr int kFollowed = 16;

struct Located {
  size_t start = 0;
  Instruction instruction;
};

// The one that holds the place, if all runs agree. They may begin in padding or data, so each goes
// on behind whatever it cannot decode.
std::optional<Located> instruction_around(ByteView page, size_t place) {
  const size_t first = place - std::min(place, kRunUp);
  const size_t starts = place < kRunUp ? 1 : kLongestInstruction;
  std::optional<Located> agreed;
  for (size_t start = first; start < first + starts; ++start) {
    size_t at = start;
    std::optional<Instruction> instruction;
    for (;;) {
      instruction = decode_instruction(page.subspan(at));
      if (at + (instruction ? instruction->size : 1) > place) break;
      at += instruction ? instruction->size : 1;
      while (!instruction && page[at] == 0) ++at;
    }
    if (!instruction) return {};
    if (agreed && agreed->start + agreed->instruction.prefixes != at + instruction->prefixes) {
      return {};
    }
    agreed = {at, *instruction};
  }
  return agreed;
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

bool is_opcode(ByteView bytes, size_t place) {
  const std::optional<Located> found = instruction_around(bytes, place);
  return found && found->start + found->instruction.prefixes == place &&
         decode_unsteady(bytes.subspan(found->start));
}

// Some run arrives at it over nothing but instructions and padding.
bool follows_code(ByteView bytes, size_t place) {
  const size_t first = place - std::min(place, kRunUp);
  for (size_t start = first; start < first + kLongestInstruction && start <= place; ++start) {
    for (size_t at = start; at <= place;) {
      const std::optional<Instruction> instruction = decode_instruction(bytes.subspan(at));
      if (!instruction && bytes[at] != 0) break;
      if (instruction && at + instruction->prefixes == place) return true;
      at += instruction ? instruction->size : 1;
    }
  }
  return false;
}

// Code asks whether its draw succeeded, or returns the number as it is.
bool goes_on_as_after_draw(ByteView rest) {
  // ret, and then jc, jnc, setc, setnc, cmovc and cmovnc.
  constexpr std::array<std::string_view, 9> kUses{"\xc3",     "\x72",     "\x73",
                                                  "\x0f\x82", "\x0f\x83", "\x0f\x92",
                                                  "\x0f\x93", "\x0f\x42", "\x0f\x43"};
  for (int count = 0; count < kFollowed; ++count) {
    const std::optional<Instruction> instruction = decode_instruction(rest);
    if (!instruction) break;
    const std::string_view opcode = text_of(rest.subspan(instruction->prefixes));
    if (std::ranges::any_of(kUses, [&](auto use) { return opcode.starts_with(use); })) return true;
    if (instruction->flow != Instruction::kNext) break;
    rest = rest.subspan(instruction->size);
  }
  return false;
}

// Along every path that stays within the bytes, into calls and past them.
bool leads_to_any(ByteView bytes, size_t start, const std::vector<size_t>& opcodes) {
  std::vector<bool> seen(bytes.size());
  for (std::vector<size_t> open{start}; !open.empty();) {
    const size_t at = open.back();
    open.pop_back();
    if (at >= bytes.size() || seen[at]) continue;
    seen[at] = true;
    const std::optional<Instruction> instruction = decode_instruction(bytes.subspan(at));
    if (!instruction) continue;
    if (std::ranges::binary_search(opcodes, at + instruction->prefixes)) return true;
    const size_t end = at + instruction->size;
    if (instruction->target) open.push_back(end + *instruction->target);
    if (instruction->flow <= Instruction::kBranch) open.push_back(end);
  }
  return false;
}

// Every offset that has its bytes.
std::vector<size_t> find_cpuids(ByteView bytes) {
  std::vector<size_t> places;
  const std::string_view text = text_of(bytes);
  for (size_t at = 0; (at = text.find('\xa2', at + 1)) != std::string_view::npos;) {
    if (bytes[at - 1] == kEscape) places.push_back(at - 1);
  }
  return places;
}

}  // namespace

bool seems_to_hold_cpuid(ByteView page) {
  return std::ranges::any_of(find_cpuids(page), [&](size_t place) {
    return is_opcode(page, place) && goes_on_as_code(page.subspan(place));
  });
}

bool holds_cpuid_behind_code(ByteView page) {
  return std::ranges::any_of(find_cpuids(page), [&](size_t place) {
    return is_opcode(page, place) && follows_code(page, place) &&
           goes_on_as_code(page.subspan(place));
  });
}

bool leads_to_cpuid(ByteView bytes, size_t start) {
  return leads_to_any(bytes, start, find_cpuids(bytes));
}

std::vector<size_t> find_draws(ByteView bytes) {
  std::vector<size_t> places;
  const std::string_view text = text_of(bytes);
  for (size_t at = 0; (at = text.find('\xc7', at + 1)) < bytes.size() - 1;) {
    if (bytes[at - 1] == kEscape && bytes[at + 1] >= 0xf0) places.push_back(at - 1);
  }
  return places;
}

bool seems_to_draw(ByteView bytes, size_t start) {
  const std::vector<size_t> places = find_draws(bytes);
  return leads_to_any(bytes, start, places) || std::ranges::any_of(places, [&](size_t place) {
           return is_opcode(bytes, place) && follows_code(bytes, place) &&
                  goes_on_as_after_draw(bytes.subspan(place));
         });
}

std::optional<int64_t> target_of_branch_around(ByteView bytes, size_t place) {
  const std::optional<Located> found = instruction_around(bytes, place);
  if (!found || !found->instruction.target) return {};
  const size_t end = found->start + found->instruction.size;
  // A short jump's one byte is too little to go by.
  if (end < place + kDrawSize - 1) return {};
  return static_cast<int64_t>(end) + *found->instruction.target;
}

}  // namespace understudy::runtime::code
