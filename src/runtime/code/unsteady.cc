#include "runtime/code/unsteady.h"

#include <algorithm>
#include <array>

#include "runtime/code/decoder.h"

namespace understudy::runtime::code {

std::optional<X87Store> decode_x87_store(ByteView bytes) {
  std::array<uint8_t, kLongestInstruction> plain{};
  const size_t size = std::min(bytes.size(), plain.size());
  std::copy_n(bytes.begin(), size, plain.begin());
  uint8_t* const opcode = &plain[(plain[0] & 0xf0) == 0x40 ? 1 : 0];
  for (const uint8_t real : {kStoreEnvironment, kStoreState}) {
    if ((*opcode != real && *opcode != mark_for(real)) || !is_x87_store_modrm(opcode[1])) continue;
    *opcode = real;
    if (const auto instruction = decode_instruction({plain.data(), size})) {
      return X87Store{*instruction, real == kStoreState};
    }
  }
  return {};
}

std::optional<Unsteady> decode_unsteady(ByteView bytes) {
  std::array<uint8_t, kLongestInstruction + 2> plain{};
  const size_t size = std::min(bytes.size(), kLongestInstruction);
  std::copy_n(bytes.begin(), size, plain.begin());
  // No prefix has the value of either.
  const auto escape = std::find_if(plain.begin(), plain.begin() + size,
                                   [](uint8_t byte) { return byte == kEscape || byte == kMark; });
  const uint8_t opcode = escape[1];
  if (escape == plain.begin() + size || !is_unsteady_opcode(opcode, escape[2])) return {};
  *escape = kEscape;
  const std::optional<Instruction> instruction = decode_instruction({plain.data(), size});
  if (!instruction || instruction->prefixes != escape - plain.begin()) return {};

  const auto has = [&](uint8_t prefix) {
    return std::find(plain.begin(), escape, prefix) != escape;
  };
  const uint8_t rex = escape != plain.begin() && (escape[-1] & 0xf0) == 0x40 ? escape[-1] : 0;
  const uint8_t modrm = escape[2];
  Unsteady found{.instruction = *instruction,
                 .width = static_cast<uint8_t>(rex & 8     ? 8
                                               : has(0x66) ? 2
                                                           : 4),
                 .reg = static_cast<uint8_t>((modrm >> 3 & 7) | (rex & 4) << 1),
                 .rm = static_cast<uint8_t>((modrm & 7) | (rex & 1) << 3)};
  if (has(0xf0)) return {};
  if (opcode == 0x01) found.kind = modrm == 0xd0 ? Unsteady::kXgetbv : Unsteady::kAbsent;
  if (opcode == 0x01 && modrm < 0xc0) found.kind = Unsteady::kStoreTable;
  if (opcode == 0x03) found.kind = Unsteady::kLsl;
  if (opcode != 0xae && opcode != 0xc7) return found;
  const bool is_prefixed = has(0x66) || has(0xf2) || has(0xf3);
  if (modrm < 0xc0) {
    if (is_prefixed) return {};
    found.kind = opcode == 0xc7         ? Unsteady::kXsavec
                 : (found.reg & 7) == 0 ? Unsteady::kFxsave
                                        : Unsteady::kXsave;
  } else if (opcode == 0xae) {
    if (!is_prefixed) return {};  // mfence
    found.kind = Unsteady::kAbsent;
  } else {
    if (has(0xf2) || (has(0xf3) && modrm < 0xf8)) return {};
    found.kind = has(0xf3) ? Unsteady::kRdpid : Unsteady::kRandom;
  }
  return found;
}

}  // namespace understudy::runtime::code
