#include "runtime/loop/operands.h"

#include <algorithm>

namespace understudy::runtime {
namespace {

constexpr uint8_t kFsPrefix = 0x64;
constexpr uint8_t kShortAddressPrefix = 0x67;
constexpr uint8_t kHasIndex = 4;  // In place of a base. In place of an index, there is none.
constexpr uint8_t kHasNoBase = 5;

}  // namespace

uint64_t& numbered(GeneralRegisters& registers, uint8_t number) {
  using R = GeneralRegisters;
  constexpr std::array kInOrder{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp,
                                &R::rsi, &R::rdi, &R::r8,  &R::r9,  &R::r10, &R::r11,
                                &R::r12, &R::r13, &R::r14, &R::r15};
  return registers.*kInOrder.at(number);
}

std::optional<Address> operand_address(ByteView bytes, const code::Instruction& instruction,
                                       GeneralRegisters registers, Address fs_base) {
  size_t at = instruction.modrm_at;
  const int mode = bytes[at] >> 6;
  if (at == 0 || mode == 3) return {};
  const ByteView prefixes = bytes.first(instruction.prefixes);
  const uint8_t rex = !prefixes.empty() && (prefixes.back() & 0xf0) == 0x40 ? prefixes.back() : 0;

  Address address = instruction.operand ? registers.rip + instruction.size : 0;
  uint8_t base = bytes[at++] & 7;
  if (base == kHasIndex) {
    const uint8_t sib = bytes[at++];
    const uint8_t index = (sib >> 3 & 7) | (rex & 2) << 2;
    if (index != kHasIndex) address += numbered(registers, index) << (sib >> 6);
    base = sib & 7;
  }
  const bool has_base = mode != 0 || base != kHasNoBase;
  if (has_base) address += numbered(registers, base | (rex & 1) << 3);
  if (mode == 1) {
    address += static_cast<int8_t>(bytes[at]);
  } else if (mode == 2 || !has_base) {
    int32_t displacement = 0;
    std::memcpy(&displacement, &bytes[at], sizeof displacement);
    address += displacement;
  }
  if (std::ranges::count(prefixes, kShortAddressPrefix) != 0) address &= UINT32_MAX;
  return address + (std::ranges::count(prefixes, kFsPrefix) != 0 ? fs_base : 0);
}

}  // namespace understudy::runtime
